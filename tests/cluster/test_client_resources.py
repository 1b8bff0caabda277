"""The client library in a process that lacks threads or memory, or that is exiting."""

import pytest

from harness.known_bugs import check_promise, mark_known_bug
from harness.processes import BUILD_DIRECTORY, run_command


def test_calls_at_a_thread_limit_succeed_or_raise_without_effect(run_script):
    run_script("""
        import resource, time

        def run_at_thread_limit(function):
            limits = resource.getrlimit(resource.RLIMIT_NPROC)
            user_ids = os.getresuid()
            # RLIMIT_NPROC does not apply to root.
            user_id = os.getuid() or 2_000_000 + os.getpid()
            os.setresuid(user_id, user_id, user_ids[2])
            resource.setrlimit(resource.RLIMIT_NPROC, (1, limits[1]))
            try:
                return function()
            finally:
                resource.setrlimit(resource.RLIMIT_NPROC, limits)
                os.setresuid(*user_ids)

        data = os.urandom(9 << 20)
        with reckon.Client(sys.argv[1]) as limited:
            run_at_thread_limit(lambda: limited.put("default", "large", data[:1 << 20], timeout=60))
            client.put("default", "large", data, timeout=60)
            assert run_at_thread_limit(lambda: limited.get("default", "large", timeout=60)) == data
            for call in (lambda: limited.put("default", "key", data),
                         lambda: limited.open_reader("default", "large")):
                expect_error(OSError, run_at_thread_limit, call)
            assert limited.open_reader("default", "large", timeout=60).read() == data

        loop, limited = asyncio.new_event_loop(), reckon.AsyncClient(sys.argv[1])
        expect_error(OSError, run_at_thread_limit,
                     lambda: loop.run_until_complete(limited.put("default", "key", b"refused")))
        loop.run_until_complete(limited.put("default", "other", b"", timeout=60))
        time.sleep(0.5)
        assert client.get("default", "key", timeout=60) == b"original"
    """)


def test_get_beyond_the_memory_limit_fails_and_the_client_stays_usable(run_script):
    run_script("""
        import resource

        client.put("default", "film", bytes(100 << 20), timeout=60)
        used_size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        limits = resource.getrlimit(resource.RLIMIT_AS)
        resource.setrlimit(resource.RLIMIT_AS, (used_size + (50 << 20), limits[1]))
        expect_error(reckon.UnavailableError, client.get, "default", "film", timeout=3600)
        assert client.get("default", "key", timeout=60) == b"original"
    """)


def test_calls_beside_a_stream_survive_without_memory_for_datagrams(run_script):
    run_script("""
        import resource, time

        reader = client.open_reader("default", "key")
        # A background thread takes over the loop, and has yet to receive a datagram.
        time.sleep(0.2)
        used_kib = next(line for line in open("/proc/self/status") if "VmData" in line).split()[1]
        limits = resource.getrlimit(resource.RLIMIT_DATA)
        resource.setrlimit(resource.RLIMIT_DATA, ((int(used_kib) + 1536) << 10, limits[1]))
        for index in range(8):
            client.put("default", str(index), b"data", timeout=60)
    """)


def count_failed_allocations(cluster, object_size, min_allocation_size):
    program = BUILD_DIRECTORY / "tests/cluster/memory_limited_client"
    return int(run_command(program, cluster.config_path, object_size, min_allocation_size).stdout)


@pytest.mark.parametrize("object_size, min_allocation_size", [(100, 1), (250_000, 32 << 10),
                                                              (3 << 20, 256 << 10)],
                         ids=["any_allocation_of_a_small_call", "data_buffers", "stream_buffers"])
def test_client_survives_a_failed_allocation(start_cluster, object_size, min_allocation_size):
    cluster = start_cluster(monitor_count=1, node_count=3)
    assert count_failed_allocations(cluster, object_size, min_allocation_size) > 0


def test_no_allocation_fails_below_the_size_limit(start_cluster):
    """The control for the test above: the program counts only the failures that it injects."""
    cluster = start_cluster(monitor_count=1, node_count=3)
    assert count_failed_allocations(cluster, 3 << 20, min_allocation_size=1 << 40) == 0


def count_checked_runs(cluster, workload, duration, stride, first=1):
    program = BUILD_DIRECTORY / "tests/cluster/allocation_failure_client"
    return int(run_command(program, cluster.config_path, workload, duration, first, stride).stdout)


@pytest.mark.parametrize("first", [1, 2, 3])
def test_stream_survives_a_failed_small_allocation(start_cluster, first):
    cluster = start_cluster(monitor_count=1, node_count=3)
    assert count_checked_runs(cluster, "streams", "once", stride=3, first=first) > 100


@pytest.mark.parametrize("workload", ["streams", "asynchronous", "threads", "upload", "close"])
def test_calls_report_a_failed_allocation_truthfully(start_cluster, workload):
    cluster = start_cluster(monitor_count=1, node_count=3)
    for duration in ("once", "lasting"):
        assert count_checked_runs(cluster, workload, duration, stride=13) > 10


@mark_known_bug("CLIENT-2")
def test_key_exchange_survives_a_failed_allocation(start_cluster):
    cluster = start_cluster(monitor_count=1, node_count=3)
    directory = BUILD_DIRECTORY / "tests/cluster"
    result = run_command("env", f"LD_PRELOAD={directory}/libgmp_allocation_failure.so",
                         directory / "memory_limited_client", cluster.config_path, 100, 1 << 40,
                         expected_exit_code=None)
    assert result.returncode == 0 or b"GNU MP: Cannot allocate memory" in result.stderr
    with check_promise():
        assert result.returncode == 0


@pytest.mark.parametrize("owner", ["global", "thread_local", "asynchronous"])
def test_put_while_the_process_or_thread_exits(start_cluster, owner):
    cluster = start_cluster(monitor_count=1, node_count=3)
    run_command(BUILD_DIRECTORY / "tests/cluster/exiting_client", cluster.config_path, owner)
    assert cluster.get_object("playlist") == b"#" * 20_000
