"""Faults during encoding, repair and moves lose no erasure-coded data (P1, P4, P8).

RECKON_FAULT_SEEDS and RECKON_FAULT_ROUNDS lengthen the random test, as in test_random_faults.py.
"""

import os
import shutil
import time

import pytest

from harness.cluster import NO_STALL_MARKS
from harness.coded_cluster import CodedCluster, CodedFaultInjector
from harness.load import Load
from harness.processes import wait_until

SEED_COUNT = int(os.environ.get("RECKON_FAULT_SEEDS", 2))
ROUND_COUNT = int(os.environ.get("RECKON_FAULT_ROUNDS", 2))
SLOT_COUNT = 7


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_faults_lose_and_leak_no_shard(start_routed_cluster, seed):
    cluster = start_routed_cluster(cluster_type=CodedCluster, node_count=9)
    unchanged_objects = {f"clip-{size}": os.urandom(size) for size in (4096, 700_001, 3_200_000)}
    for key, content in unchanged_objects.items():
        cluster.put_object(key, content)
    load = Load(cluster, "--timeout=2s", "--connection-pools=4", "--size=20000", rate=200)
    injector = CodedFaultInjector(cluster, seed)
    for _ in range(ROUND_COUNT):
        injector.start_slot_moves()
        injector.run_round(fault_count=6)
        load.wait_for_writes(50)
    load.stop_and_check()

    objects = cluster.read_pool()
    # A primary whose collection failed during a fault would repeat it only after ten minutes.
    cluster.kill_daemons(cluster.nodes)
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_healthy()
    cluster.wait_until_coded(size for size, _ in objects.values())
    # These are m holders of many pgs, and at most one member of each.
    cluster.kill_daemons(cluster.list_rack_nodes("rack0"))
    assert cluster.read_pool() == objects
    for key, content in unchanged_objects.items():
        assert cluster.get_object(key) == content


def create_coded_pool(cluster, pg_count):
    cluster.run_cli("pool", "delete", "default")
    cluster.run_cli("pool", "create", "default", f"--pgs={pg_count}", "--erasure-code=4+3",
                    "--encode-after=0")


def count_shards(cluster, nodes):
    return sum(cluster.read_metric(node, "reckon_store_shards") for node in nodes)


def wait_for_all_shards(cluster, objects):
    shard_count = SLOT_COUNT * len(objects)
    coded_bytes = sum(map(len, objects.values()))
    # In the other order, the shards of overwritten objects could count for those of new ones.
    wait_until(lambda: cluster.query_json("pool", "list")[0]["coded_bytes"] == coded_bytes
               and count_shards(cluster, cluster.nodes) == shard_count,
               f"exactly {shard_count} shards")


def put_coded_objects(cluster, object_count):
    objects = {f"clip-{index}": os.urandom(300_000) for index in range(object_count)}
    for key, content in objects.items():
        cluster.put_object(key, content)
    wait_for_all_shards(cluster, objects)
    return objects


def save_directories(cluster, daemons):
    cluster.kill_daemons(daemons)
    for directory in map(cluster.get_data_directory, daemons):
        shutil.copytree(directory, directory.with_suffix(".saved"))
    cluster.start_daemons(daemons)
    cluster.wait_until_healthy()


def restore_directories(cluster, daemons):
    cluster.wipe_directories(daemons)
    for directory in map(cluster.get_data_directory, daemons):
        directory.with_suffix(".saved").rename(directory)


def list_holders(cluster):
    return [node for node in cluster.nodes if count_shards(cluster, [node])]


