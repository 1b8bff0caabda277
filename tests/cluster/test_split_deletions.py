"""Each action that deletes a replica, shard or row, after a split or a lower replica count."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import NO_STALL_MARKS
from harness.gateway import Gateway
from harness.processes import ExitCode, wait_until
from test_erasure_coding import MIB, SLOT_COUNT, get_pool, sum_metric
from test_erasure_faults import restore_directories, save_directories
from test_monitor_recovery import run_recover
from test_split import check_objects, put_small_objects, wait_for_copy_count, wait_for_pg_count
from test_store_maintenance import corrupt_content

CODING_OPTIONS = ["--erasure-code=4+3", "--encode-after=0", "--min-coded-size=4KiB"]

with_and_without_coding = pytest.mark.parametrize("pool_options", [[], CODING_OPTIONS],
                                                  ids=["replicated", "coded"])


@pytest.fixture
def start_pool(start_cluster, reckon):
    """Returns a function that starts a cluster with a pool of one pg, and a client."""
    def start_pool(node_count, *pool_options):
        cluster = start_cluster(f"--racks={node_count}", "--set=node.decoded_cache_size=0B",
                                "--set=node.purge_interval=1s", NO_STALL_MARKS,
                                node_count=node_count)
        cluster.run_cli("pool", "delete", "default")
        cluster.run_cli("pool", "create", "default", "--pgs=1", *pool_options)
        return cluster, cluster.enter_context(reckon.Client(cluster.config_path))

    return start_pool


def split_pool(cluster, pg_count):
    cluster.run_cli("pool", "set", "default", "--pgs", pg_count)
    wait_for_pg_count(cluster, pg_count)


def put_objects(client, objects):
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda item: client.put("default", *item, timeout=60), objects.items()))
    return objects


def put_random_objects(client, count, size=8000):
    return put_objects(client, {f"key{index:05}": os.urandom(size) for index in range(count)})


def delete_objects(client, objects, keys):
    for key in list(keys):
        client.delete("default", key, timeout=60)
        del objects[key]


def wait_until_coded(cluster, objects):
    def has_only_live_shards():
        # A survey makes the primaries list the garbage that predates their activations.
        cluster.run_cli("node", "ok-to-stop", *(node.id for node in cluster.nodes),
                        expected_exit_code=None)
        return sum_metric(cluster, "reckon_store_shards") == SLOT_COUNT * len(objects)

    coded_bytes = sum(map(len, objects.values()))
    wait_until(lambda: get_pool(cluster)["coded_bytes"] == coded_bytes, "the encoding")
    wait_until(has_only_live_shards, f"exactly {SLOT_COUNT * len(objects)} shards")


def replace_disks(cluster, nodes):
    cluster.kill_daemons(nodes)
    cluster.wipe_directories(nodes)
    cluster.start_daemons(nodes)


def locate_pg(cluster, key):
    return cluster.query_json("locate", f"default/{key}")["pg"]


@with_and_without_coding
def test_store_from_before_the_splits_revives_no_purged_key(start_pool, pool_options):
    cluster, client = start_pool(8, *pool_options)
    objects = put_random_objects(client, 100)
    if pool_options:
        wait_until_coded(cluster, objects)
    old_nodes = cluster.locate_replicas("key")[:2]
    save_directories(cluster, old_nodes)
    delete_objects(client, objects, list(objects)[::3])
    split_pool(cluster, 8)
    delete_objects(client, objects, list(objects)[::2])
    wait_until(lambda: sum_metric(cluster, "store_tombstone_purged") >= 3 * (100 - len(objects)),
               "the purge")

    cluster.kill_daemons(cluster.nodes)
    restore_directories(cluster, old_nodes)
    cluster.start_daemons(cluster.nodes)
    check_objects(client, objects)
    cluster.wait_until_healthy()
    wait_for_copy_count(cluster, 3 * len(objects))
    if pool_options:
        wait_until_coded(cluster, objects)
    replace_disks(cluster, [node for node in cluster.nodes if node not in old_nodes][:2])
    check_objects(client, objects)


def test_siblings_with_equal_versions_and_contents_erase_only_their_own_shards(start_pool):
    cluster, client = start_pool(7, *CODING_OPTIONS)
    split_pool(cluster, 2)
    keys = {locate_pg(cluster, key): key for key in (f"key{index}" for index in range(12))}
    content = os.urandom(8000)
    objects = put_objects(client, dict.fromkeys(keys.values(), content))
    assert len({client.stat("default", key).version for key in objects}) == 1 < len(objects)
    wait_until_coded(cluster, objects)
    split_pool(cluster, 4)
    delete_objects(client, objects, list(objects)[:1])
    wait_until_coded(cluster, objects)
    check_objects(client, objects)


def test_garbage_from_before_a_split_is_collected_and_open_uploads_are_not(start_pool):
    cluster, client = start_pool(8, *CODING_OPTIONS)
    s3 = Gateway(cluster).create_client()
    keys = [f"key{index}" for index in range(6)]
    old_objects = put_objects(client, {key: os.urandom(2 * MIB) for key in keys})
    uploads = {}
    for key in keys:
        upload = {"Bucket": "default", "Key": key}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        for content in (os.urandom(MIB + 1), old_objects[key][::-1]):
            etag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
        uploads[key] = upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}
    readers = {key: client.open_reader("default", key, timeout=60) for key in keys}
    objects = put_objects(client, {key: os.urandom(2 * MIB) for key in keys})
    split_pool(cluster, 16)
    for key, reader in readers.items():
        with reader:
            assert reader.read() == old_objects[key]

    def wait_for_stored_size(size):
        wait_until(lambda: (pool := get_pool(cluster))["size_bytes"] is not None
                   and pool["size_bytes"] + pool["upload_bytes"] == size, f"{size} bytes")

    wait_for_stored_size(len(keys) * 4 * MIB)
    check_objects(client, objects)
    assert len(s3.list_multipart_uploads(Bucket="default")["Uploads"]) == len(keys)
    for upload in uploads.values():
        s3.complete_multipart_upload(**upload)
    check_objects(client, {key: content[::-1] for key, content in old_objects.items()})


def test_lifetimes_from_before_a_split_end_and_others_do_not(start_pool):
    cluster, client = start_pool(4)
    objects = put_small_objects(client, 40)
    for key in objects:
        client.put("default", key, objects[key], expires_in=3600)
        client.put("default", f"{key}-expiring", b"", expires_in=1)
    split_pool(cluster, 16)
    wait_until(lambda: list(client.list("default", timeout=60)) == sorted(objects), "the expiry")
    check_objects(client, objects)


def test_records_that_were_corrupt_before_a_split_are_repaired(start_pool):
    cluster, client = start_pool(6)
    objects = put_small_objects(client, 40)
    members = cluster.locate_replicas("key")
    cluster.run_launcher("restart", "--node", *(node.id for node in members))
    cluster.wait_until_healthy()
    for index, content in enumerate(objects.values()):
        corrupt_content(cluster, members[:index % 3] + members[index % 3 + 1:], content)
    split_pool(cluster, 16)
    check_objects(client, objects)
    cluster.run_cli("scrub", "start")
    wait_until(lambda: (status := cluster.query_json("scrub", "status"))
               and not status["damaged_objects"]
               and all(node["state"] == "idle" for node in status["nodes"]), "the repair")
    cluster.wait_until_healthy()
    wait_for_copy_count(cluster, 3 * len(objects))
    replace_disks(cluster, members[:2])
    check_objects(client, objects)


@with_and_without_coding
def test_reset_of_a_child_keeps_the_other_children(start_pool, pool_options):
    cluster, client = start_pool(12, *pool_options)
    objects = put_random_objects(client, 40)
    if pool_options:
        wait_until_coded(cluster, objects)
    split_pool(cluster, 4)
    cluster.wait_until_healthy()
    wait_for_copy_count(cluster, 3 * len(objects))
    pgs = {key: locate_pg(cluster, key) for key in objects}
    lost_pg, members = pgs["key00000"], cluster.locate_replicas("key00000")
    old_version = client.stat("default", "key00000").version
    cluster.kill_daemons(members)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 9, "the members to be down")
    cluster.run_cli("node", "lost", *(node.id for node in members), "--accept-data-loss")
    cluster.run_cli("pg", "reset", "default.0", "--accept-data-loss",
                    expected_exit_code=ExitCode.NOT_FOUND)
    cluster.run_cli("pg", "reset", lost_pg, "--accept-data-loss")
    objects = {key: content for key, content in objects.items() if pgs[key] != lost_pg}
    check_objects(client, objects)

    replace_disks(cluster, members)
    split_pool(cluster, 16)
    objects["key00000"] = os.urandom(8000)
    assert client.put("default", "key00000", objects["key00000"], timeout=60) > old_version
    cluster.wait_until_healthy()
    if pool_options:
        wait_until_coded(cluster, objects)
    wait_for_copy_count(cluster, 3 * len(objects))
    check_objects(client, objects)


@with_and_without_coding
def test_logs_from_both_sides_of_a_split_are_extracted(start_pool, tmp_path, pool_options):
    cluster, client = start_pool(7, *pool_options)
    objects = put_random_objects(client, 40)
    if pool_options:
        wait_until_coded(cluster, objects)
    old_node = cluster.locate_replicas("key")[0]
    save_directories(cluster, [old_node])
    split_pool(cluster, 8)
    objects |= put_objects(client, {key: os.urandom(8000) for key in list(objects)[::2]})
    if pool_options:
        wait_until_coded(cluster, objects)
    cluster.wait_until_healthy()
    wait_for_copy_count(cluster, 3 * len(objects))
    save_directories(cluster, [node for node in cluster.nodes if node != old_node])
    cluster.run_cli("pool", "create", "recovered", "--pgs=1")
    cluster.run_cli("node", "extract", *cluster.directory.glob("*.saved"), "--pool=default",
                    "--into=recovered", "--timeout=60s")
    check_objects(client, objects, "recovered")


@with_and_without_coding
def test_nodes_that_drain_during_splits_can_be_removed(start_pool, pool_options):
    cluster, client = start_pool(10, *pool_options)
    objects = put_random_objects(client, 200)
    if pool_options:
        wait_until_coded(cluster, objects)
    members = cluster.locate_replicas("key")
    cluster.run_cli("pool", "set", "default", "--pgs=64")
    cluster.run_cli("node", "drain", *(node.id for node in members), "--timeout=60s")
    cluster.run_cli("node", "remove", *(node.id for node in members))
    other_nodes = [node for node in cluster.nodes if node not in members]
    cluster.kill_daemons(members + other_nodes[:2])
    cluster.wipe_directories(other_nodes[:2])
    cluster.start_daemons(other_nodes[:2])
    check_objects(client, objects)


@with_and_without_coding
def test_count_that_is_reported_during_splits_survives_its_losses(start_pool, pool_options):
    cluster, client = start_pool(8, "--replicas=2", *pool_options)
    objects = put_random_objects(client, 600)
    for count, pg_count in ((3, 64), (2, 256)):
        cluster.run_cli("pool", "set", "default", "--replicas", count, "--pgs", pg_count)
        wait_until(lambda: cluster.query_json("map", "show")["pools"][0]["replica_count"] == count,
                   f"replica count {count}")
        cluster.kill_daemons(cluster.nodes)
        cluster.wipe_directories(cluster.nodes[count:2 * count - 1])
        cluster.start_daemons(cluster.nodes)
        check_objects(client, objects)
        wait_for_pg_count(cluster, pg_count)
        cluster.wait_until_healthy()
        wait_for_copy_count(cluster, count * len(objects))


@pytest.mark.parametrize("node_count, change", [(6, "--pgs=8"), (3, "--replicas=2")])
def test_former_member_keeps_its_copy_while_a_member_is_full(start_pool, node_count, change):
    cluster, client = start_pool(node_count)
    objects = put_random_objects(client, 24, MIB)
    members = cluster.locate_replicas("key")
    full_nodes = [node for node in cluster.nodes if node not in members] or members[1:2]
    cluster.kill_daemons(full_nodes)
    cluster.wipe_directories(full_nodes)
    cluster.run_launcher("restart", "--node", *(node.id for node in full_nodes),
                         "--set=store.capacity=4MiB")
    cluster.wait_until_joined(full_nodes)
    cluster.run_cli("pool", "set", "default", change)
    wait_until(lambda: cluster.locate_replicas("key") != members
               or get_pool(cluster)["pg_count"] > 1, "the first step")
    # Nodes delete their released pgs every second.
    time.sleep(3)

    assert cluster.read_metric(members[2], "reckon_store_objects") == len(objects)
    cluster.kill_daemons(members[:1])
    cluster.wipe_directories(members[:1])
    cluster.start_daemons(members[:1] + full_nodes)
    check_objects(client, objects)


def test_monitor_recovery_from_before_the_changes_deletes_no_copy(start_pool):
    cluster, client = start_pool(8, "--replicas=2")
    objects = put_random_objects(client, 100)
    save_directories(cluster, cluster.monitors[:1])
    cluster.run_cli("pool", "set", "default", "--replicas=3", "--pgs=16", *CODING_OPTIONS)
    wait_until(lambda: get_pool(cluster)["replica_count"] == 3, "replica count 3")
    wait_for_pg_count(cluster, 16)
    wait_until_coded(cluster, objects)

    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.monitors[1:] + cluster.nodes[:2])
    restore_directories(cluster, cluster.monitors[:1])
    cluster.start_daemons(cluster.nodes[2:])
    summary = json.loads(run_recover(cluster, "--json", "--admin-config", cluster.config_path,
                                     "--lost", 0, 1).stdout)
    assert (summary["pg_count"], summary["incomplete_pgs"]) == (16, [])
    cluster.start_daemons(cluster.daemons)
    cluster.wait_until_healthy()
    pool = get_pool(cluster)
    assert (pool["replica_count"], pool["erasure_code"]) == (3, "4+3")
    assert cluster.query_json("map", "show")["settings"]["min_client_level"] == 5
    check_objects(client, objects)
