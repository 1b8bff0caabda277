"""`reckon cluster` and the options of the daemons."""

import socket

from harness.local_cluster import LocalCluster
from harness.processes import RECKON, ExitCode, run_command, start_process, wait_until


def run_failing_launcher(cluster, exit_code, subcommand, *arguments):
    """Returns the error message."""
    command = (RECKON, "cluster", subcommand, "--dir", cluster.directory, *arguments)
    return run_command(*command, expected_exit_code=exit_code).stderr.decode()


def test_start_starts_only_what_is_not_running(cluster):
    cluster.put_object("clip", b"frames")
    targets = [cluster.monitors[1], cluster.locate_replicas("clip")[0]]
    pids = {daemon: cluster.get_pid(daemon) for daemon in cluster.daemons}
    cluster.kill_daemons(targets)
    cluster.wipe_directories(targets)

    cluster.run_launcher("start")

    assert [daemon for daemon, pid in pids.items() if cluster.get_pid(daemon) != pid] == targets
    status = cluster.query_json("status")
    assert (status["nodes"]["up"], status["pgs"]["unavailable"]) == (6, 0)
    assert cluster.get_object("clip") == b"frames"


def test_stop_ends_paused_processes_and_keeps_the_data(cluster):
    cluster.put_object("clip", b"frames")
    pids = {daemon: cluster.get_pid(daemon) for daemon in cluster.daemons}
    cluster.run_launcher("pause", "--rack", "rack1", "--monitor", 2)

    cluster.run_launcher("stop")
    cluster.run_launcher("start")

    assert all(cluster.get_pid(daemon) != pid for daemon, pid in pids.items())
    assert cluster.get_object("clip") == b"frames"


def test_kill_ignores_the_pid_file(cluster):
    with start_process("sleep", 60) as unrelated_process:
        pid_path = cluster.get_data_directory(cluster.nodes[0]) / "pid"
        pid_path.write_text(str(unrelated_process.pid))
        cluster.kill_daemons(cluster.nodes[:1])
        cluster.wait_for_up_count(5)
        assert unrelated_process.poll() is None


def test_cluster_of_one_monitor_and_one_node_serves_after_a_restart(start_cluster):
    cluster = start_cluster(monitor_count=1, node_count=1)
    cluster.put_object("clip", b"frames")
    cluster.kill_daemons(cluster.daemons)
    cluster.run_launcher("start")
    assert cluster.get_object("clip") == b"frames"


def test_overrides_of_start_are_saved_and_those_of_restart_are_not(start_cluster):
    cluster = start_cluster("--set", "store.capacity=100MiB", "--set", "monitor.out_timeout=1h")
    for arguments, capacity_mib in [(["--set", "store.capacity=80MiB"], 80), ([], 100)]:
        cluster.run_launcher("restart", "--node", 0, *arguments)
        capacity_bytes = cluster.read_metric(cluster.nodes[0], "reckon_store_capacity_bytes")
        assert capacity_bytes == capacity_mib << 20


def test_invalid_override_or_selection_stops_no_process(cluster):
    epoch = cluster.query_json("status")["epoch"]
    for exit_code, expected_text, arguments in [
        (ExitCode.USAGE, "store.capasity", ["--node", 0, "--set", "store.capasity=1GiB"]),
        (ExitCode.USAGE, "memory, rocksdb", ["--node", 0, "--set", "store.index=btree"]),
        (ExitCode.USAGE, "--rack", []),
        (ExitCode.NOT_FOUND, "not node 6", ["--node", 0, 6]),
        (ExitCode.NOT_FOUND, "rack9", ["--rack", "rack9"]),
    ]:
        assert expected_text in run_failing_launcher(cluster, exit_code, "restart", *arguments)
    assert cluster.query_json("status")["epoch"] == epoch


def test_daemon_that_fails_to_start_is_reported_with_its_reason(cluster):
    first_node, second_node = cluster.nodes[:2]
    cluster.kill_daemons([first_node, second_node])
    cluster.wipe_directories([first_node])
    cluster.get_data_directory(second_node).rename(cluster.get_data_directory(first_node))

    message = run_failing_launcher(cluster, ExitCode.ERROR, "restart", "--node", 0)

    assert "node-0 exited" in message and "node 1" in message


def test_port_in_use_is_reported_before_the_cluster_is_created(cluster, tmp_path):
    host, port = cluster.spare_address.split(":")
    other_cluster = LocalCluster(tmp_path / "other", monitor_count=3, node_count=6)
    with socket.create_server((host, int(port))):
        message = run_failing_launcher(other_cluster, ExitCode.ERROR, "start", "--base-port", port)
    assert cluster.spare_address in message
    assert not list(other_cluster.directory.iterdir())


def test_init_refuses_to_replace_a_cluster(cluster):
    config = cluster.config_path.read_text()
    assert "exists" in run_failing_launcher(
        cluster, ExitCode.ERROR, "init", "--monitor", cluster.spare_address
    )
    assert cluster.config_path.read_text() == config


def test_node_listens_on_one_address_and_advertises_another(cluster, tmp_path):
    advertised_address = cluster.spare_address.replace("127.0.0.1", "localhost")
    with start_process(
        RECKON, "node", "run", "--config", cluster.directory / "node.toml", "--id", 6,
        "--dir", tmp_path / "node", "--rack", "rack0", "--listen", cluster.spare_address,
        "--advertise", advertised_address,
    ) as process:
        cluster.wait_for_up_count(7)
        assert advertised_address in cluster.run_cli("node", "list").stdout.decode()
        process.terminate()
        wait_until(lambda: process.poll() is not None, "the handover")
        assert process.returncode == 0
