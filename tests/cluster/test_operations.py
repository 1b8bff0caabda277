"""The admin commands, in the procedures of docs/operations.md."""

import os
import re
import subprocess

import pytest

from harness.load import Load
from harness.processes import RECKON, TIMEOUT_S, ExitCode, start_process, wait_until


def get_error(cluster, *arguments, exit_code=ExitCode.ERROR, **options):
    return cluster.run_cli(*arguments, expected_exit_code=exit_code, **options).stderr.decode()


def replace_in_file(path, pattern, replacement):
    path.write_text(re.sub(pattern, replacement, path.read_text(), flags=re.MULTILINE))


def restart_one_at_a_time(cluster, daemons):
    for daemon in daemons:
        if daemon.role == "node":
            cluster.run_cli("node", "ok-to-stop", daemon.id)
        cluster.start_daemons([daemon])
        cluster.wait_until_healthy()


def create_key(cluster, name, *options):
    config_path = cluster.directory / f"{name}.toml"
    cluster.run_cli("key", "create", name, *options, "--output", config_path)
    return config_path


@pytest.mark.parametrize("command", ["replace", "lost"])
def test_replaced_disk_is_refilled(cluster, command):
    load = Load(cluster)
    node = cluster.nodes[1]
    assert "is running" in get_error(cluster, "node", command, node.id)
    cluster.kill_daemons([node])
    cluster.wait_for_up_count(5)

    cluster.run_cli("node", command, node.id)
    details = cluster.query_json("node", "show", node.id)
    assert (details["lost"], details["in"]) == (True, command == "replace")
    cluster.wipe_directories([node])
    cluster.start_daemons([node])
    cluster.wait_until_healthy()

    assert cluster.query_json("node", "show", node.id)["pg_count"] > 0
    load.stop_and_check()


def test_drained_rack_can_be_removed(start_cluster):
    cluster = start_cluster("--racks=4", node_count=8)
    load = Load(cluster)
    epoch = cluster.query_json("status")["epoch"]
    held_count = sum(n["pg_count"] for n in cluster.query_json("node", "list", "--rack=rack3"))
    preview = cluster.query_json("node", "drain", "--rack=rack3", "--dry-run")
    assert preview["moved_replica_count"] == held_count
    assert "drain" in get_error(cluster, "node", "remove", "--rack=rack3")
    assert cluster.query_json("status")["epoch"] == epoch

    cluster.run_cli("node", "drain", "--rack=rack3")
    difference = cluster.query_json("map", "diff", epoch)
    assert difference["changes"] == [
        {"subject": f"node {node_id}", "before": {"in": True}, "after": {"in": False}}
        for node_id in (3, 7)
    ]
    cluster.run_cli("node", "remove", "--rack=rack3")

    status = cluster.wait_for_status(lambda status: status["health"] == "ok", "health ok")
    assert status["nodes"] == {"total": 6, "up": 6, "in": 6}
    load.stop_and_check()


def test_cancelled_drain_returns_the_same_share(cluster):
    load = Load(cluster)
    pg_count = cluster.query_json("node", "show", 0)["pg_count"]
    cluster.run_cli("node", "drain", 0, "--no-wait")
    cluster.run_cli("node", "drain", 0, "--cancel")
    cluster.wait_until_healthy()
    details = cluster.query_json("node", "show", 0)
    assert (details["drained"], details["pg_count"]) == (False, pg_count)
    load.stop_and_check()


def test_balance_matches_the_shares_to_the_weights(cluster):
    cluster.run_cli("pool", "create", "videos", "--pgs=512")
    cluster.run_cli("node", "reweight", 0, 1, 2, "--weight=3")
    assert cluster.query_json("map", "balance")["max_load_after"] <= 1.03
    cluster.wait_until_healthy()
    for node in cluster.query_json("node", "list"):
        assert node["pg_count"] == pytest.approx((512 + 64) * node["weight"] / 4, rel=0.03)