def test_lost_holders_return_with_the_last_shards(start_cluster):
    cluster = start_cluster("--racks=12", "--set=node.decoded_cache_size=0B", node_count=12)
    create_coded_pool(cluster, pg_count=1)
    objects = put_coded_objects(cluster, 4)
    members = cluster.locate_replicas("clip-0")
    lost_nodes = [node for node in list_holders(cluster) if node not in members][:4]
    other_nodes = [node for node in cluster.nodes if node not in lost_nodes]
    lost_ids = [node.id for node in lost_nodes]
    cluster.kill_daemons(lost_nodes)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 8, "four nodes to be down")
    cluster.run_cli("node", "lost", *lost_ids, "--accept-data-loss")
    wait_until(lambda: sum(cluster.read_metric(node, "reckon_store_corrupt_shards")
                           for node in other_nodes) == 4 * len(objects), "the placeholders")
    cluster.wait_for_status(lambda status: status["health"] != "ok", "a report of the loss")

    # Drained nodes get no slot, so only the old table entries protect their shards.
    cluster.run_cli("node", "drain", *lost_ids, "--no-wait")
    cluster.start_daemons(lost_nodes)
    cluster.wait_until_joined(lost_nodes)
    wait_until(lambda: count_shards(cluster, lost_nodes) == 0, "the release of the former holders")
    assert {key: cluster.get_object(key) for key in objects} == objects
    assert cluster.wait_until_healthy()["pgs"]["min_spare_shard_count"] == 3


def test_remounted_disks_end_the_report_of_a_loss(start_cluster):
    cluster = start_cluster("--racks=7", "--set=node.decoded_cache_size=0B", node_count=7)
    create_coded_pool(cluster, pg_count=1)
    objects = put_coded_objects(cluster, 4)
    members = cluster.locate_replicas("clip-0")
    nodes = [node for node in cluster.nodes if node not in members]
    save_directories(cluster, nodes)
    cluster.kill_daemons(nodes)
    cluster.wipe_directories(nodes)
    cluster.start_daemons(nodes)
    wait_until(lambda: all(key.encode() in cluster.run_cli("scrub", "status").stdout
                           for key in objects), "the report of every object")

    cluster.kill_daemons(nodes)
    restore_directories(cluster, nodes)
    cluster.start_daemons(nodes)
    cluster.wait_until_healthy()
    assert {key: cluster.get_object(key) for key in objects} == objects


def test_node_lost_counts_no_garbage_of_old_disks(start_cluster):
    cluster = start_cluster("--racks=7", NO_STALL_MARKS, node_count=7)
    create_coded_pool(cluster, pg_count=1)
    put_coded_objects(cluster, 4)
    members = cluster.locate_replicas("clip-0")
    old_nodes = [node for node in cluster.nodes if node not in members][:3]
    save_directories(cluster, old_nodes)
    put_coded_objects(cluster, 4)

    # The pg has no primary, and the absent member has one of its last k shards.
    cluster.kill_daemons(cluster.nodes)
    restore_directories(cluster, old_nodes)
    running_nodes = [node for node in cluster.nodes if node != members[0]]
    cluster.start_daemons(running_nodes)
    cluster.wait_until_joined(running_nodes)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 6, "six nodes to be up")
    result = cluster.run_cli("node", "lost", members[0].id, expected_exit_code=None)
    assert b"--accept-data-loss" in result.stderr


def restore_outdated_slot_table(cluster):
    """Returns the objects, and the four nodes whose shard sets the monitors then do not list."""
    create_coded_pool(cluster, pg_count=1)
    objects = put_coded_objects(cluster, 4)
    members = cluster.locate_replicas("clip-0")
    old_holders = list_holders(cluster)
    save_directories(cluster, cluster.monitors[:1])
    cluster.run_cli("node", "drain", *[node.id for node in old_holders if node not in members][:4])
    wait_for_all_shards(cluster, objects)
    new_holders = [node for node in list_holders(cluster) if node not in old_holders]

    cluster.kill_daemons(cluster.daemons)
    restore_directories(cluster, cluster.monitors[:1])
    cluster.wipe_directories(cluster.monitors[1:])
    cluster.start_daemons(cluster.monitors)
    for monitor in cluster.monitors[1:]:
        cluster.run_cli("monitor", "lost", monitor.id, "--accept-data-loss", "--timeout=60s",
                        config_path=cluster.directory / "monitor.toml")
    cluster.wait_until_joined(cluster.monitors)
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_joined(cluster.nodes)
    return objects, new_holders


