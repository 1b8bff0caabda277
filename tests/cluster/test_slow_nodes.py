"""A node that often waits for a CPU leaves the replica sets, and returns."""

import itertools
import os

from harness.load import Load
from harness.processes import wait_until
from harness.stalls import stall_repeatedly


def test_stalled_node_is_reported_as_slow_and_returns(start_cluster):
    cluster = start_cluster("--set=monitor.initial_slow_period=2s", monitor_count=1)
    load = Load(cluster, rate=300)
    with stall_repeatedly(itertools.repeat(cluster.get_pid(cluster.nodes[0])), os.kill):
        wait_until(lambda: cluster.query_json("node", "show", 0)["slow"], "node 0 to be slow")
        load.wait_for_writes()
        status = cluster.wait_until_healthy()
        assert status["slow_node_count"] == 1
        assert any(warning.startswith("node 0 is slow") for warning in status["warnings"])
        assert b"up, in, slow" in cluster.run_cli("node", "list").stdout
        assert cluster.read_metric(cluster.monitors[0], "reckon_cluster_slow_nodes") == 1
    wait_until(lambda: not cluster.query_json("node", "show", 0)["slow"], "node 0 to return")
    assert cluster.query_json("node", "show", 0)["last_down"] is None
    log = cluster.get_log_path(cluster.monitors[0]).read_text()
    assert "marking node 0 slow: frequent waits for a CPU" in log
    assert "node 0 is no longer marked slow: it has recovered" in log
    load.stop_and_check()
