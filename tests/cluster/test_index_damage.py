"""A node whose RocksDB index is damaged ends up running and repaired, with no operator."""

import asyncio
import os
import shutil

from harness.processes import wait_until

CHECKPOINT_INTERVAL = "--set=store.checkpoint_interval=1MiB"


def put_objects(reckon, cluster):
    """Returns the objects once node 0 has a checkpoint."""
    objects = {os.urandom(200).hex(): os.urandom(500) for _ in range(1500)}

    async def put_all():
        async with reckon.AsyncClient(cluster.config_path) as client:
            await asyncio.gather(*(client.put("default", *item, timeout=60)
                                   for item in objects.items()))

    asyncio.run(put_all())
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


def test_running_node_rebuilds_an_index_with_a_corrupt_block(start_cluster, reckon):
    cluster = start_cluster(CHECKPOINT_INTERVAL, "--set=store.scrub_interval=1s", node_count=3)
    objects = put_objects(reckon, cluster)
    node = cluster.nodes[0]
    pid = cluster.get_pid(node)
    path = max(cluster.get_data_directory(node).glob("index/*.sst"), key=os.path.getsize)
    with path.open("r+b") as file:
        # A key occurs first in its object row, and then in its sequence row.
        contents = file.read()
        key = next(key.encode() for key in objects if contents.count(key.encode()) == 2)
        file.seek(contents.find(key))
        file.write(b"damage")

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


def test_files_of_the_only_copy_are_kept_and_can_be_restored(start_cluster, reckon, tmp_path):
    cluster = start_cluster(CHECKPOINT_INTERVAL, monitor_count=1, node_count=1)
    objects = put_objects(reckon, cluster)
    [node] = cluster.nodes
    directory = cluster.get_data_directory(node)
    cluster.kill_daemons([node])
    shutil.copytree(directory / "index", tmp_path / "index")
    for path in directory.glob("index/*.sst"):
        path.unlink()
    cluster.start_daemons([node])
    cluster.wait_for_status(lambda status: status["pgs"]["blocked"] and status["nodes"]["up"],
                            "blocked pgs")

    cluster.kill_daemons([node])
    [old_store] = (directory / "quarantine").iterdir()
    shutil.copytree(tmp_path / "index", old_store / "index", dirs_exist_ok=True)
    old_store.rename(tmp_path / "old-store")
    cluster.wipe_directories([node])
    (tmp_path / "old-store").rename(directory)
    cluster.start_daemons([node])
    cluster.wait_until_healthy()
    check_objects(reckon, cluster, objects)
