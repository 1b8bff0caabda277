"""What `reckon monitor recover` takes from survivors, retired nodes and quarantines."""

import json
import re
import shutil

import pytest

from harness.faults import replace_directory
from harness.processes import RECKON, ExitCode, run_command, start_process, wait_until
from test_format_fixtures import UnstartedCluster, check_objects
from test_monitor_recovery import list_key_names, run_recover
from test_store_maintenance import corrupt_content
from write_format_fixture import make_content


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--set=store.checkpoint_interval=64KiB", node_count=4)


def copy_monitor_directory(cluster, name):
    monitor = cluster.monitors[0]
    cluster.kill_daemons([monitor])
    copy = shutil.copytree(cluster.get_data_directory(monitor), cluster.directory / name)
    cluster.start_daemons([monitor])
    cluster.wait_until_healthy()
    return copy


def destroy_monitors(cluster):
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.monitors)
    cluster.start_daemons(cluster.nodes)


def recover_from(cluster, survivor, *arguments, **options):
    return run_recover(cluster, "--survivor", survivor, "--admin-config", cluster.config_path,
                       *arguments, **options)


def start_monitors(cluster):
    cluster.start_daemons(cluster.monitors)
    cluster.wait_until_joined(cluster.daemons)


def test_repeated_command_uses_a_newer_survivor(cluster):
    old_copy = copy_monitor_directory(cluster, "old")
    cluster.run_cli("key", "create", "late", "--read", "*")
    new_copy = copy_monitor_directory(cluster, "new")
    destroy_monitors(cluster)
    recover_from(cluster, old_copy)
    start_monitors(cluster)
    cluster.run_cli("key", "update", "late", "--read=a", expected_exit_code=ExitCode.NOT_FOUND)
    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons(cluster.nodes)
    recover_from(cluster, new_copy)
    start_monitors(cluster)
    assert "late" in [key["name"] for key in cluster.query_json("access", "list")["keys"]]


def test_last_acknowledged_change_is_kept(cluster):
    cluster.kill_daemons(cluster.nodes)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 0, "the nodes to be down")
    cluster.run_cli("pool", "set", "default", "--protected=on")
    cluster.kill_daemons(cluster.monitors)
    cluster.start_daemons(cluster.nodes)
    recover_from(cluster, cluster.get_data_directory(cluster.monitors[1]))
    start_monitors(cluster)
    result = cluster.run_cli("pool", "delete", "default", expected_exit_code=None)
    assert b"is protected" in result.stderr


def test_key_of_a_stopped_node_stays_revoked(cluster):
    backup = copy_monitor_directory(cluster, "backup")
    config_path = cluster.directory / "node.toml"
    old_config_path = shutil.copy(config_path, cluster.directory / "old-node.toml")
    secret = cluster.query_json("key", "create", "node-2", "--role=node")["secret"]
    text = config_path.read_text().replace('name = "node"', 'name = "node-2"')
    config_path.write_text(re.sub(r"secret = .*", f'secret = "{secret}"', text))
    stopped_node = cluster.nodes.pop()
    cluster.kill_daemons([stopped_node])
    destroy_monitors(cluster)
    cluster.enter_context(start_process(
        RECKON, "node", "run", "--config", old_config_path, "--id", stopped_node.id, "--rack=old",
        "--dir", cluster.get_data_directory(stopped_node), "--advertise", cluster.spare_address))

    recover_from(cluster, backup, "--node-config", config_path)
    start_monitors(cluster)
    assert list_key_names(cluster) == {"admin", "monitor", "node-2"}


def test_quarantines_with_the_last_copies_are_named_and_kept(cluster):
    cluster.run_cli("pool", "delete", "default")
    backup = copy_monitor_directory(cluster, "backup")
    cluster.run_cli("pool", "create", "default", "--replicas=1", "--pgs=16")
    [node] = cluster.locate_replicas("key")
    cluster.put_object("key", bytes(500_000))
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    cluster.kill_daemons([node])
    for path in cluster.get_data_directory(node).glob("index/*.sst"):
        path.rename(path.with_suffix(".hidden"))
    cluster.start_daemons([node])
    cluster.wait_until_joined([node])
    wait_until((cluster.get_data_directory(node) / "cluster-map").exists, "the saved map")

    destroy_monitors(cluster)
    refusal = recover_from(cluster, backup, expected_exit_code=ExitCode.ERROR)
    assert f"the quarantine on node {node.id} ".encode() in refusal.stderr
    recover_from(cluster, backup, "--accept-data-loss")
    start_monitors(cluster)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 4, "the nodes to be up")
    cluster.run_cli("get", "default/key", "-", "--timeout=2s",
                    expected_exit_code=ExitCode.UNAVAILABLE)
    assert (cluster.get_data_directory(node) / "quarantine").exists()


