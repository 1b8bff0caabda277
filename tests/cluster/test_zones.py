"""Availability zones, following docs/zones.md."""

import time

import pytest

from harness.gateway import Gateway
from harness.load import Load
from harness.processes import RECKON, ExitCode, run_command, wait_until

OUT_TIMEOUT_S = 2


@pytest.fixture
def zoned_cluster(start_cluster):
    return start_cluster("--racks=6", "--zones=3",
                         f"--set=monitor.out_timeout={OUT_TIMEOUT_S}s", node_count=12)


def get_zones(cluster):
    """Returns the zone of each node, by id."""
    return {node["id"]: node["zone"] for node in cluster.query_json("node", "list")}


def get_failure_domains(cluster):
    return {pool["name"]: pool["failure_domain"] for pool in cluster.query_json("pool", "list")}


def list_replica_zones(cluster, key_count=20):
    zones = get_zones(cluster)
    return [sorted(zones[node.id] for node in cluster.locate_replicas(f"key{index}"))
            for index in range(key_count)]


def get_error(cluster, *arguments, exit_code=ExitCode.USAGE):
    return cluster.run_cli(*arguments, expected_exit_code=exit_code).stderr.decode()


def run_extra_node(cluster, *arguments):
    """Starts a node that the monitors must refuse, and returns its log."""
    result = run_command(
        RECKON, "node", "run", "--config", cluster.directory / "node.toml", "--id=99",
        "--dir", cluster.directory / "extra", "--advertise", cluster.spare_address, "--host=extra",
        *arguments, expected_exit_code=ExitCode.USAGE)
    return result.stderr.decode()


def select_leader_zone(cluster):
    """Returns the zone of the monitor leader, and all its daemons."""
    leader_id = cluster.query_json("status")["monitors"]["leader"]
    zone = f"zone{leader_id}"
    nodes = [cluster.nodes[node["id"]]
             for node in cluster.query_json("node", "list", "--zone", zone)]
    return zone, cluster.monitors[leader_id], nodes


def test_zone_with_the_leader_is_destroyed_under_load(zoned_cluster):
    cluster = zoned_cluster
    load = Load(cluster, "--timeout=30s")
    zone, leader, nodes = select_leader_zone(cluster)
    cluster.run_launcher("kill", "--zone", zone, "--monitor", leader.id)
    cluster.wipe_directories([leader, *nodes])
    load.wait_for_writes()
    cluster.wait_for_up_count(8)
    for replica_zones in list_replica_zones(cluster):
        assert len(replica_zones) == 3 and len(set(replica_zones) - {zone}) == 2

    time.sleep(2 * OUT_TIMEOUT_S)
    status = cluster.query_json("status")
    assert {"name": zone, "nodes": {"total": 4, "up": 0, "in": 4}} in status["zones"]
    assert any(f'zone "{zone}" is down' in warning for warning in status["warnings"])

    # Every pg has two more copies, so a further node may fail.
    other_node = next(node for node in cluster.nodes if node not in nodes)
    cluster.kill_daemons([other_node])
    cluster.wait_for_up_count(7)
    load.wait_for_writes()

    cluster.start_daemons([other_node])
    cluster.wait_for_up_count(8)
    cluster.run_cli("node", "lost", "--zone", zone)
    cluster.wait_for_status(lambda status: status["pgs"]["healthy"] == status["pgs"]["total"],
                            "three copies in the two other zones")
    cluster.start_daemons([leader, *nodes])
    cluster.wait_until_healthy()
    assert list_replica_zones(cluster) == [["zone0", "zone1", "zone2"]] * 20
    assert load.stop_and_check()["error_count"] == 0


def test_silent_zone_with_the_leader_returns_under_load(zoned_cluster):
    cluster = zoned_cluster
    load = Load(cluster, "--timeout=30s")
    zone, leader, _ = select_leader_zone(cluster)
    cluster.run_launcher("pause", "--zone", zone, "--monitor", leader.id)
    cluster.wait_for_up_count(8)
    load.wait_for_writes()
    cluster.run_launcher("resume", "--zone", zone, "--monitor", leader.id)
    cluster.wait_until_healthy()
    assert load.stop_and_check()["error_count"] == 0


