"""Adding a node moves only that node's share of the objects (P7)."""

import json

from harness.cluster import NO_STALL_MARKS
from harness.load import Load
from harness.processes import RECKON, run_command, wait_until


def test_added_node_receives_its_share_and_former_holders_release_it(start_cluster):
    cluster = start_cluster(NO_STALL_MARKS)
    load = Load(cluster)
    old_replicas = {key: set(cluster.locate_replicas(key)) for key in map(str, range(40))}
    for key in old_replicas:
        cluster.put_object(key, key.encode())

    new_node = cluster.add_node("rack0")
    load.wait_for_writes()
    cluster.wait_until_healthy()
    load.stop_and_check()

    for key, replicas in old_replicas.items():
        assert set(cluster.locate_replicas(key)) - replicas <= {new_node}
        assert cluster.get_object(key) == key.encode()
    object_count = len(cluster.run_cli("list", "default").stdout.splitlines())

    def count_copies():
        return sum(cluster.read_metric(node, "reckon_store_objects") for node in cluster.nodes)

    wait_until(lambda: count_copies() == 3 * object_count, "exactly 3 copies of each object")
    # The new node is one of three in its rack; the bounds allow for the variance of 64 pgs.
    assert 1 / 6 < cluster.read_metric(new_node, "reckon_store_objects") / object_count < 1 / 2


def test_adding_a_node_to_600_moves_nearly_the_minimum():
    result = run_command(
        RECKON, "map", "simulate", "--nodes=600", "--racks=15", "--pgs=32768", "--add-nodes=1",
        "--json",
    )
    assert 1 <= json.loads(result.stdout)["moved_ratio"] <= 1.02
