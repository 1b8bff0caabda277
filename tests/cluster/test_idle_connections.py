"""Idle connections that are dead, or that take the place of others."""

import socket
import subprocess
import sys
from contextlib import ExitStack

import pytest

from harness.processes import run_command, start_process

# After a line of input, prints the latency of the first large call that misses P9, or else 0.
CLIENT_PROGRAM = """
import contextlib, sys, time, reckon
client, data = reckon.Client(sys.argv[1]), bytes(667_000)
for index in range(8):
    client.put("default", str(index), data, timeout=60)
if sys.argv[2] == "chunks":
    # At this rate, small requests use connections too.
    for index in range(1000):
        client.stat("default", str(index % 8), timeout=60)
    data *= 5
    client.put("default", "film", data, timeout=60)
print("idle", flush=True)
input()
for index in range(8):
    if sys.argv[2] == "mixed":
        client.put("default", str(index), b"small", timeout=60)
    start_time = time.monotonic()
    with contextlib.suppress(reckon.OutcomeUnknownError):
        if sys.argv[2] == "chunks" and index % 2 == 0:
            client.get("default", "film", timeout=60)
        else:
            client.put("default", str(index), data, timeout=7)
    if (latency := time.monotonic() - start_time) > 5:
        break
print(latency if latency > 5 else 0, flush=True)
"""


@pytest.mark.parametrize("workload", ["mixed", "large", "chunks"])
def test_large_puts_after_a_firewall_forgets_the_connections(
    reckon, start_routed_cluster, workload
):
    cluster = start_routed_cluster(monitor_count=1, node_count=3)
    prefix = cluster.get_command_prefix("interactive")
    with start_process(*prefix, sys.executable, "-c", CLIENT_PROGRAM, cluster.config_path, workload,
                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "idle\n"
        lines = run_command(*prefix, "ss", "-Htn").stdout.decode().splitlines()
        addresses = {tuple(line.split()[3].rsplit(":", 1)) for line in lines}
        assert addresses
        cluster.network.run_ip_commands("router", [
            f"rule add from {ip} ipproto tcp sport {port} blackhole" for ip, port in addresses
        ])
        print(file=process.stdin, flush=True)
        latency = float(process.stdout.readline())
    assert latency <= 5


@pytest.mark.parametrize("sent_data", [b"", b"GET /he", b"GET /health HTTP/1.0\r\n\r\n"])
def test_idle_connections_do_not_block_the_health_check(start_cluster, sent_data):
    cluster = start_cluster(monitor_count=1, node_count=3)
    address = cluster.get_metrics_address(cluster.nodes[0])
    host, port = address.rsplit(":", 1)
    probe = ["curl", "--fail", "--noproxy", "*", f"http://{address}/health"]
    run_command(*probe)
    with ExitStack() as connections:
        for _ in range(64):
            connection = connections.enter_context(socket.create_connection((host, int(port))))
            connection.sendall(sent_data)
            if sent_data.endswith(b"\n"):
                assert connection.recv(1)
        run_command(*probe)
