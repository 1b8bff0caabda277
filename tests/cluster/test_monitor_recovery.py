"""`reckon monitor recover`, following docs/monitors.md."""

import json

from harness.load import Load
from harness.processes import ExitCode


def run_recover(cluster, *arguments, **options):
    return cluster.run_cli(
        "monitor", "recover", "--id=0", "--dir", cluster.get_data_directory(cluster.monitors[0]),
        *arguments, config_path=cluster.directory / "monitor.toml", **options,
    )


def list_monitor_addresses(cluster):
    return [monitor["address"] for monitor in cluster.query_json("monitor", "list")]


def list_key_names(cluster):
    return {key["name"] for key in cluster.query_json("key", "list")}


def test_all_monitor_addresses_change(cluster):
    load = Load(cluster, rate=200)
    # Monitor 0 misses a change, which the directories of the others supply.
    cluster.kill_daemons(cluster.monitors[:1])
    cluster.run_cli("key", "create", "late", "--read", "*")
    old_addresses = list_monitor_addresses(cluster)
    new_addresses = [address.replace("127.0.0.1", "127.0.0.2") for address in old_addresses]
    cluster.kill_daemons(cluster.daemons)
    for name in ("admin", "monitor", "node"):
        path = cluster.directory / f"{name}.toml"
        path.write_text(path.read_text().replace("127.0.0.1", "127.0.0.2"))

    cluster.start_daemons(cluster.nodes)
    other_directories = map(cluster.get_data_directory, cluster.monitors[1:])
    output = run_recover(cluster, "--survivor", *other_directories)
    assert b"including key revocations" in output.stdout
    cluster.start_daemons(cluster.monitors)

    # Without --admin-config, the admin key can only read the status.
    cluster.wait_for_status(
        lambda status: any("reckon access confirm" in text for text in status["warnings"]),
        "the warning about suspended keys",
    )
    for arguments in (("key", "list"), ("access", "confirm", "--all")):
        refusal = cluster.run_cli(*arguments, expected_exit_code=ExitCode.DENIED)
        assert b"--as-monitor" in refusal.stderr
    cluster.run_cli("access", "confirm", "--all", "--as-monitor",
                    config_path=cluster.directory / "monitor.toml")
    cluster.wait_until_healthy()
    assert list_monitor_addresses(cluster) == new_addresses
    assert "late" in list_key_names(cluster)
    load.wait_for_writes(50)
    load.stop_and_check()


def test_destroyed_majority_with_a_lagging_survivor(cluster):
    load = Load(cluster, rate=200)
    cluster.run_cli("key", "create", "revoked", "--read", "*")
    cluster.kill_daemons(cluster.monitors[:1])
    revocation = cluster.run_cli("key", "revoke", "revoked",
                                 expected_exit_code=ExitCode.UNAVAILABLE)
    assert b"not confirmed by monitor 0;" in revocation.stderr
    late_admin_path = cluster.directory / "late-admin.toml"
    cluster.run_cli("key", "create", "late-admin", "--role=admin", "--output", late_admin_path)
    added_node = cluster.add_node("rack0")
    cluster.run_cli("pool", "create", "late", "--pgs=16")
    keys = [f"late/{index}" for index in range(20)]
    for key in keys:
        cluster.run_cli("put", key, "-", "--timeout=60s", stdin=key.encode())
    lost_node = cluster.nodes[1]
    cluster.kill_daemons([cluster.nodes[2]])
    epoch = cluster.wait_for_up_count(6)["epoch"]
    load.wait_for_writes(50)

    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories([*cluster.monitors[1:], lost_node])
    cluster.start_daemons([node for node in cluster.nodes if node not in (lost_node, added_node)])
    refusal = run_recover(cluster, "--timeout=1s", expected_exit_code=ExitCode.UNAVAILABLE)
    assert b"no report from node" in refusal.stderr
    cluster.start_daemons([added_node])
    summary = json.loads(run_recover(
        cluster, "--lost", lost_node.id, "--json",
        "--admin-config", late_admin_path, cluster.directory / "admin.toml",
    ).stdout)
    assert summary["survivor_epoch"] < epoch < summary["epoch"]
    assert (summary["added_pools"], summary["added_nodes"]) == (["late"], [added_node.id])
    assert summary["incomplete_pgs"] == []
    cluster.start_daemons(cluster.monitors)

    cluster.wait_for_up_count(6)
    for key in keys:
        assert cluster.run_cli("get", key, "-", "--timeout=60s").stdout == key.encode()
    assert "late-admin" in list_key_names(cluster)
    assert "revoked" not in list_key_names(cluster)
    assert [key["name"] for key in cluster.query_json("access", "list")["keys"]] == ["revoked"]
    cluster.run_cli("key", "revoke", "revoked")
    cluster.start_daemons([lost_node])
    cluster.wait_until_healthy()
    load.wait_for_writes(50)
    load.stop_and_check()