def test_unsafe_or_invalid_commands_change_nothing(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.put_object("key", b"value")
    epoch = cluster.query_json("status")["epoch"]

    assert "fewer hosts" in get_error(cluster, "node", "drain", 0)
    assert "fewer hosts" in get_error(cluster, "node", "reweight", 0, "--weight=0")
    assert "64 read-only" in get_error(cluster, "node", "ok-to-stop", 0)
    assert "has objects" in get_error(cluster, "pool", "delete", "default")
    assert "is running" in get_error(cluster, "monitor", "lost", 0)
    assert "itself" in get_error(cluster, "key", "revoke", "admin")
    assert "last one" in get_error(cluster, "key", "revoke", "node")
    get_error(cluster, "monitor", "replace", 0, "--address", cluster.spare_address)
    get_error(cluster, "key", "create", "new", "--role=admin", "--output", cluster.config_path)
    for arguments in ["node show 9", "node lost --rack=none", "map diff 999", "key revoke none",
                      "pool delete none"]:
        get_error(cluster, *arguments.split(), exit_code=ExitCode.NOT_FOUND)
    for arguments in ["node drain", "node reweight 0 --weight=-1", "pool create a/b",
                      "pool create new --pgs=3", "key create new", "key create a/b --read=default",
                      "monitor replace 0 --address=no-port"]:
        get_error(cluster, *arguments.split(), exit_code=ExitCode.USAGE)

    assert cluster.query_json("status")["epoch"] == epoch
    assert len(cluster.query_json("key", "list")) == 3
    assert cluster.get_object("key") == b"value"


def test_recreated_pool_is_empty(cluster):
    cluster.put_object("key", b"value")
    cluster.run_cli("pool", "delete", "default", "--delete-objects")
    assert cluster.query_json("pool", "create", "default")["id"] == 2
    cluster.wait_until_healthy()
    get_error(cluster, "stat", "default/key", exit_code=ExitCode.NOT_FOUND)
    cluster.run_cli("pool", "delete", "default")
    assert cluster.query_json("pool", "list") == []


def test_status_names_the_node_that_a_power_loss_destroyed(cluster):
    cluster.put_object("key", b"value")
    destroyed = cluster.locate_replicas("key")[0]
    # With the monitors dead first, no pg moves while the nodes are killed.
    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons([daemon for daemon in cluster.daemons if daemon != destroyed])

    status = cluster.wait_for_status(
        lambda status: status["pgs"]["needed_nodes"] == [destroyed.id], "blocked pgs"
    )
    assert status["health"] == "unavailable"
    assert f"waiting for node {destroyed.id}" in status["warnings"][0]
    # Status names an unresponsive member before it is marked down, which the command requires.
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 5, "the node to be down")
    cluster.run_cli("node", "lost", destroyed.id)
    cluster.wait_for_status(lambda status: status["health"] == "ok", "health ok")
    assert cluster.get_object("key") == b"value"


def test_last_copy_cannot_be_declared_lost(cluster):
    cluster.put_object("key", b"value")
    replicas = cluster.locate_replicas("key")
    cluster.kill_daemons(replicas)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 3, "3 nodes up")
    for command in ("lost", "replace"):
        assert "last copy" in get_error(cluster, "node", command, replicas[0].id)
    cluster.start_daemons(replicas)
    assert cluster.get_object("key") == b"value"


def test_quorum_returns_after_two_monitor_disks_are_declared_lost(cluster):
    cluster.put_object("key", b"value")
    epoch = cluster.wait_until_healthy()["epoch"]
    destroyed = cluster.monitors[:2]
    cluster.kill_daemons(destroyed)
    cluster.wipe_directories(destroyed)
    cluster.start_daemons(destroyed)

    def get_warnings():
        return " ".join(cluster.query_json("status")["warnings"])

    wait_until(lambda: "reckon monitor lost" in get_warnings(), "the advice in the status")
    assert cluster.query_json("map", "show")["epoch"] == epoch
    for monitor in destroyed:
        cluster.run_cli("monitor", "lost", monitor.id)
    assert cluster.wait_until_healthy()["epoch"] > epoch
    assert cluster.get_object("key") == b"value"


def test_monitor_moves_to_a_new_address(cluster):
    monitor = cluster.monitors[2]
    old_address = cluster.query_json("monitor", "list")[2]["address"]
    cluster.kill_daemons([monitor])
    cluster.wait_for_status(lambda status: status["monitors"]["quorum"] == [0, 1], "2 monitors")
    assert cluster.query_json("monitor", "list")[2]["role"] == "unreachable"

    cluster.run_cli("monitor", "replace", 2, "--address", cluster.spare_address)
    replace_in_file(cluster.directory / "monitor.toml", old_address, cluster.spare_address)
    cluster.wipe_directories([monitor])
    cluster.start_daemons([monitor])
    cluster.wait_until_healthy()

    cluster.kill_daemons([cluster.monitors[0], cluster.nodes[0]])
    assert cluster.wait_for_up_count(5)["monitors"]["leader"] in (1, 2)
    assert cluster.query_json("monitor", "list")[2]["address"] == cluster.spare_address


