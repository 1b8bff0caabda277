"""Clients that share nothing, live briefly or have few descriptors."""

import json
import sys

from harness.processes import run_command

LIMITED_CLIENT = """
import resource, sys
from concurrent.futures import ThreadPoolExecutor
import reckon

limit = (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
resource.setrlimit(resource.RLIMIT_NOFILE, limit)
client = reckon.Client(sys.argv[1])

def write_and_read(index):
    data = bytes([index % 256]) * (128 * 1024 if index % 2 else 100)
    client.put("default", f"key{index}", data, timeout=60)
    assert client.get("default", f"key{index}", timeout=60) == data
    open("/dev/null").close()

with ThreadPoolExecutor(32) as executor:
    list(executor.map(write_and_read, range(2000)))
assert resource.getrlimit(resource.RLIMIT_NOFILE) == limit
"""


def test_library_works_within_an_unchanged_descriptor_limit(start_cluster, reckon):
    cluster = start_cluster(monitor_count=1, node_count=18)
    run_command(sys.executable, "-c", LIMITED_CLIENT, cluster.config_path)


def test_each_replaced_client_starts_without_a_map(cluster, tmp_path):
    history_path = tmp_path / "history"
    report = cluster.query_json("bench", "--clients=10", "--objects=100", "--rate=500",
                                "--duration=2s", "--timeout=60s", "--cold-start",
                                "--client-lifetime=200ms", "--history", history_path)
    client_ids = {json.loads(line)["client"] for line in history_path.read_text().splitlines()}
    assert report["error_count"] == 0
    assert report["exited_client_count"] > 30
    # Ten further clients ran the preload.
    assert report["monitor_request_count"] >= len(client_ids) - 10 > 10
