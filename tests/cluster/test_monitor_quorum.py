"""Without a monitor majority the map does not change, and nothing is guessed (P5)."""

import itertools

from harness.load import Load
from harness.processes import ExitCode, wait_until


def test_only_intact_pgs_serve_without_a_monitor_majority(cluster):
    load = Load(cluster)
    failed_node = cluster.locate_replicas("affected")[1]
    intact_key = next(
        key for key in map(str, itertools.count())
        if failed_node not in cluster.locate_replicas(key)
    )
    cluster.put_object("affected", b"old")
    survivors = [node for node in cluster.nodes if node != failed_node]

    def read_node_metrics(name):
        return {cluster.read_metric(node, name) for node in survivors}

    cluster.kill_daemons(cluster.monitors[1:])
    wait_until(lambda: read_node_metrics("reckon_node_has_lease") == {0}, "leases to expire")
    epoch = max(read_node_metrics("reckon_node_epoch"))
    cluster.kill_daemons([failed_node])

    cluster.put_object(intact_key, b"written without a quorum")
    assert cluster.get_object(intact_key) == b"written without a quorum"
    load.wait_for_writes()
    for command in ("get", "put"):
        cluster.run_cli(command, "default/affected", "-", "--timeout=2s", stdin=b"new",
                        expected_exit_code=ExitCode.UNAVAILABLE)
    assert max(read_node_metrics("reckon_node_epoch")) == epoch

    cluster.start_daemons([cluster.monitors[1]])
    assert cluster.wait_for_up_count(len(survivors))["epoch"] > epoch
    assert cluster.get_object("affected") in (b"old", b"new")
    cluster.put_object("affected", b"resumed")
    assert cluster.get_object("affected") == b"resumed"
    load.wait_for_writes()
    load.stop_and_check()
