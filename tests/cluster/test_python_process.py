"""Signals, threads, fork and interpreter exit. Each script runs in its own interpreter.

A call with `timeout=3600` to a paused cluster fails the test unless something else ends it.
"""

import pytest


def test_sigint_interrupts_blocked_calls_and_the_client_stays_usable(run_script):
    # The timer's thread can send the signal only if the blocked call has released the GIL.
    run_script("""
        def interrupt_call(*call, **options):
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            expect_error(KeyboardInterrupt, *call, **options)

        signal.signal(signal.SIGINT, signal.default_int_handler)
        client.put("default", "large", bytes(30 << 20))
        reader = client.open_reader("default", "large", timeout=3600)
        signal_cluster(signal.SIGSTOP)
        interrupt_call(client.get, "default", "key", timeout=3600)
        interrupt_call(next, client.list("default", timeout=3600))
        interrupt_call(client.put, "default", "key", bytes(30 << 20), timeout=3600)
        interrupt_call(reader.read)
        signal_cluster(signal.SIGCONT)
        assert client.get("default", "key", timeout=60) == b"original"
        expect_error(reckon.InvalidArgumentError, reader.read)
    """)


def test_close_from_a_thread_or_signal_handler_ends_a_blocked_call(run_script):
    run_script("""
        signal_cluster(signal.SIGSTOP)
        threading.Timer(0.5, client.close).start()
        expect_error(reckon.OutcomeUnknownError, client.put, "default", "key", b"", timeout=3600)

        client = reckon.Client(sys.argv[1])
        signal.signal(signal.SIGALRM, lambda *_: client.close())
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        expect_error(reckon.UnavailableError, client.get, "default", "key", timeout=3600)
    """)


def test_parent_and_children_use_one_client_after_fork(run_script):
    run_script("""
        def check_round_trips():
            for size in [100] * 30 + [2 << 20]:
                key, data = str(os.getpid()), os.urandom(size)
                client.put("default", key, data)
                assert client.get("default", key) == data

        writer = client.open_writer("default", "film")
        writer.write(bytes(3 << 20))
        for _ in range(3):
            if os.fork() == 0:
                expect_error(reckon.InvalidArgumentError, writer.finish)
                check_round_trips()
                sys.exit()
        check_round_trips()
        assert [os.wait()[1] for _ in range(3)] == [0, 0, 0]
        writer.finish()
        assert client.get("default", "film") == bytes(3 << 20)
    """)


def test_child_that_is_forked_directly_after_open_writer_can_call(run_script):
    # The writer's background request must be the first of its process.
    run_script("""
        import subprocess

        program = '''if True:
            import os, signal, sys, time, reckon
            client = reckon.Client(sys.argv[1])
            with client.open_writer("default", "film"):
                for _ in range(8):
                    if os.fork() == 0:
                        signal.alarm(30)
                        client.put("default", "key", b"data", timeout=20)
                        os._exit(0)
                    time.sleep(0.0005)
                assert [os.wait()[1] for _ in range(8)] == [0] * 8
        '''
        for _ in range(10):
            subprocess.run([sys.executable, "-c", program, sys.argv[1]], check=True)
    """)


def test_datagrams_of_parent_and_children_stay_distinct_after_fork(run_script, cluster):
    # Equal request ids would be dropped as duplicates, and a shared socket would mix up replies.
    run_script("""
        import time

        def check_round_trips():
            for _ in range(40):
                key, data = os.urandom(8).hex(), os.urandom(100)
                client.put("default", key, data, if_absent=True)
                assert client.get("default", key) == data
                # A busier client would use connections.
                time.sleep(0.03)

        check_round_trips()
        for _ in range(4):
            if os.fork() == 0:
                check_round_trips()
                sys.exit()
        check_round_trips()
        assert [os.wait()[1] for _ in range(4)] == [0] * 4
    """)

    def count_requests(result):
        name = f'reckon_node_datagram_requests_total{{result="{result}"}}'
        return sum(cluster.read_metric(node, name) for node in cluster.nodes)

    # The parent makes 160 requests, so the children have sent datagrams too.
    assert count_requests("accepted") > 200
    assert count_requests("duplicate") == 0


def test_clients_stay_within_the_descriptor_limit_and_do_not_raise_it(run_script):
    # Two connections from each client to each node would be 720, and the loops need 300 more.
    run_script("""
        import resource

        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
        clients = [reckon.Client(sys.argv[1]) for _ in range(60)]
        for client in clients:
            for index in range(12):
                for data in (bytes(20 << 10), bytes(128 << 10)):
                    client.put("default", str(index), data, timeout=60)
                    assert client.get("default", str(index), timeout=60) == data
        assert resource.getrlimit(resource.RLIMIT_NOFILE) == (1024, hard_limit)
        assert 512 < len(os.listdir("/proc/self/fd")) < 1000
    """)


@pytest.mark.parametrize("cluster_signal", ["SIGCONT", "SIGSTOP"])
def test_the_interpreter_exits_with_calls_in_flight(run_script, cluster, cluster_signal):
    run_script(f"""
        def read_forever():
            while True:
                client.get("default", "key", timeout=3600)

        async def abandon_calls():
            client = reckon.AsyncClient(sys.argv[1])
            for _ in range(100):
                asyncio.create_task(client.open_reader("default", "key", timeout=3600))
            await asyncio.sleep(0)

        writer = client.open_writer("default", "key")
        writer.write(bytes(3 << 20))
        signal_cluster(signal.{cluster_signal})
        for _ in range(40):
            threading.Thread(target=read_forever, daemon=True).start()
        asyncio.run(abandon_calls())
    """)
    cluster.control_daemons("resume", cluster.daemons)
    assert cluster.get_object("key") == b"original"