def test_zone_with_one_surviving_node_is_not_marked_out(zoned_cluster):
    cluster = zoned_cluster
    # Nodes 0 and 6 share a rack.
    cluster.kill_daemons([cluster.nodes[node_id] for node_id in (3, 6, 9)])
    cluster.wait_for_up_count(9)
    time.sleep(2 * OUT_TIMEOUT_S)
    assert cluster.query_json("status")["nodes"]["in"] == 12
    cluster.start_daemons([cluster.nodes[3]])
    cluster.wait_for_status(lambda status: status["nodes"]["in"] == 10, "nodes 6 and 9 to be out")


def test_pools_span_zones_by_default(zoned_cluster):
    cluster = zoned_cluster
    assert get_zones(cluster) == {node.id: f"zone{node.id % 3}" for node in cluster.nodes}
    assert cluster.query_json("status")["warnings"] == []
    for _ in range(2):
        cluster.run_cli("pool", "create", "wide", "--pgs=8", "--replicas=4")
        cluster.run_cli("pool", "create", "racks", "--pgs=8", "--failure-domain=rack")
        cluster.run_cli("pool", "create", "zones", "--pgs=8")
    assert get_failure_domains(cluster) == {
        "default": "zone", "wide": "rack", "racks": "rack", "zones": "zone"}
    assert "already exists" in get_error(cluster, "pool", "create", "zones",
                                         "--failure-domain=rack", exit_code=ExitCode.ERROR)

    assert 'pool "wide" and 2 more have too few pgs' in cluster.wait_until_healthy()["warnings"][0]

    cluster.run_cli("pool", "set", "zones", "--failure-domain=zone")
    assert {pool["state"] for pool in cluster.query_json("pool", "list")} == {"active"}


def test_pool_is_converted_to_zones_under_load(start_cluster):
    cluster = start_cluster("--racks=6", node_count=12)
    assert "with --zone" in get_error(cluster, "pool", "set", "default", "--failure-domain=zone",
                                      "--protected=on")
    assert not cluster.query_json("pool", "list")[0]["protected"]
    for index in range(6):
        cluster.run_launcher("add-node", "--rack", f"rack{index}", "--zone", f"zone{index % 3}")
    for index in range(20):
        cluster.put_object(f"key{index}", b"value")
    load = Load(cluster, "--timeout=30s")
    pool = cluster.query_json("pool", "set", "default", "--failure-domain=zone")
    assert (pool["failure_domain"], pool["state"]) == ("zone", "converting")
    assert any("is being converted" in text for text in cluster.query_json("status")["warnings"])
    wait_until(lambda: cluster.query_json("pool", "list")[0]["state"] == "active", "the conversion")
    assert load.stop_and_check()["error_count"] == 0
    zones = get_zones(cluster)
    for index in range(20):
        node_ids = cluster.query_json("locate", f"default/key{index}")["replicas"]
        assert len({zones[node_id] for node_id in node_ids}) == 3
        assert cluster.get_object(f"key{index}") == b"value"
    cluster.run_launcher("stop")


def test_bucket_spans_zones(zoned_cluster):
    Gateway(zoned_cluster).create_client().create_bucket(Bucket="videos")
    assert get_failure_domains(zoned_cluster)["videos"] == "zone"


def test_nodes_are_selected_by_zone_or_host(zoned_cluster):
    cluster = zoned_cluster

    def list_ids(*arguments):
        return [node["id"] for node in cluster.query_json("node", "list", *arguments)]

    assert list_ids("--zone=zone1") == [1, 4, 7, 10]
    assert list_ids("--host=host5") == [5]
    assert "ZONE" in cluster.run_cli("node", "list").stdout.decode()
    assert cluster.query_json("node", "ok-to-stop", "--zone=zone1")["ok_to_stop"]
    assert cluster.query_json("node", "drain", "--zone=zone1", "--dry-run")["warnings"] == [
        'pool "default" has 3 replicas in only 2 zones']
    for option in ("--zone", "--host"):
        assert "has no nodes" in get_error(cluster, "node", "lost", option, "absent",
                                           exit_code=ExitCode.NOT_FOUND)
    get_error(cluster, "node", "lost", "--zone=zone0", "--host=host1")
    get_error(cluster, "node", "lost", "--zone", "")


