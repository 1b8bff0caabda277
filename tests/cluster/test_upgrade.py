"""Rolling upgrades between this build and the one from write_next_release.py."""

from pathlib import Path

from harness.load import Load
from harness.processes import RECKON, ExitCode, run_command

NEXT_RECKON = Path(__file__).parents[2] / "build-next-release/reckon"
ADDED_FIELD = b"next-release"


def restart_daemon(cluster, daemon, program, **options):
    settings = ["--set=store.checkpoint_interval=1MiB"] if daemon.role == "node" else []
    return run_command(program, "cluster", "restart", "--dir", cluster.directory,
                       f"--{daemon.role}", daemon.id, *settings, **options)


def roll_daemons(cluster, load, daemons, program):
    for daemon in daemons:
        restart_daemon(cluster, daemon, program)
        assert Path(f"/proc/{cluster.get_pid(daemon)}/exe").samefile(program)
        cluster.wait_until_healthy()
        load.wait_for_writes(50)


def read_files(cluster, daemon, pattern):
    return {path: path.read_bytes() for path in cluster.get_data_directory(daemon).glob(pattern)}


def get_finalize_error(cluster, exit_code):
    return cluster.run_cli("cluster", "finalize", expected_exit_code=exit_code).stderr.decode()


def test_upgrade_downgrade_and_finalize_under_load(start_cluster):
    cluster = start_cluster("--racks=4", node_count=4)
    monitor, node = cluster.monitors[0], cluster.nodes[-1]
    level = cluster.query_json("map", "show")["settings"]["feature_level"]
    load = Load(cluster, "--timeout=30s")

    roll_daemons(cluster, load, cluster.daemons, NEXT_RECKON)
    for daemon, pattern in ((monitor, "paxos-log"), (node, "segment-*")):
        cluster.kill_daemons([daemon])
        assert any(ADDED_FIELD in data for data in read_files(cluster, daemon, pattern).values())
        assert f"{daemon.role} {daemon.id}" in get_finalize_error(cluster, ExitCode.ERROR)
        roll_daemons(cluster, load, [daemon], RECKON)
        assert f"{daemon.role} {daemon.id} supports" in get_finalize_error(cluster, ExitCode.ERROR)
        roll_daemons(cluster, load, [daemon], NEXT_RECKON)

    roll_daemons(cluster, load, cluster.daemons, RECKON)
    assert cluster.query_json("cluster", "finalize")["feature_level"] == level
    roll_daemons(cluster, load, reversed(cluster.daemons), NEXT_RECKON)
    assert cluster.query_json("cluster", "finalize")["feature_level"] == level + 1

    # Clients of this release continue, but its daemons stop before they change their files.
    assert cluster.query_json("map", "show")["settings"]["feature_level"] == level + 1
    for daemon, pattern in ((node, "segment-*"), (monitor, "paxos-*")):
        cluster.kill_daemons([daemon])
        files = read_files(cluster, daemon, pattern)
        restart_daemon(cluster, daemon, RECKON, expected_exit_code=None)
        load.wait_while_running(
            lambda: f"has feature level {level + 1}" in cluster.get_log_path(daemon).read_text(),
            f"{daemon} to refuse its directory",
        )
        assert read_files(cluster, daemon, pattern) == files
        roll_daemons(cluster, load, [daemon], NEXT_RECKON)
    assert load.stop_and_check()["error_count"] == 0
