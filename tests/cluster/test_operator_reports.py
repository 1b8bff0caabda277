"""Commands that must not report a success or a value without evidence."""

import json
import os
import select
import shutil
import signal

import pytest

from harness.processes import RECKON, TIMEOUT_S, ExitCode, run_command, start_process, wait_until
from test_format_fixtures import RestoredCluster
from test_monitoring import fetch_path


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(monitor_count=1, node_count=3)


def copy_node_directory(cluster, destination):
    node = cluster.nodes[0]
    cluster.kill_daemons([node])
    shutil.copytree(cluster.get_data_directory(node), destination)
    cluster.start_daemons([node])
    cluster.wait_until_healthy()
    return destination


def test_extract_refuses_a_directory_of_another_cluster(start_cluster, cluster, tmp_path):
    other_cluster = start_cluster(monitor_count=1, node_count=1)
    other_cluster.put_object("key", b"foreign")
    copy = copy_node_directory(other_cluster, tmp_path / "copy")
    cluster.run_cli("pool", "create", "recovered")
    result = cluster.run_cli("node", "extract", copy, "--pool=default", "--into=recovered",
                             expected_exit_code=ExitCode.USAGE)
    assert b"belongs to cluster" in result.stderr


def test_extract_keeps_parts_and_lifetimes(cluster, python_client, s3, tmp_path):
    python_client.put("default", "expiring", b"data", expires_in=3600)
    name = {"Bucket": "default", "Key": "parts"}
    name["UploadId"] = s3.create_multipart_upload(**name, ContentType="video/mp4")["UploadId"]
    parts = [{"PartNumber": number,
              "ETag": s3.upload_part(**name, PartNumber=number, Body=body)["ETag"]}
             for number, body in [(1, bytes(5 << 20)), (2, b"second part")]]
    tag = s3.complete_multipart_upload(**name, MultipartUpload={"Parts": parts})["ETag"]
    copy = copy_node_directory(cluster, tmp_path / "copy")
    cluster.run_cli("pool", "create", "recovered")

    cluster.run_cli("node", "extract", copy, "--pool=default", "--into=recovered")
    assert python_client.stat("recovered", "expiring").expiry_time
    part = s3.get_object(Bucket="recovered", Key="parts", PartNumber=2)
    assert (part["Body"].read(), part["ETag"], part["ContentType"]) == (
        b"second part", tag, "video/mp4")
    counts = cluster.query_json("node", "extract", copy, "--pool=default", "--into=recovered")
    assert counts["existing_count"] == 2


def test_repeated_restore_only_finishes_an_interrupted_one(cluster):
    node = cluster.nodes[0]
    directory = cluster.get_data_directory(node)
    cluster.kill_daemons([node])
    identity = (directory / "store-identity").read_bytes()
    outgoing = directory.rename(cluster.directory / "outgoing")
    cluster.start_daemons([node])
    cluster.kill_daemons([node])
    replacement = directory.rename(cluster.directory / "replacement")
    (directory / "quarantine").mkdir(parents=True)
    outgoing.rename(directory / "quarantine/outgoing")
    replacement.rename(directory / "quarantine/1799483775338970062")

    run_command(RECKON, "node", "restore", "--dir", directory)
    assert (directory / "store-identity").read_bytes() == identity
    assert json.loads(run_command(RECKON, "node", "restore", "--dir", directory, "--json").stdout)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing an owner needs root")
def test_restore_refuses_the_directory_of_another_user(tmp_path):
    (tmp_path / "quarantine").mkdir()
    os.chown(tmp_path / "quarantine", 54321, 54321)
    result = run_command(RECKON, "node", "restore", "--dir", tmp_path, expected_exit_code=None)
    assert b"as that user" in result.stderr