def test_each_rack_is_in_one_zone(zoned_cluster):
    cluster = zoned_cluster
    assert "correct --zone" in run_extra_node(cluster, "--rack=rack0", "--zone=zone1")
    assert "start it with --zone" in run_extra_node(cluster, "--rack=new")
    cluster.add_node("rack7")
    assert get_zones(cluster) == {node.id: f"zone{node.id % 3}" for node in cluster.nodes[:12]} | {
        12: "zone1"}


def test_rack_moves_to_another_zone_after_it_has_stopped(zoned_cluster):
    cluster = zoned_cluster
    cluster.put_object("key", b"value")
    cluster.run_launcher("kill", "--rack=rack0")
    layout_path = cluster.directory / "cluster.toml"
    layout_path.write_text(layout_path.read_text().replace('"zone0"', '"zone1"', 1))
    cluster.start_daemons(cluster.nodes[:1])
    wait_until(lambda: get_zones(cluster)[6] == "zone1", "node 6 to move with its rack")
    assert cluster.get_object("key") == b"value"


def test_zone_pool_needs_a_zone_for_every_rack(cluster):
    assert cluster.query_json("status")["zones"] == []
    assert "with --zone" in get_error(cluster, "pool", "create", "zones", "--failure-domain=zone")
    for index in range(3):
        cluster.run_launcher("add-node", "--rack", f"rack{index}", "--zone", f"zone{index}")
    assert get_zones(cluster) == {node_id: f"zone{node_id % 3}" for node_id in range(9)}
    assert cluster.query_json("pool", "create", "zones")["failure_domain"] == "zone"
    assert "the zone of monitor 0, 1, 2 is unknown" in cluster.query_json("status")["warnings"][-1]
    cluster.run_launcher("stop")


def test_status_warns_about_a_zone_with_most_monitors(start_cluster):
    cluster = start_cluster("--racks=4", "--zones=2")
    status = cluster.wait_for_status(
        lambda status: [warning[:36] for warning in status["warnings"]]
        == ['zone "zone0" has 2 of the 3 monitors'], "the warning")
    assert status["health"] == "ok"
    assert get_failure_domains(cluster) == {"default": "rack"}


def test_monitor_recovery_keeps_the_zones(zoned_cluster):
    cluster = zoned_cluster
    cluster.kill_daemons(cluster.monitors[:1])
    cluster.add_node("rack8")
    pg_count = cluster.query_json("status")["pgs"]["total"] + 8
    cluster.run_cli("pool", "create", "late", "--pgs=8")
    # `monitor recover` refuses a pg that no node has activated.
    cluster.wait_for_status(lambda status: status["pgs"]["healthy"] == pg_count,
                            "every pg of the new pool to serve")
    cluster.run_cli("put", "late/key", "-", "--timeout=60s", stdin=b"value")
    zones = get_zones(cluster)
    lost_nodes = [node for node in cluster.nodes if zones[node.id] == "zone1"]
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories([*cluster.monitors[1:], *lost_nodes])
    cluster.start_daemons([node for node in cluster.nodes if node not in lost_nodes])
    cluster.run_cli(
        "monitor", "recover", "--id=0", "--dir", cluster.get_data_directory(cluster.monitors[0]),
        "--admin-config", cluster.config_path, "--lost-zone=zone1",
        config_path=cluster.directory / "monitor.toml")
    cluster.start_daemons(cluster.monitors)
    cluster.wait_for_up_count(9)
    assert get_zones(cluster) == zones
    assert get_failure_domains(cluster) == {"default": "zone", "late": "zone"}
    assert cluster.query_json("map", "show")["settings"]["min_client_level"] == 5
    assert cluster.run_cli("get", "late/key", "-", "--timeout=60s").stdout == b"value"
