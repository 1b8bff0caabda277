"""Every role with too few file descriptors: at start-up, under idle connections, and suddenly."""

import os
import re
import resource
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from harness.gateway import Gateway
from harness.processes import RECKON, ExitCode, is_sanitized, run_command, start_process, wait_until

# Below this, the dynamic loader fails.
MIN_LIMIT = 4
LIBRARY_PROGRAM = """
import os, resource, sys
from concurrent.futures import ThreadPoolExecutor
import reckon

def read_repeatedly(client):
    for _ in range(20_000):
        assert client.get("default", "key", timeout=60) == b"value"

def expect_failure(function):
    try:
        function()
    except (OSError, reckon.Error) as error:
        assert "Too many open files" in str(error), error
    else:
        raise AssertionError("the call succeeded without descriptors")

resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
connected_client, new_client = reckon.Client(sys.argv[1]), reckon.Client(sys.argv[1])
connected_client.put("default", "key", b"value", timeout=60)
read_repeatedly(connected_client)
descriptors = []
expect_failure(lambda: [descriptors.append(os.dup(0)) for _ in range(256)])

# At this rate, the client tries to add event loops.
with ThreadPoolExecutor(8) as executor:
    list(executor.map(read_repeatedly, [connected_client] * 8))
expect_failure(lambda: reckon.Client(sys.argv[1]))
for _ in range(5):
    expect_failure(lambda: new_client.get("default", "key", timeout=1))
    os.close(descriptors.pop())

for descriptor in descriptors:
    os.close(descriptor)
read_repeatedly(new_client)
"""


@pytest.fixture
def cluster(start_cluster):
    # A new epoch would make an idle node open a file.
    cluster = start_cluster("--set=monitor.heartbeat_timeout=1m", monitor_count=1, node_count=1)
    if is_sanitized(cluster.get_pid(cluster.nodes[0])):
        pytest.skip("a sanitizer needs descriptors of its own")
    return cluster


def read_command_line(pid):
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def start_with_limit(limit, command, log_path):
    with log_path.open("w") as log, start_process(
        "prlimit", f"--nofile={limit}", *command, stdin=subprocess.DEVNULL, stderr=log
    ) as process:
        yield process


@contextmanager
def exhaust_descriptors(pid):
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (MIN_LIMIT, limits[1]))
    yield
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


@contextmanager
def open_idle_connections(address, count):
    with ExitStack() as stack:
        for _ in range(count):
            stack.enter_context(socket.create_connection(tuple(address.split(":"))))
        yield


class Server:
    """The process of one role, in a cluster whose objects are read through a gateway."""

    def __init__(self, cluster, role):
        self.cluster = cluster
        self.gateway = Gateway(cluster, "gateway.thread_count=2")
        self.daemon = {"monitor": cluster.monitors[0], "node": cluster.nodes[0]}.get(role)
        self.pid = cluster.get_pid(self.daemon) if self.daemon else self.gateway.process.pid
        self.command = read_command_line(self.pid)
        self.address = (cluster.query_json("map", "show")[f"{role}s"][0]["address"]
                        if self.daemon else self.gateway.address)
        self.log_path = cluster.directory / "logs/limited.log"
        self.content = os.urandom(200_000)
        cluster.put_object("original", self.content)

    def kill_process(self):
        if self.daemon:
            self.cluster.kill_daemons([self.daemon])
        else:
            self.gateway.process.kill()
            self.gateway.process.wait()

    def has_started(self):
        return "started pid" in self.log_path.read_text()

    def check_service(self):
        assert self.cluster.get_object("original") == self.content
        self.cluster.put_object("new", self.content)
        # A gateway at its limit refuses connections until another has been idle for a second.
        assert wait_until(self.try_s3_read, "an S3 response") == self.content

    def try_s3_read(self):
        with suppress(ConnectionError):
            response = self.gateway.send_signed_request("GET", "/default/new")
            return response.status != 503 and response.content


@pytest.fixture(params=["monitor", "node", "gateway"])
def server(request, cluster):
    return Server(cluster, request.param)


def test_start_up_with_too_few_descriptors_names_the_cause_and_loses_nothing(server):
    server.kill_process()
    for limit in range(MIN_LIMIT, 100):
        with start_with_limit(limit, server.command, server.log_path) as process:
            wait_until(lambda: process.poll() is not None or server.has_started(), "the start-up")
            if server.has_started():
                break
            log = server.log_path.read_text()
            assert process.returncode in (ExitCode.ERROR, ExitCode.UNAVAILABLE), log
            assert "Too many open files" in log
    assert server.has_started()
    with start_with_limit(1024, server.command, server.log_path):
        wait_until(server.has_started, "the start-up")
        server.check_service()


def test_idle_connections_beyond_the_limit_do_not_stop_the_service(server):
    server.kill_process()
    with start_with_limit(256, server.command, server.log_path) as process:
        wait_until(server.has_started, "the start-up")
        server.cluster.get_object("original")
        with open_idle_connections(server.address, 400):
            server.check_service()
        assert process.poll() is None


def test_server_without_descriptors_idles_and_recovers(server):
    with exhaust_descriptors(server.pid), open_idle_connections(server.address, 10):
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(server.pid)
        time.sleep(3)
        cpu_seconds = read_cpu_seconds(server.pid) - start_cpu_seconds
        assert cpu_seconds < (time.monotonic() - start_time) / 2
    server.check_service()


@pytest.mark.parametrize("server", ["node"], indirect=True)
def test_node_that_cannot_open_a_file_waits_with_the_cause_and_loses_nothing(server, python_client,
                                                                             reckon):
    server.kill_process()
    stored_keys = []
    with start_with_limit(1024, server.command, server.log_path) as process:
        python_client.put("default", "original", server.content, timeout=60)

        def put_and_poll():
            with suppress(reckon.Error):
                python_client.put("default", str(len(stored_keys)), server.content, timeout=2)
                stored_keys.append(str(len(stored_keys)))
            return re.search("segment.*Too many open files", server.log_path.read_text())

        with exhaust_descriptors(process.pid):
            wait_until(put_and_poll, "the node to need a segment")
        python_client.put("default", "new", server.content * 20, timeout=60)
        assert process.poll() is None
    with start_with_limit(1024, server.command, server.log_path):
        for key in ["original", *stored_keys]:
            assert python_client.get("default", key, timeout=60) == server.content


@pytest.mark.parametrize("arguments", [
    ["status"], ["get", "default/key", "-"], ["put", "default/key", __file__],
    ["bench", "--duration=100ms", "--objects=10", "--threads=2"],
])
def test_command_with_too_few_descriptors_names_the_cause(cluster, arguments):
    cluster.put_object("key", b"value")
    for limit in range(MIN_LIMIT, 100):
        result = run_command("prlimit", f"--nofile={limit}", RECKON, *arguments, "--timeout=2s",
                             "--config", cluster.config_path, expected_exit_code=None)
        if result.returncode == 0:
            break
        assert result.returncode in (ExitCode.ERROR, ExitCode.UNAVAILABLE), result.stderr
        assert result.returncode == ExitCode.UNAVAILABLE or b"Too many open files" in result.stderr
    assert limit > MIN_LIMIT and result.returncode == 0


def test_library_keeps_its_connections_and_recovers(cluster, reckon):
    run_command(sys.executable, "-c", LIBRARY_PROGRAM, cluster.config_path)
