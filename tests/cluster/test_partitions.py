"""A partitioned node never serves a stale read (P4)."""

import itertools
import subprocess
import sys

from harness.load import Load
from harness.processes import BUILD_DIRECTORY, ExitCode

# Reads the key once for each line of input, and keeps its map in between.
READER_PROGRAM = """
import reckon, sys
client = reckon.Client(sys.argv[1])
for _ in sys.stdin:
    try:
        print(bytes(client.get("default", "key", timeout=5)).decode(), flush=True)
    except reckon.Error as error:
        print(type(error).__name__, flush=True)
"""


def read_key(reader):
    print(file=reader.stdin, flush=True)
    return reader.stdout.readline().strip()


def count_error_replies(cluster, node):
    return cluster.read_metric(node, "reckon_node_request_errors_total")


def test_isolated_replica_refuses_reads_after_an_overwrite(start_routed_cluster):
    cluster = start_routed_cluster(node_count=4)
    load = Load(cluster)
    cluster.put_object("key", b"old")
    isolated_node = cluster.locate_replicas("key")[0]
    other_nodes = [node for node in cluster.nodes if node != isolated_node]
    reader = subprocess.Popen(
        [*map(str, cluster.get_command_prefix("interactive")), "env",
         f"PYTHONPATH={BUILD_DIRECTORY / 'python'}", sys.executable, "-c", READER_PROGRAM,
         cluster.config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert read_key(reader) == "old"
    cluster.network.block_links(itertools.product(other_nodes + cluster.monitors, [isolated_node]))
    cluster.network.block_links(itertools.product(other_nodes, ["interactive"]))

    cluster.put_object("key", b"new")

    # A monitor relays this read to a current member.
    assert cluster.run_cli("get", "default/key", "-", host="interactive").stdout == b"new"
    cluster.network.block_ports(itertools.product(cluster.monitors, other_nodes), cluster.PORT)
    # The reader's map still names the isolated node, the only one that it can reach.
    error_count = count_error_replies(cluster, isolated_node)
    assert read_key(reader).startswith("Unavailable")
    assert count_error_replies(cluster, isolated_node) > error_count
    cluster.run_cli("get", "default/key", "-", "--timeout=5s", host="interactive",
                    expected_exit_code=ExitCode.UNAVAILABLE)
    cluster.network.unblock_all_links()
    assert cluster.run_cli("get", "default/key", "-", host="interactive").stdout == b"new"
    assert reader.communicate("\n")[0] == "new\n"
    load.stop_and_check()