def test_running_client_with_a_suspended_key_is_denied(cluster, reckon):
    config_path = cluster.directory / "user.toml"
    cluster.run_cli("key", "create", "user", "--read=*", "--write=*", "--output", config_path)
    backup = copy_monitor_directory(cluster, "backup")
    with reckon.Client(config_path) as client:
        for index in range(50):
            client.put("default", str(index), b"data")
        destroy_monitors(cluster)
        recover_from(cluster, backup)
        start_monitors(cluster)
        cluster.wait_for_up_count(len(cluster.nodes))
        for index in range(3):
            with pytest.raises(reckon.AccessDeniedError):
                client.get("default", str(index))


def test_command_fails_if_no_node_reports(cluster):
    directory = cluster.directory / "other"
    run_command(RECKON, "cluster", "init", "--dir", directory, "--monitor", cluster.spare_address)
    run_command(RECKON, "monitor", "recover", "--config", directory / "monitor.toml", "--id=0",
                "--dir", directory / "monitor-0", "--timeout=1s",
                expected_exit_code=ExitCode.UNAVAILABLE)


def test_repeated_command_refuses_survivors_whose_changes_diverge(cluster):
    old_copy = copy_monitor_directory(cluster, "old")
    cluster.run_cli("key", "create", "late", "--read", "*")
    new_copy = copy_monitor_directory(cluster, "new")
    destroy_monitors(cluster)
    recover_from(cluster, old_copy)
    start_monitors(cluster)
    cluster.run_cli("access", "confirm", "--all")
    cluster.kill_daemons(cluster.monitors)
    refusal = recover_from(cluster, new_copy, expected_exit_code=ExitCode.ERROR)
    assert b"admin changes that the other lacks" in refusal.stderr


def test_stopped_cluster_of_release_0_2_is_recovered_without_its_monitors(start_cluster):
    cluster = start_cluster("0.2.0-degraded.tar.xz", cluster_type=UnstartedCluster, node_count=4)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    backup = shutil.copytree(cluster.get_data_directory(cluster.monitors[0]),
                             cluster.directory / "backup")
    cluster.wipe_directories(cluster.monitors)
    cluster.start_daemons(cluster.nodes)
    recover_from(cluster, backup)
    start_monitors(cluster)
    assert cluster.query_json("map", "show")["settings"]["feature_level"] == 4
    cluster.run_cli("delete", "default/pending")
    check_objects(cluster, expected)


def test_copy_that_release_0_2_left_undecided_is_kept_for_extraction(start_cluster):
    cluster = start_cluster("0.2.0-undecided.tar.xz", cluster_type=UnstartedCluster, node_count=4)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    lost_node, corrupt_node, failed_node = (cluster.nodes[id] for id in expected["member_ids"])
    backup, content = cluster.directory / "backup", make_content("film", 5000)
    cluster.wipe_directories([*cluster.monitors, lost_node])
    corrupt_content(cluster, [corrupt_node], content)
    cluster.nodes.remove(lost_node)
    cluster.start_daemons(cluster.nodes)
    refusal = recover_from(cluster, backup, "--lost", lost_node.id,
                           expected_exit_code=ExitCode.ERROR)
    assert f"copy the directory of node {failed_node.id} ".encode() in refusal.stderr

    copy = shutil.copytree(cluster.get_data_directory(failed_node), cluster.directory / "copy")
    recover_from(cluster, backup, "--lost", lost_node.id, "--accept-data-loss")
    start_monitors(cluster)
    cluster.run_cli("pool", "create", "extracted")
    cluster.run_cli("node", "extract", copy, "--pool=default", "--into=extracted",
                    expected_exit_code=None)
    assert cluster.run_cli("get", "extracted/film", "-").stdout == content


def test_survivors_from_both_sides_of_a_fork_are_refused(cluster):
    backup = copy_monitor_directory(cluster, "backup")
    cluster.run_cli("key", "create", "late", "--read", "*")
    current_copy = copy_monitor_directory(cluster, "current")
    cluster.kill_daemons(cluster.daemons)
    for monitor in cluster.monitors:
        replace_directory(cluster.get_data_directory(monitor), backup)
    cluster.start_daemons(cluster.monitors)
    cluster.wait_until_joined(cluster.monitors)
    cluster.kill_daemons(cluster.monitors)
    cluster.start_daemons(cluster.nodes)

    refusal = recover_from(cluster, current_copy, expected_exit_code=ExitCode.ERROR)
    assert b"--dir lacks commits of --survivor number 1" in refusal.stderr
    cluster.wipe_directories(cluster.monitors)
    recover_from(cluster, current_copy)
    start_monitors(cluster)
    assert "late" in [key["name"] for key in cluster.query_json("access", "list")["keys"]]