def test_outdated_slot_table_is_repaired_from_the_unlisted_holders(start_cluster):
    cluster = start_cluster("--racks=12", "--set=node.decoded_cache_size=0B", node_count=12)
    objects, new_holders = restore_outdated_slot_table(cluster)
    wait_until(lambda: count_shards(cluster, new_holders) == 0, "the release of the unlisted sets")
    assert {key: cluster.get_object(key) for key in objects} == objects
    assert cluster.wait_until_healthy()["pgs"]["min_spare_shard_count"] == 3
    wait_for_all_shards(cluster, objects)


def test_outdated_slot_table_deletes_no_shard(start_cluster):
    cluster = start_cluster("--racks=12", node_count=12)
    objects, _ = restore_outdated_slot_table(cluster)
    # A node reads its tables in its first second, and asks again after 1, 2 and 4 s.
    time.sleep(10)

    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.monitors[1:])
    cluster.start_daemons(cluster.nodes)
    cluster.run_cli("monitor", "recover", "--id=0", "--admin-config", cluster.config_path,
                    "--dir", cluster.get_data_directory(cluster.monitors[0]),
                    config_path=cluster.directory / "monitor.toml")
    cluster.start_daemons(cluster.monitors)
    for key, content in objects.items():
        assert cluster.get_object(key) == content
    wait_for_all_shards(cluster, objects)


def test_reset_reopens_a_coded_pg_and_erases_only_its_shards(start_cluster):
    cluster = start_cluster("--racks=11", "--set=node.decoded_cache_size=0B", node_count=11)
    create_coded_pool(cluster, pg_count=2)
    objects = put_coded_objects(cluster, 12)
    pgs = {key: cluster.query_json("locate", f"default/{key}")["pg"] for key in objects}
    lost_pg = pgs["clip-0"]
    members = cluster.locate_replicas("clip-0")
    other_nodes = [node for node in cluster.nodes if node not in members]
    cluster.kill_daemons(members)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 8, "three nodes to be down")
    cluster.run_cli("node", "lost", *(node.id for node in members), "--accept-data-loss")
    cluster.run_cli("pg", "reset", lost_pg, "--accept-data-loss")

    objects = {key: content for key, content in objects.items() if pgs[key] != lost_pg}
    assert objects
    objects["clip-0"] = os.urandom(300_000)
    cluster.put_object("clip-0", objects["clip-0"])
    listing = cluster.query_json("list", "default")["objects"]
    assert [entry["key"] for entry in listing] == sorted(objects)

    def has_only_live_shards():
        # A survey makes the primaries list their slots before the periodic check.
        cluster.run_cli("node", "ok-to-stop", *(node.id for node in other_nodes),
                        expected_exit_code=None)
        return count_shards(cluster, other_nodes) == SLOT_COUNT * len(objects)

    wait_until(has_only_live_shards, "the erasure of the old shards")
    cluster.wait_for_status(lambda status: status["pgs"]["min_spare_shard_count"] == 3,
                            "every slot to be verified")
    assert {key: cluster.get_object(key) for key in objects} == objects


def test_pool_list_has_sizes_while_pgs_peer_without_a_node(start_cluster):
    cluster = start_cluster("--racks=8", node_count=8)
    create_coded_pool(cluster, pg_count=512)
    coded_bytes = sum(map(len, put_coded_objects(cluster, 30).values()))
    cluster.kill_daemons(cluster.nodes[:1])
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 7, "a node to be down")
    for _ in range(20):
        [pool] = cluster.query_json("pool", "list")
        assert (pool["size_bytes"], pool["coded_bytes"]) == (coded_bytes, coded_bytes)
