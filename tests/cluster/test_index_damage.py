"""A node whose RocksDB index is damaged ends up running and repaired, or gives its data back."""

import asyncio
import os

import pytest

from harness.index_files import find_largest_table_file
from harness.processes import RECKON, run_command, wait_until

CHECKPOINT_INTERVAL = "--set=store.checkpoint_interval=1MiB"


def put_random_objects(reckon, cluster):
    objects = {os.urandom(200).hex(): os.urandom(500) for _ in range(1500)}

    async def put_all():
        async with reckon.AsyncClient(cluster.config_path) as client:
            await asyncio.gather(*(client.put("default", *item, timeout=60)
                                   for item in objects.items()))

    asyncio.run(put_all())
    return objects


def put_objects(reckon, cluster):
    """Returns the objects once node 0 has a checkpoint."""
    objects = put_random_objects(reckon, cluster)
    wait_until(lambda: cluster.read_metric(cluster.nodes[0], "store_checkpoints"), "a checkpoint")
    return objects


def check_objects(reckon, cluster, objects):
    with reckon.Client(cluster.config_path) as client:
        assert len(list(client.list("default"))) == len(objects)
        for key, content in objects.items():
            assert client.get("default", key, timeout=60) == content


def check_objects_of_first_node(reckon, cluster, objects):
    cluster.wait_until_healthy()
    cluster.kill_daemons(cluster.nodes[1:])
    cluster.wipe_directories(cluster.nodes[1:])
    cluster.start_daemons(cluster.nodes[1:])
    cluster.wait_until_healthy()
    check_objects(reckon, cluster, objects)


def destroy_index_and_restart(cluster, node):
    cluster.kill_daemons([node])
    for path in cluster.get_data_directory(node).glob("index/*.sst"):
        path.write_bytes(bytes(path.stat().st_size))
    cluster.start_daemons([node])


def corrupt_object_row(directory, keys):
    with find_largest_table_file(directory).open("r+b") as file:
        # A key occurs first in its object row, and then in its sequence row.
        contents = file.read()
        key = next(key.encode() for key in keys if contents.count(key.encode()) == 2)
        file.seek(contents.find(key))
        file.write(b"damage")


def test_running_node_rebuilds_an_index_with_a_corrupt_block(start_cluster, reckon):
    # Only the start and the end of a scrub write a checkpoint here. The index thus stays below the
    # six files that start a merge, which could replace the damaged block from the block cache.
    cluster = start_cluster(node_count=3)
    objects = put_random_objects(reckon, cluster)
    node = cluster.nodes[0]
    pid = cluster.get_pid(node)
    cluster.run_cli("scrub", "start")
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints") == 2, "the first scrub")
    corrupt_object_row(cluster.get_data_directory(node), objects)
    cluster.run_cli("scrub", "start")

    wait_until(lambda: "rebuilt the index" in cluster.get_log_path(node).read_text(), "a rebuild")
    wait_until(lambda: cluster.get_log_path(node).read_text().count("registered node") == 2,
               "the second registration")
    check_objects_of_first_node(reckon, cluster, objects)
    assert cluster.get_pid(node) == pid
    assert cluster.read_metric(node, "store_index_row_restored") > 0
    assert cluster.read_metric(node, "store_copied_bytes") == 0


def test_node_replaces_a_store_whose_index_is_beyond_repair(start_cluster, reckon):
    cluster = start_cluster(CHECKPOINT_INTERVAL, node_count=3)
    objects = put_objects(reckon, cluster)
    node = cluster.nodes[0]
    destroy_index_and_restart(cluster, node)
    assert cluster.read_metric(node, "store_quarantined") == 1
    wait_until(lambda: not (cluster.get_data_directory(node) / "quarantine").exists(),
               "the removal of the old files")
    check_objects_of_first_node(reckon, cluster, objects)


def quarantine_stores(cluster):
    """Each node gets a new store, while its old one lacks the files of its index."""
    cluster.kill_daemons(cluster.nodes)
    for node in cluster.nodes:
        for path in cluster.get_data_directory(node).glob("index/*.sst"):
            path.rename(path.with_suffix(".hidden"))
    cluster.start_daemons(cluster.nodes)
    cluster.wait_for_status(lambda status: status["pgs"]["blocked"] == status["pgs"]["total"] and
                            status["nodes"]["up"] == len(cluster.nodes), "blocked pgs")
    return [next(cluster.get_data_directory(node).glob("quarantine/*")) for node in cluster.nodes]


@pytest.mark.parametrize("node_count", [1, 3])
def test_one_restored_store_recovers_the_cluster(start_cluster, reckon, node_count):
    cluster = start_cluster(CHECKPOINT_INTERVAL, monitor_count=1, node_count=node_count)
    objects = put_objects(reckon, cluster)
    for node in cluster.nodes:
        wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    old_store = quarantine_stores(cluster)[0]
    node = cluster.nodes[0]
    restore = [RECKON, "node", "restore", "--dir", cluster.get_data_directory(node)]
    assert b"locked" in run_command(*restore, expected_exit_code=None).stderr

    cluster.kill_daemons([node])
    assert b"does not open" in run_command(*restore, expected_exit_code=None).stderr
    for path in old_store.glob("index/*.hidden"):
        path.rename(path.with_suffix(".sst"))
    run_command(*restore)
    cluster.start_daemons([node])
    cluster.wait_until_healthy()
    check_objects(reckon, cluster, objects)
    wait_until(lambda: not any(cluster.get_data_directory(each).joinpath("quarantine").exists()
                               for each in cluster.nodes), "the removal of the old files")


def test_objects_are_extracted_from_stores_without_an_index(start_cluster, reckon):
    cluster = start_cluster(CHECKPOINT_INTERVAL, monitor_count=1, node_count=3)
    objects = {"large": os.urandom(2_500_000), "empty": b"", "replaced": os.urandom(100)}
    with reckon.Client(cluster.config_path) as client:
        for key in ["replaced", "deleted"]:
            client.put("default", key, b"old")
        client.delete("default", "deleted")
        for key, content in objects.items():
            client.put("default", key, content, metadata={"name": key})
    objects |= put_objects(reckon, cluster)
    for node in cluster.nodes:
        wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    old_stores = quarantine_stores(cluster)
    for path in old_stores[0].glob("segment-*"):
        path.write_bytes(path.read_bytes().replace(objects["replaced"], bytes(100)))

    cluster.run_cli("pool", "create", "recovered")
    extract = ["node", "extract", "--pool=default", "--into=recovered", "--timeout=60s"]
    assert b'"replaced"' in cluster.run_cli(*extract, old_stores[0],
                                            expected_exit_code=None).stderr
    assert b"copied 1 objects" in cluster.run_cli(*extract, *old_stores).stdout
    with reckon.Client(cluster.config_path) as client:
        assert len(list(client.list("recovered"))) == len(objects)
        for key, content in objects.items():
            assert client.get("recovered", key) == content
        assert client.stat("recovered", "large").metadata == {"name": "large"}