def test_full_cluster_is_reported_and_accepts_puts_after_deletions(start_cluster):
    cluster = start_cluster("--set", "store.capacity=32MiB", "--racks=4", node_count=4)
    content = os.urandom(512 * 1024)

    def try_put(key):
        arguments = ["put", f"default/{key}", "-"]
        return cluster.run_cli(*arguments, stdin=content, expected_exit_code=None).returncode == 0

    def put_until_refused(status):
        """Returns whether `status` is full. Compaction may end the first refusals unreported."""
        nonlocal object_count
        object_count = next(index for index in range(object_count, 200) if not try_put(index))
        return status["usage"]["full"]

    object_count = 0
    status = cluster.wait_for_status(put_until_refused, "a full node")
    assert any("full and refusing puts" in warning for warning in status["warnings"])
    assert "90% full" in get_error(cluster, "node", "drain", 0)

    assert cluster.get_object(0) == content
    for index in range(object_count):
        cluster.run_cli("delete", f"default/{index}")
    wait_until(lambda: try_put(object_count), "a put to succeed")
    cluster.wait_until_healthy()


def test_daemon_keys_rotate_in_a_rolling_restart(cluster):
    load = Load(cluster)
    assert cluster.query_json("maintenance", "on")["maintenance"]
    for role, daemons in [("monitor", cluster.monitors), ("node", cluster.nodes)]:
        key = cluster.query_json("key", "create", f"{role}-2", "--role", role)
        config_path = cluster.directory / f"{role}.toml"
        for field in ("name", "secret"):
            replace_in_file(config_path, f"^{field} = .*", f'{field} = "{key[field]}"')
        restart_one_at_a_time(cluster, daemons)
        cluster.run_cli("key", "revoke", role)
    assert not cluster.query_json("maintenance", "off")["maintenance"]

    cluster.wait_until_healthy()
    assert load.stop_and_check()["error_count"] == 0


def test_client_key_has_only_its_rights(cluster):
    cluster.put_object("key", b"value")
    cluster.run_cli("pool", "create", "uploads")
    config_path = create_key(cluster, "transcoder", "--read=default", "--write=uploads")

    assert cluster.run_cli("get", "default/key", "-", config_path=config_path).stdout == b"value"
    cluster.run_cli("put", "uploads/key", "-", config_path=config_path)
    cluster.run_cli("put", "uploads/key", "-", "--if-absent", stdin=bytes(2 << 20),
                    config_path=config_path, expected_exit_code=ExitCode.CONDITION)
    for arguments in ["delete default/key", "get uploads/key -", "status", "key list"]:
        get_error(
            cluster, *arguments.split(), exit_code=ExitCode.DENIED, config_path=config_path
        )


def test_revocation_ends_the_access_of_a_connected_client(cluster):
    config_path = create_key(cluster, "writer", "--write=*")
    arguments = [RECKON, "put", "default/key", "-", "--config", config_path]
    with start_process(*arguments, stdin=subprocess.PIPE) as writer:
        writer.stdin.write(os.urandom(4 * 1024 * 1024))
        writer.stdin.flush()
        cluster.wait_for_status(lambda status: status["usage"]["object_count"], "the first chunk")
        cluster.run_cli("key", "revoke", "writer")
        writer.stdin.close()
        assert writer.wait(TIMEOUT_S) == ExitCode.DENIED
    get_error(cluster, "stat", "default/key", exit_code=ExitCode.NOT_FOUND)


def test_removed_node_stays_out_after_a_restart(start_cluster):
    cluster = start_cluster(node_count=4)
    node = cluster.nodes[3]
    cluster.run_cli("node", "drain", node.id)
    cluster.run_cli("node", "remove", node.id)
    cluster.start_daemons([node])
    status = cluster.wait_for_status(lambda status: status["nodes"]["up"] == 4, "the restart")
    assert status["nodes"]["in"] == 3
    cluster.run_cli("node", "drain", node.id, "--cancel")
    assert cluster.query_json("status")["nodes"]["in"] == 4


def test_dead_node_has_a_warning_until_it_is_declared_lost(start_cluster):
    cluster = start_cluster("--set=monitor.out_timeout=1s")
    cluster.kill_daemons(cluster.nodes[:1])
    status = cluster.wait_for_status(
        lambda status: status["health"] == "ok" and status["nodes"]["in"] == 5, "the recovery")
    assert "node 0 stayed down" in status["warnings"][0]
    cluster.run_cli("node", "lost", 0)
    cluster.wait_for_status(lambda status: not status["warnings"], "the warning to end")


def test_stop_that_leaves_one_of_three_copies_is_refused(cluster):
    nodes = cluster.locate_replicas("key")[:2]
    assert "one copy" in get_error(cluster, "node", "ok-to-stop", *(node.id for node in nodes))
