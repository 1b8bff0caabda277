"""Monitors on directories that are not their current ones."""

import shutil

from harness.processes import RECKON, ExitCode, run_command, wait_until


def test_monitor_exits_on_the_directory_of_another_cluster(tmp_path):
    for name in ("own", "other"):
        run_command(RECKON, "cluster", "init", "--dir", tmp_path / name, "--monitor", "127.0.0.1:1")
    result = run_command(
        RECKON, "monitor", "run", "--config", tmp_path / "own" / "monitor.toml", "--id", 0,
        "--dir", tmp_path / "other" / "monitor-0", expected_exit_code=None,
    )
    assert result.returncode != 0
    assert b"belongs to cluster" in result.stderr
    assert not (tmp_path / "other" / "monitor-0" / "paxos-log").exists()


def test_monitor_lost_without_witnesses_needs_consent_and_the_monitor_key(cluster):
    cluster.put_object("key", b"value")
    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons(cluster.monitors[1:])

    def get_status_output():
        return cluster.run_cli("status", expected_exit_code=None).stdout

    wait_until(lambda: b"--accept-data-loss" in get_status_output(), "the advice in the status")
    refusal = cluster.run_cli("monitor", "lost", 0, expected_exit_code=ExitCode.ERROR)
    assert b"storage nodes [0, 1, 2" in refusal.stderr
    arguments = ("monitor", "lost", 0, "--accept-data-loss")
    assert b"role monitor" in cluster.run_cli(*arguments, expected_exit_code=None).stderr

    cluster.run_cli(*arguments, config_path=cluster.directory / "monitor.toml")
    cluster.wait_until_joined(cluster.monitors[1:])
    cluster.start_daemons(cluster.nodes)
    assert cluster.get_object("key") == b"value"


def test_nodes_refuse_monitors_on_backups_and_keep_their_data(cluster, tmp_path):
    def copy_directories(source, destination):
        for monitor in cluster.monitors:
            shutil.rmtree(destination / str(monitor), ignore_errors=True)
            shutil.copytree(source / str(monitor), destination / str(monitor))

    cluster.kill_daemons(cluster.daemons)
    copy_directories(cluster.directory, tmp_path / "backup")
    cluster.start_daemons(cluster.monitors[1:] + cluster.nodes)
    # With a monitor absent, each member writes the activation's commit to its witness file.
    cluster.put_object("key", b"value")
    member = cluster.locate_replicas("key")[0]
    cluster.kill_daemons(cluster.daemons)
    copy_directories(cluster.directory, tmp_path / "current")

    copy_directories(tmp_path / "backup", cluster.directory)
    cluster.start_daemons(cluster.monitors)
    cluster.wait_until_joined(cluster.monitors)
    result = cluster.run_cli(
        "node", "run", "--id", member.id, "--dir", cluster.get_data_directory(member),
        "--advertise", cluster.spare_address, "--rack", "rack0",
        config_path=cluster.directory / "node.toml", expected_exit_code=ExitCode.ERROR,
    )
    assert b"reckon monitor recover" in result.stderr

    cluster.kill_daemons(cluster.monitors)
    copy_directories(tmp_path / "current", cluster.directory)
    cluster.start_daemons(cluster.daemons)
    assert cluster.get_object("key") == b"value"
