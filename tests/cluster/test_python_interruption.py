"""Exceptions inside the calls of Python streams."""

import asyncio
import mmap

import pytest

from harness.processes import wait_until

# The handler raises only in the library's frames. In the script's own, it could discard the result
# of a completed call. Another thread can deliver a signal after its timer was cancelled, so the
# handler also needs `is_armed`.
INTERRUPTION_PROLOGUE = """
        import random

        class Interruption(Exception):
            pass

        def raise_inside_library(_signal_number, frame):
            global interruption_count, is_armed
            if is_armed and frame.f_globals["__name__"].startswith(("reckon", "contextlib")):
                is_armed = False
                interruption_count += 1
                raise Interruption

        def set_interruption_timer(delay_s):
            global is_armed
            is_armed = delay_s > 0
            signal.setitimer(signal.ITIMER_REAL, delay_s)

        def repeat_call(function, argument):
            try:
                return function(argument)
            except Interruption:
                return function(argument)

        interruption_count, is_armed = 0, False
        signal.signal(signal.SIGALRM, raise_inside_library)
"""


def test_repeated_write_after_an_interruption_commits_no_wrong_data(run_script):
    run_script(INTERRUPTION_PROLOGUE + """
        packets = [os.urandom(188) for _ in range(2000)]
        while interruption_count < 200:
            writer = client.open_writer("default", "live.ts", timeout=60)
            set_interruption_timer(random.uniform(0.0001, 0.002))
            try:
                for packet in packets:
                    repeat_call(writer.write, packet)
            except reckon.InvalidArgumentError:
                expect_error(reckon.InvalidArgumentError, writer.finish)
                continue
            set_interruption_timer(0)
            writer.finish()
            assert client.get("default", "live.ts", timeout=60) == b"".join(packets)
    """)


def test_repeated_read_after_an_interruption_skips_no_data(run_script):
    run_script(INTERRUPTION_PROLOGUE + """
        data = os.urandom(1 << 20).replace(b"\\n", b" ")
        client.put("default", "film", data, timeout=60)
        while interruption_count < 200:
            with client.open_reader("default", "film", timeout=60) as reader:
                set_interruption_timer(random.uniform(0.00001, 0.0005))
                try:
                    assert repeat_call(reader.readline, -1) == data
                except reckon.InvalidArgumentError:
                    expect_error(reckon.InvalidArgumentError, reader.read, 1)
                set_interruption_timer(0)
    """)


def test_iteration_after_a_cancellation_does_not_report_the_end(reckon, cluster):
    async def read_after_cancellation():
        async with reckon.AsyncClient(cluster.config_path) as client:
            await client.put("default", "film", bytes(3 << 20), timeout=60)
            chunks = aiter(await client.open_reader("default", "film", timeout=60))
            task = asyncio.ensure_future(anext(chunks))
            await asyncio.sleep(0)
            assert task.cancel()
            await asyncio.wait([task])
            with pytest.raises(reckon.InvalidArgumentError):
                await anext(chunks, None)

    asyncio.run(read_after_cancellation())


def test_inherited_streams_refuse_buffered_calls(run_script):
    run_script("""
        reader, writer = client.open_reader("default", "key"), client.open_writer("default", "new")
        assert reader.read(1) == b"o"
        if os.fork() == 0:
            expect_error(reckon.InvalidArgumentError, reader.read, 1)
            expect_error(reckon.InvalidArgumentError, writer.write, b"data")
            sys.exit()
        assert os.wait()[1] == 0
        assert reader.read() == b"riginal"
    """)


def test_failed_put_releases_the_buffer(reckon, python_client):
    python_client.put("default", "key", b"")
    for size in (100, 3 << 20):
        with pytest.raises(reckon.ConditionFailedError), mmap.mmap(-1, size) as data:
            python_client.put("default", "key", data, if_absent=True, timeout=60)
        with pytest.raises(reckon.PoolNotFoundError), mmap.mmap(-1, size) as data:
            python_client.put("absent", "key", data, timeout=60)


def test_close_lets_an_aborted_writer_free_its_chunks(reckon, start_cluster):
    cluster = start_cluster(monitor_count=1, node_count=3)

    def get_upload_size():
        return cluster.query_json("pool", "list")[0]["upload_bytes"]

    for index in range(3):
        with reckon.Client(cluster.config_path) as client:
            writer = client.open_writer("default", f"clip-{index}", timeout=60)
            writer.write(bytes(4 << 20))
            wait_until(get_upload_size, "the first chunks")
            writer.write(bytes(12 << 20))
            writer.abort()
    wait_until(lambda: get_upload_size() == 0, "the collection of the chunks")
