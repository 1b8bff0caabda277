"""A partitioned node never serves a stale read (P4)."""

import itertools

from harness.load import Load
from harness.processes import ExitCode


def test_isolated_replica_refuses_reads_after_an_overwrite(start_routed_cluster):
    cluster = start_routed_cluster(node_count=4)
    load = Load(cluster)
    cluster.put_object("key", b"old")
    isolated_node = cluster.locate_replicas("key")[0]
    other_nodes = [node for node in cluster.nodes if node != isolated_node]
    cluster.network.block_links(itertools.product(other_nodes + cluster.monitors, [isolated_node]))
    cluster.network.block_links(itertools.product(other_nodes, ["interactive"]))

    cluster.put_object("key", b"new")

    # A monitor relays this read to a current member.
    assert cluster.run_cli("get", "default/key", "-", host="interactive").stdout == b"new"
    cluster.network.block_ports(itertools.product(cluster.monitors, other_nodes), cluster.PORT)
    stale_location = cluster.query_json("locate", "default/key", host="interactive")
    assert isolated_node.id in stale_location["replicas"]
    cluster.run_cli("get", "default/key", "-", "--timeout=5s", host="interactive",
                    expected_exit_code=ExitCode.UNAVAILABLE)
    cluster.network.unblock_all_links()
    assert cluster.run_cli("get", "default/key", "-", host="interactive").stdout == b"new"
    load.stop_and_check()
