"""Pg splits and autoscaling, following docs/pools.md."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import NO_STALL_MARKS
from harness.gateway import Gateway
from harness.load import Load
from harness.processes import ExitCode, wait_until
from test_erasure_coding import enable_coding, put_objects, wait_until_coded
from test_erasure_faults import restore_directories, save_directories
from test_monitor_recovery import run_recover


def get_pool(cluster, name="default"):
    return next(pool for pool in cluster.query_json("pool", "list") if pool["name"] == name)


def wait_for_pg_count(cluster, pg_count, name="default"):
    wait_until(lambda: get_pool(cluster, name)["pg_count"] == pg_count, f"{pg_count} pgs")


def put_small_objects(client, count, pool="default"):
    objects = {f"key{index:05}": os.urandom(100) for index in range(count)}
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda key: client.put(pool, key, objects[key], timeout=60), objects))
    return objects


def check_objects(client, objects, pool="default", prefix="key"):
    assert list(client.list(pool, prefix=prefix, timeout=60)) == sorted(objects)
    for key, content in objects.items():
        assert client.get(pool, key, timeout=60) == content, key


def wait_for_copy_count(cluster, count):
    wait_until(lambda: count == sum(cluster.read_metric(node, "reckon_store_objects")
                                    for node in cluster.nodes), f"exactly {count} copies")


def test_split_under_load_keeps_objects_versions_and_listings(cluster, python_client):
    objects = put_small_objects(python_client, 500)
    version = cluster.get_version("key00000")
    load = Load(cluster, "--timeout=30s")
    pool = cluster.query_json("pool", "set", "default", "--pgs=512")
    assert (pool["pg_count"], pool["target_pg_count"], pool["autoscale"]) == (64, 512, False)

    def is_complete():
        assert list(python_client.list("default", prefix="key", timeout=60)) == sorted(objects)
        return get_pool(cluster)["pg_count"] == 512

    wait_until(is_complete, "three doublings")
    assert cluster.wait_until_healthy()["pgs"]["total"] == 512
    assert load.stop_and_check()["error_count"] == 0
    check_objects(python_client, objects)
    assert cluster.get_version("key00000") == version < cluster.put_object("key00000", b"new")
    assert cluster.query_json("locate", "default/key00000")["pg"].endswith("d3")
    object_count = len(list(python_client.list("default")))
    wait_for_copy_count(cluster, 3 * object_count)
    wait_until(lambda: get_pool(cluster)["object_count"] == object_count, "the pool's usage")


def test_split_continues_through_failures_and_a_power_loss(cluster, python_client):
    objects = put_small_objects(python_client, 300)
    load = Load(cluster, rate=300)
    # It returns after three doublings.
    absent_node = cluster.nodes[0]
    cluster.kill_daemons([absent_node])
    cluster.run_cli("pool", "set", "default", "--pgs=512")
    cluster.wait_for_status(lambda status: status["pgs"]["total"] > 80, "some splits")
    leader = cluster.monitors[cluster.query_json("status")["monitors"]["leader"]]
    cluster.kill_daemons([leader])
    cluster.wait_for_status(lambda status: status["pgs"]["total"] > 160, "more splits")
    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons([daemon for daemon in cluster.daemons if daemon != absent_node])
    cluster.wait_for_status(lambda status: status["pgs"]["total"] == 512, "the last split")
    cluster.start_daemons([absent_node])
    cluster.wait_until_healthy()
    load.wait_for_writes()
    load.stop_and_check()
    check_objects(python_client, objects)
    wait_for_copy_count(cluster, 3 * len(list(python_client.list("default"))))


def test_coded_pool_survives_its_parity_count_after_a_split(start_cluster, reckon):
    cluster = start_cluster("--racks=10", "--set=node.decoded_cache_size=0B", node_count=10)
    with reckon.Client(cluster.config_path) as client:
        objects = put_objects(client)
        enable_coding(cluster)
        wait_until_coded(cluster, objects.values())
        load = Load(cluster, "--timeout=30s", rate=200)
        cluster.run_cli("pool", "set", "default", "--pgs=256")
        objects |= put_objects(client, prefix="clip-late")
        wait_for_pg_count(cluster, 256)
        cluster.wait_until_healthy()
        assert load.stop_and_check()["error_count"] == 0
        wait_until_coded(cluster, objects.values())

        lost_nodes = cluster.nodes[:2]
        cluster.kill_daemons(lost_nodes)
        cluster.wipe_directories(lost_nodes)
        check_objects(client, objects, prefix="clip")


def test_monitor_recovery_with_a_survivor_and_a_store_from_before_the_split(cluster, python_client):
    objects = put_small_objects(python_client, 200)
    cluster.kill_daemons([cluster.monitors[0], cluster.nodes[0]])
    cluster.run_cli("pool", "set", "default", "--pgs=256")
    wait_for_pg_count(cluster, 256)
    objects |= put_small_objects(python_client, 100)

    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.monitors[1:])
    cluster.start_daemons(cluster.nodes)
    summary = json.loads(
        run_recover(cluster, "--json", "--admin-config", cluster.config_path).stdout)
    assert (summary["pg_count"], summary["incomplete_pgs"]) == (256, [])
    cluster.start_daemons(cluster.monitors)
    cluster.wait_for_up_count(len(cluster.nodes))
    check_objects(python_client, objects)
    wait_for_copy_count(cluster, 3 * len(objects))


def test_status_names_the_remedy_for_monitors_that_have_lost_splits(cluster, python_client):
    objects = put_small_objects(python_client, 100)
    save_directories(cluster, cluster.monitors[:1])
    cluster.run_cli("pool", "set", "default", "--pgs=128")
    wait_for_pg_count(cluster, 128)
    cluster.wait_until_healthy()

    cluster.kill_daemons(cluster.daemons)
    restore_directories(cluster, cluster.monitors[:1])
    cluster.wipe_directories(cluster.monitors[1:])
    cluster.start_daemons(cluster.monitors)
    for monitor in cluster.monitors[1:]:
        cluster.run_cli("monitor", "lost", monitor.id, "--accept-data-loss", "--timeout=60s",
                        config_path=cluster.directory / "monitor.toml")
    cluster.wait_until_joined(cluster.monitors)
    cluster.start_daemons(cluster.nodes)
    remedy = "whose pg splits the monitors have lost; run `reckon monitor recover`"
    cluster.wait_for_status(lambda status: any(remedy in text for text in status["warnings"]),
                            "the warning")

    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons(cluster.nodes)
    run_recover(cluster, "--admin-config", cluster.config_path)
    cluster.start_daemons(cluster.monitors)
    cluster.wait_for_up_count(len(cluster.nodes))
    check_objects(python_client, objects)


def test_quota_and_deletion_cover_a_pool_that_is_splitting(cluster, python_client, reckon):
    cluster.run_cli("pool", "create", "small", "--pgs=2")
    python_client.put("small", "key", bytes(200_000))
    cluster.run_cli("pool", "set", "small", "--quota=100KiB")
    wait_until(lambda: get_pool(cluster, "small")["state"] == "full", "the quota")
    cluster.run_cli("pool", "set", "small", "--pgs=256")
    while get_pool(cluster, "small")["pg_count"] < 64:
        refusal = cluster.run_cli("pool", "delete", "small", expected_exit_code=None)
        assert refusal.returncode != 0
    wait_for_pg_count(cluster, 256, "small")
    wait_until(lambda: get_pool(cluster, "small")["state"] == "full", "the quota")
    # The usage is an estimate until each child has reported, and nodes learn the state later.
    with pytest.raises(reckon.NoSpaceError):
        wait_until(lambda: not python_client.put("small", "key", bytes(200_000)), "a refusal")

    python_client.delete("small", "key")
    cluster.run_cli("pool", "set", "small", "--pgs=2048")
    cluster.run_cli("pool", "delete", "small", "--timeout=60s")
    wait_for_copy_count(cluster, 0)


@pytest.mark.parametrize("pg_count", [32, 100])
def test_pg_count_that_no_split_leads_to_is_refused(cluster, pg_count):
    result = cluster.run_cli("pool", "set", "default", "--pgs", pg_count, "--protected=on",
                             expected_exit_code=ExitCode.USAGE)
    assert b"a power of two from 64" in result.stderr
    pool = get_pool(cluster)
    assert (pool["target_pg_count"], pool["protected"]) == (64, False)


def test_autoscaling_is_the_default_without_a_pg_count(cluster):
    def run_pool_command(*arguments):
        pool = cluster.query_json("pool", *arguments)
        return pool["target_pg_count"], pool["autoscale"]

    assert run_pool_command("create", "automatic") == (32, True)
    assert run_pool_command("create", "automatic") == (32, True)
    assert run_pool_command("create", "fixed", "--pgs=8") == (8, False)
    assert run_pool_command("create", "full", "--autoscale=off") == (256, False)
    assert run_pool_command("create", "both", "--pgs=8", "--autoscale=on") == (8, True)
    assert cluster.query_json("map", "show")["settings"]["min_client_level"] == 0
    assert run_pool_command("set", "fixed", "--autoscale=on") == (8, True)
    assert run_pool_command("set", "automatic", "--pgs=64") == (64, False)


def test_new_bucket_splits_as_its_data_and_the_cluster_grow(start_cluster, reckon):
    cluster = start_cluster(NO_STALL_MARKS)
    client = cluster.enter_context(reckon.Client(cluster.config_path))
    s3 = Gateway(cluster).create_client()
    for name in ("busy", "idle"):
        s3.create_bucket(Bucket=name)
    s3.put_object(Bucket="idle", Key="key", Body=b"value")
    objects = put_small_objects(client, 2500, "busy")
    wait_for_pg_count(cluster, 256, "busy")
    for index in range(3):
        cluster.add_node(f"rack{index}")
    wait_for_pg_count(cluster, 512, "busy")

    assert get_pool(cluster, "idle")["target_pg_count"] == 32
    assert cluster.wait_until_healthy()["warnings"] == []
    check_objects(client, objects, "busy")
    assert s3.get_object(Bucket="busy", Key="key00007")["Body"].read() == objects["key00007"]


def test_status_names_the_remedy_for_a_pool_that_is_too_small(start_cluster):
    cluster = start_cluster(node_count=12)
    cluster.run_cli("pool", "create", "pilot", "--pgs=2")
    [warning] = cluster.wait_until_healthy()["warnings"]
    assert 'pool "pilot" has too few pgs' in warning and "pool set pilot --autoscale on" in warning
    cluster.run_cli("pool", "set", "pilot", "--autoscale=on")
    assert cluster.wait_until_healthy()["warnings"] == []
