"""Monitors on old disks, replaced processes and `monitor lost` lose no acknowledged change."""

import itertools
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Daemon
from harness.processes import RECKON, ExitCode, start_process, wait_until

KEYS = [f"key-{index}" for index in range(12)]


def set_config_monitors(cluster, monitors):
    addresses = ", ".join(f'"{cluster.get_address(monitor)}"' for monitor in monitors)
    for role in ("monitor", "node", "admin"):
        path = cluster.directory / f"{role}.toml"
        path.write_text(re.sub(r"(?ms)^monitors = \[.*?\]", f"monitors = [{addresses}]",
                               path.read_text()))


def copy_paused_directory(cluster, monitor, destination):
    cluster.signal_daemons([monitor], signal.SIGSTOP)
    shutil.copytree(cluster.get_data_directory(monitor), destination)
    cluster.signal_daemons([monitor], signal.SIGCONT)


def partition_hosts(cluster, left, right):
    cluster.network.block_links([*itertools.product(left, right), *itertools.product(right, left)])


def wait_for_log_text(cluster, daemons, text):
    wait_until(lambda: any(text in cluster.get_log_path(daemon).read_text() for daemon in daemons),
               f"{text!r} in the log of one of {daemons}")


def create_key(cluster, name, *options):
    config_path = cluster.directory / f"{name}.toml"
    cluster.run_cli("key", "create", name, *options, "--output", config_path)
    return config_path


def change_state_without_monitor_2(cluster, revoked_name):
    """Creates and writes the pool "videos", and revokes a key."""
    cluster.kill_daemons([cluster.monitors[2]])
    cluster.run_cli("pool", "create", "videos", "--pgs", 4, "--timeout=60s")
    cluster.run_cli("pool", "set", "videos", "--protected", "on")
    # The revocation is acknowledged, but a stopped monitor cannot confirm it.
    output = cluster.run_cli("key", "revoke", revoked_name, "--timeout=2s",
                             expected_exit_code=ExitCode.UNAVAILABLE)
    assert b"revoked key" in output.stdout and b"monitor 2" in output.stderr
    for key in KEYS:
        cluster.run_cli("put", f"videos/{key}", "-", "--timeout=60s", stdin=b"value")


def check_state_is_kept(cluster, revoked_config_path):
    for key in KEYS:
        assert cluster.run_cli("get", f"videos/{key}", "-", "--timeout=60s").stdout == b"value"
    cluster.run_cli("put", "default/key", "-", "--timeout=60s", stdin=b"",
                    config_path=revoked_config_path, expected_exit_code=ExitCode.DENIED)
    # Any change of the map exposes a reused epoch.
    cluster.run_cli("maintenance", "on")
    time.sleep(3)
    log_text = "".join(path.read_text() for path in (cluster.directory / "logs").iterdir())
    stamps = set(re.findall(r"applied map epoch=(\d+) hash=(\w+)", log_text))
    assert len(stamps) == len(dict(stamps)) > 0


@pytest.mark.parametrize("damage", ["empty", "old"])
def test_replaced_process_bypasses_no_witness(start_routed_cluster, tmp_path, damage):
    cluster = start_routed_cluster(node_count=3)
    replaced, damaged, lagging = cluster.monitors
    successor = Daemon("successor", 0)
    cluster.network.add_host(successor)
    old_config_path = shutil.copy(cluster.directory / "monitor.toml", tmp_path / "old.toml")

    def start_monitor_0(host, config_path):
        with cluster.get_log_path(host).open("a") as log:
            cluster.processes[host] = cluster.enter_context(start_process(
                *cluster.get_command_prefix(host), RECKON, "monitor", "run", "--id", 0,
                "--dir", cluster.get_data_directory(host), "--config", config_path, stderr=log))

    cluster.kill_daemons([replaced])
    wait_until(lambda: cluster.run_cli("monitor", "replace", 0, "--address",
                                       cluster.get_address(successor),
                                       expected_exit_code=None).returncode == 0, "the replacement")
    set_config_monitors(cluster, [successor, damaged, lagging])
    start_monitor_0(successor, cluster.directory / "monitor.toml")
    cluster.monitors[0] = successor
    cluster.wait_until_healthy()
    revoked_config_path = create_key(cluster, "leaked", "--read=*", "--write=*")
    copy_paused_directory(cluster, damaged, tmp_path / "backup")
    start_monitor_0(replaced, old_config_path)
    time.sleep(3)
    cluster.wait_until_healthy()
    assert cluster.processes[replaced].poll() is None
    change_state_without_monitor_2(cluster, "leaked")

    # After a power loss, no connection to the successor is refused.
    partition_hosts(cluster, [successor], [replaced, damaged, lagging, *cluster.nodes])
    cluster.kill_daemons([successor, damaged])
    cluster.wipe_directories([damaged])
    if damage == "old":
        shutil.copytree(tmp_path / "backup", cluster.get_data_directory(damaged))
    cluster.start_daemons([damaged, lagging])
    # The replaced process would lead a cold start once it has waited 7 s for monitor 2 to do so.
    cluster.run_cli("key", "list", "--timeout=35s", expected_exit_code=ExitCode.UNAVAILABLE)

    cluster.network.unblock_all_links()
    start_monitor_0(successor, cluster.directory / "monitor.toml")
    cluster.wait_until_healthy()
    check_state_is_kept(cluster, revoked_config_path)