def test_pool_list_has_no_count_while_all_holders_of_a_pg_are_down(cluster):
    def get_object_count():
        pools = cluster.query_json("pool", "list")
        return next(pool["object_count"] for pool in pools if pool["name"] == "single")

    cluster.run_cli("pool", "create", "single", "--replicas=1", "--pgs=1")
    cluster.run_cli("put", "single/key", "-", stdin=b"data")
    wait_until(lambda: get_object_count() == 1, "the count")
    [node_id] = cluster.query_json("locate", "single/key")["replicas"]
    cluster.kill_daemons([cluster.nodes[node_id]])
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 2, "the node to be down")
    assert get_object_count() is None
    cluster.wipe_directories([cluster.nodes[node_id]])
    cluster.start_daemons([cluster.nodes[node_id]])
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 3, "the empty node to be up")
    assert get_object_count() is None


def test_stop_finds_the_processes_of_a_renamed_directory(cluster):
    descriptors = [os.pidfd_open(cluster.get_pid(daemon)) for daemon in cluster.daemons]
    for descriptor in descriptors:
        cluster.callback(os.close, descriptor)
    renamed = cluster.directory.rename(cluster.directory.with_name("renamed"))
    try:
        run_command(RECKON, "cluster", "stop", "--dir", renamed)
    finally:
        renamed.rename(cluster.directory)
    assert select.select(descriptors, [], [], 0)[0] == descriptors


@pytest.mark.parametrize("name", ["cluster-0", "renamed"])
def test_stop_finds_the_processes_whose_logs_are_behind_a_link(cluster, tmp_path, name):
    descriptors = [os.pidfd_open(cluster.get_pid(daemon)) for daemon in cluster.daemons]
    for descriptor in descriptors:
        cluster.callback(os.close, descriptor)
    (cluster.directory / "logs").rename(tmp_path / "logs")
    (cluster.directory / "logs").symlink_to(tmp_path / "logs")
    renamed = cluster.directory.rename(cluster.directory.with_name(name))
    try:
        run_command(RECKON, "cluster", "stop", "--dir", renamed)
    finally:
        renamed.rename(cluster.directory)
    exited_descriptors = select.select(descriptors, [], [], 0)[0]
    for descriptor in set(descriptors) - set(exited_descriptors):
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    assert exited_descriptors == descriptors


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the group needs root")
def test_stop_finds_the_processes_that_it_may_not_inspect(cluster):
    descriptors = [os.pidfd_open(cluster.get_pid(daemon)) for daemon in cluster.daemons]
    for descriptor in descriptors:
        cluster.callback(os.close, descriptor)
    run_command("setpriv", "--regid=65534", "--keep-groups", "--bounding-set=-sys_ptrace",
                RECKON, "cluster", "stop", "--dir", cluster.directory)
    assert select.select(descriptors, [], [], 0)[0] == descriptors


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the group needs root")
@pytest.mark.parametrize("action", [["stop"], ["kill", "--node=0"], ["restart", "--node=0"],
                                    ["pause", "--node=0", "--node=1"]],
                         ids=["stop", "kill", "restart", "pause"])
def test_launcher_fails_if_it_cannot_identify_a_running_daemon(cluster, action):
    pid_path = cluster.get_data_directory(cluster.nodes[0]) / "pid"
    pid = pid_path.read_text()
    pid_path.unlink()
    try:
        result = run_command(
            "setpriv", "--regid=65534", "--keep-groups", "--bounding-set=-sys_ptrace", RECKON,
            "cluster", *action, "--dir", cluster.directory, "--timeout=3s",
            expected_exit_code=ExitCode.UNAVAILABLE)
    finally:
        pid_path.write_text(pid)
    # On a busy machine, `stop` can time out earlier, in the wait for another daemon.
    assert b"node-0 is locked by a process" in result.stderr or b"has not exited" in result.stderr


def test_stop_spares_a_renamed_cluster_whose_path_is_reused(cluster):
    # A running node exits if its periodic check finds no segment file at the former path.
    cluster.control_daemons("pause", cluster.daemons)
    renamed = cluster.directory.rename(cluster.directory.with_name("renamed"))
    try:
        cluster.directory.mkdir()
        for path in renamed.glob("*.toml"):
            shutil.copy(path, cluster.directory)
        run_command(RECKON, "cluster", "stop", "--dir", cluster.directory)
    finally:
        shutil.rmtree(cluster.directory)
        renamed.rename(cluster.directory)
    cluster.control_daemons("resume", cluster.daemons)
    cluster.run_cli("put", "default/key", "-", stdin=b"value")


