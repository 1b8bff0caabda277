"""Acknowledged writes survive the loss of processes and directories (P1, P8)."""

import os
import signal

import pytest

from harness.load import Load


@pytest.mark.parametrize("monitor_count", [3, 5])
@pytest.mark.parametrize("surviving_replica_index", range(3))
def test_losing_two_nodes_and_a_monitor_minority_loses_no_write(
    start_cluster, monitor_count, surviving_replica_index
):
    cluster = start_cluster(monitor_count=monitor_count)
    load = Load(cluster)
    cluster.put_object("key", b"written with every node up")
    absent_node = cluster.locate_replicas("key")[0]
    cluster.kill_daemons([absent_node])
    leader_id = cluster.wait_for_up_count(5)["monitors"]["leader"]
    cluster.put_object("key", b"written with a node down")
    load.wait_for_writes()

    lost_nodes = cluster.locate_replicas("key")
    assert absent_node not in lost_nodes
    del lost_nodes[surviving_replica_index]
    lost_monitors = [cluster.monitors[leader_id - index] for index in range(monitor_count // 2)]
    cluster.kill_daemons(lost_nodes + lost_monitors)
    cluster.wipe_directories(lost_nodes + lost_monitors)
    cluster.run_launcher("start")

    assert cluster.get_object("key") == b"written with a node down"
    load.wait_for_writes()
    cluster.wait_until_healthy()
    load.stop_and_check()


@pytest.mark.parametrize("lost_node_ids", [(0, 1), (2, 5)], ids=["two_racks", "one_rack"])
def test_survivors_serve_every_write_while_lost_processes_stay_down(cluster, lost_node_ids):
    load = Load(cluster)
    lost_daemons = [cluster.monitors[0], *(cluster.nodes[node_id] for node_id in lost_node_ids)]
    cluster.kill_daemons(lost_daemons)
    cluster.wipe_directories(lost_daemons)
    cluster.wait_for_up_count(4)
    load.wait_for_writes()
    load.stop_and_check()


@pytest.mark.parametrize(
    "overrides", [[], ["--set", "store.index=memory", "disk.backend=threads"]],
    ids=["defaults", "memory_index_and_disk_threads"],
)
def test_killing_every_process_loses_no_write(start_cluster, overrides):
    cluster = start_cluster(*overrides)
    load = Load(cluster)
    for _ in range(3):
        # Signalling directly leaves no time between the roles for the cluster to react.
        for pid in list(map(cluster.get_pid, cluster.daemons)):
            os.kill(pid, signal.SIGKILL)
        cluster.kill_daemons(cluster.daemons)
        cluster.run_launcher("start")
        load.wait_for_writes()
    load.stop_and_check()


def test_rolling_restart_fails_no_request(cluster):
    load = Load(cluster, "--timeout=30s")
    for daemon in cluster.daemons:
        cluster.control_daemons("restart", [daemon])
        cluster.wait_until_healthy()
    assert load.stop_and_check()["error_count"] == 0
    # A clean exit runs the destructors, and LeakSanitizer if it is enabled.
    cluster.run_launcher("stop")
