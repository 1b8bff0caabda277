"""`reckon monitor add` and `monitor remove`, following docs/monitors.md."""

from harness.cluster import Daemon
from harness.load import Load
from harness.processes import RECKON, ExitCode, start_process


def start_new_monitor(cluster, monitor, address):
    """Appends `address` to monitor.toml only, and returns the process."""
    config_path = cluster.directory / "monitor.toml"
    config_path.write_text(config_path.read_text().replace('"]', f'", "{address}"]', 1))
    with cluster.get_log_path(monitor).open("ab") as log:
        return cluster.enter_context(start_process(
            RECKON, "monitor", "run", "--config", config_path, "--id", monitor.id,
            "--dir", cluster.get_data_directory(monitor), stderr=log,
        ))


def wait_for_quorum(cluster, expected_ids):
    cluster.wait_for_status(
        lambda status: status["monitors"]["quorum"] == expected_ids, f"quorum {expected_ids}"
    )


def test_grows_to_five_and_shrinks_to_another_three_under_load(cluster):
    load = Load(cluster, rate=200)
    put_with_first_map = cluster.start_interactive_client()
    put_with_first_map("key", "before")
    for monitor in (Daemon("monitor", 3), Daemon("monitor", 4)):
        address = cluster.spare_address.replace("127.0.0.1", f"127.0.0.{monitor.id}")
        arguments = ["monitor", "add", monitor.id, "--address", address]
        cluster.run_cli(*arguments, "--timeout=1s", expected_exit_code=ExitCode.UNAVAILABLE)
        start_new_monitor(cluster, monitor, address)
        cluster.run_cli(*arguments, "--timeout=60s")
    wait_for_quorum(cluster, [0, 1, 2, 3, 4])

    # Two of the first three monitors fail, and a node with the first configuration restarts.
    cluster.kill_daemons([*cluster.monitors[:2], cluster.nodes[0]])
    cluster.wait_for_up_count(5)
    cluster.start_daemons([cluster.nodes[0]])
    cluster.wait_for_up_count(6)
    load.wait_for_writes(50)
    cluster.start_daemons(cluster.monitors[:2])

    for monitor in cluster.monitors[:2]:
        cluster.run_cli("monitor", "remove", monitor.id, "--timeout=60s")
        cluster.kill_daemons([monitor])
    wait_for_quorum(cluster, [2, 3, 4])
    assert [monitor["id"] for monitor in cluster.query_json("monitor", "list")] == [2, 3, 4]
    refusal = cluster.run_cli("monitor", "remove", 2, expected_exit_code=None)
    assert b"not from 3 to 2" in refusal.stderr

    put_with_first_map("key", "after")
    assert cluster.get_object("key") == b"after"
    load.wait_for_writes(50)
    load.stop_and_check()