def test_start_does_not_save_another_index_kind(cluster):
    run_command(RECKON, "cluster", "start", "--dir", cluster.directory, "--set=store.index=memory",
                expected_exit_code=ExitCode.USAGE)
    assert "store.index" not in (cluster.directory / "cluster.toml").read_text()


def test_heartbeat_timeout_that_would_overflow_is_refused(cluster):
    run_command(RECKON, "cluster", "start", "--dir", cluster.directory,
                "--set=monitor.heartbeat_timeout=36500d", expected_exit_code=ExitCode.USAGE)


def test_node_that_reaches_no_server_is_not_healthy(cluster):
    *others, node = cluster.daemons
    cluster.kill_daemons(others)
    wait_until(lambda: fetch_path(cluster, node, "/health")[0] == 503, "status 503")


def test_consecutive_drains_count_the_data_that_is_still_moving(start_cluster, reckon):
    cluster = start_cluster("--set=store.capacity=100MiB", "--racks=6", monitor_count=1)
    with reckon.Client(cluster.config_path) as client:
        for index in range(400):
            client.put("default", str(index), bytes(250_000))
    # No data moves before a pg has peered.
    cluster.run_launcher("restart", "--node", *range(6), "--set=node.max_idle_peering_delay=1h")
    cluster.wait_until_joined(cluster.nodes)
    cluster.wait_for_status(
        lambda status: status["nodes"]["up"] == 6 and status["usage"]["live_bytes"] >= 300_000_000,
        "the usage of every node")
    results = [cluster.run_cli("node", "drain", node_id, "--no-wait", expected_exit_code=None)
               for node_id in (3, 4, 5)]
    assert any(b"more than 90% full" in result.stderr for result in results)


def test_cancelled_drain_counts_the_data_of_its_node_once(start_cluster, reckon):
    cluster = start_cluster("--set=store.capacity=100MiB", "--racks=6", monitor_count=1)
    with reckon.Client(cluster.config_path) as client:
        for index in range(400):
            client.put("default", str(index), bytes(250_000))
    cluster.wait_for_status(lambda status: status["usage"]["live_bytes"] >= 300_000_000,
                            "the usage of every node")
    fullest_node = max(cluster.query_json("node", "list"),
                       key=lambda node: node["usage"]["used_bytes"])
    cluster.run_cli("node", "drain", fullest_node["id"], "--no-wait")
    cluster.run_cli("node", "drain", fullest_node["id"], "--cancel")


@pytest.fixture
def unfinalized_cluster(start_cluster):
    cluster = start_cluster("0.2.0.tar.xz", cluster_type=RestoredCluster, monitor_count=1,
                            node_count=1)
    cluster.callback(cluster.kill_daemons, [cluster.add_node("rack1")])
    return cluster


def test_removed_node_stays_drained_before_finalize(unfinalized_cluster):
    cluster = unfinalized_cluster
    cluster.run_cli("node", "drain", 1)
    cluster.run_cli("node", "remove", 1)
    cluster.start_daemons(cluster.nodes[1:])
    cluster.wait_until_joined(cluster.nodes[1:])
    assert cluster.query_json("node", "show", 1)["drained"]


def test_node_that_cannot_create_a_file_leaves_the_others_unfinalized(unfinalized_cluster):
    cluster = unfinalized_cluster
    first_directory, second_directory = map(cluster.get_data_directory, cluster.nodes)
    for name in ["finalize-probe", *(f"feature-level-{level:012}" for level in range(5, 10))]:
        (second_directory / name).mkdir()
    cluster.run_cli("cluster", "finalize", expected_exit_code=ExitCode.ERROR)
    assert [path.name for path in first_directory.glob("feature-level-*")] == [
        f"feature-level-{4:012}"]


def test_signals_during_start_up_do_not_kill_a_daemon(tmp_path):
    config_path = tmp_path / "monitor.toml"
    os.mkfifo(config_path, 0o600)
    with start_process(RECKON, "monitor", "run", "--config", config_path, "--id=0",
                       "--dir", tmp_path / "monitor") as process, config_path.open("w"):
        process.send_signal(signal.SIGHUP)
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0