def test_monitor_lost_before_the_nodes_start_discards_no_commit(start_cluster):
    cluster = start_cluster(node_count=3)
    revoked_config_path = create_key(cluster, "contractor", "--role=admin")
    change_state_without_monitor_2(cluster, "contractor")
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.monitors[:2])
    cluster.start_daemons(cluster.monitors)

    def check_declarations_are_refused(expected_text):
        with ThreadPoolExecutor(4) as executor:
            refusals = [executor.submit(cluster.run_cli, "monitor", "lost", monitor_id,
                                        config_path=config_path, expected_exit_code=ExitCode.ERROR)
                        for monitor_id in (0, 1) for config_path in (None, revoked_config_path)]
        assert all(expected_text in refusal.result().stderr for refusal in refusals)

    check_declarations_are_refused(b"storage nodes [0, 1, 2]")
    cluster.start_daemons(cluster.nodes)
    wait_until(lambda: b"has seen commit" in cluster.run_cli(
        "monitor", "lost", 0, expected_exit_code=ExitCode.ERROR).stderr, "a witness report")
    check_declarations_are_refused(b"reckon monitor recover")

    cluster.kill_daemons(cluster.monitors)
    cluster.run_cli("monitor", "recover", "--id", 2, "--dir",
                    cluster.get_data_directory(cluster.monitors[2]),
                    "--admin-config", cluster.config_path,
                    config_path=cluster.directory / "monitor.toml")
    cluster.start_daemons(cluster.monitors)
    cluster.wait_for_up_count(3)
    check_state_is_kept(cluster, revoked_config_path)


def test_revoked_key_declares_no_monitor_lost(start_cluster):
    cluster = start_cluster(node_count=4)
    revoked_config_path = create_key(cluster, "contractor", "--role=admin")
    time.sleep(2)  # Monitor 2 must have the key.
    change_state_without_monitor_2(cluster, "contractor")
    time.sleep(3)
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories([cluster.monitors[1]])
    cluster.start_daemons(cluster.monitors[1:])
    time.sleep(2)
    for monitor_id in (0, 1):
        assert cluster.run_cli("monitor", "lost", monitor_id, "--timeout=2s",
                               config_path=revoked_config_path,
                               expected_exit_code=None).returncode != 0
    time.sleep(3)

    cluster.start_daemons([cluster.monitors[0], *cluster.nodes])
    cluster.wait_until_healthy()
    cluster.run_cli("key", "list", config_path=revoked_config_path,
                    expected_exit_code=ExitCode.DENIED)
    check_state_is_kept(cluster, revoked_config_path)


def test_two_old_disks_of_five_monitors_cause_no_stale_read(start_routed_cluster, tmp_path):
    cluster = start_routed_cluster(node_count=5)
    old_monitors, isolated_nodes = cluster.monitors[:2], cluster.nodes[:3]
    new_monitors, new_node = [Daemon("monitor", 3), Daemon("monitor", 4)], Daemon("node", 5)
    other_daemons = [cluster.monitors[2], *new_monitors, *cluster.nodes[3:], new_node]
    for daemon in (*new_monitors, new_node):
        cluster.network.add_host(daemon)

    def run_for_keys(keys, command, *options, **cli_options):
        with ThreadPoolExecutor(len(keys)) as executor:
            return list(executor.map(lambda key: cluster.run_cli(
                command, f"default/{key}", "-", *options, **cli_options), keys))

    def add_monitor(monitor, timeout, **options):
        return cluster.run_cli("monitor", "add", monitor.id, "--address",
                               cluster.get_address(monitor), f"--timeout={timeout}", **options)

    run_for_keys(KEYS, "put", "--timeout=60s", stdin=b"old")
    partition_hosts(cluster, isolated_nodes, other_daemons + old_monitors)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 2, "three nodes to be down")
    for monitor in old_monitors:
        copy_paused_directory(cluster, monitor, tmp_path / str(monitor))
    set_config_monitors(cluster, cluster.monitors + new_monitors)
    cluster.start_daemons([new_node, *new_monitors])
    add_monitor(new_monitors[0], "60s")
    refusal = add_monitor(new_monitors[1], "2s", expected_exit_code=ExitCode.UNAVAILABLE)
    assert b"every storage node must witness" in refusal.stderr
    assert len(cluster.query_json("monitor", "list")) == 4

    cluster.network.unblock_all_links()
    add_monitor(new_monitors[1], "60s")
    partition_hosts(cluster, isolated_nodes, other_daemons + old_monitors)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 3, "three nodes to be down")
    puts = run_for_keys(KEYS, "put", "--timeout=2s", stdin=b"new", expected_exit_code=None)
    overwritten_keys = [key for key, put in zip(KEYS, puts) if put.returncode == 0]
    assert overwritten_keys

    cluster.kill_daemons(old_monitors)
    cluster.network.unblock_all_links()
    partition_hosts(cluster, [*isolated_nodes, *old_monitors, "interactive"], other_daemons)
    cluster.wipe_directories(old_monitors)
    for monitor in old_monitors:
        shutil.copytree(tmp_path / str(monitor), cluster.get_data_directory(monitor))
    cluster.start_daemons(old_monitors)
    wait_for_log_text(cluster, old_monitors, "has seen commit")
    # The delays let a late election serve stale reads, or override the other monitors.
    for delay_s, timeout in [(0, "1s"), (15, "5s")]:
        time.sleep(delay_s)
        run_for_keys(overwritten_keys, "get", f"--timeout={timeout}", host="interactive",
                     expected_exit_code=ExitCode.UNAVAILABLE)

    cluster.network.unblock_all_links()
    for delay_s in (0, 20):
        time.sleep(delay_s)
        gets = run_for_keys(overwritten_keys, "get", "--timeout=60s")
        assert {get.stdout for get in gets} == {b"new"}
