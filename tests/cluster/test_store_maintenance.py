"""Repair and compaction with real files and the RocksDB index, which the simulator does not run."""

import mmap
import os
import time

import pytest

from harness.processes import RECKON, ExitCode, start_process, wait_until

MIB = 1 << 20


def put_objects(cluster, sizes):
    contents = {f"key-{index}": os.urandom(size) for index, size in enumerate(sizes)}
    for key, content in contents.items():
        cluster.put_object(key, content)
    return contents


def check_objects(cluster, contents):
    assert [key for key, content in contents.items() if cluster.get_object(key) != content] == []


def list_segments(cluster, node):
    return list(cluster.get_data_directory(node).glob("segment-*"))


def read_segment_sizes(cluster, node):
    """Returns no sizes if the running node removes a segment meanwhile."""
    try:
        return {path: path.stat().st_size for path in list_segments(cluster, node)}
    except FileNotFoundError:
        return {}


def corrupt_content(cluster, nodes, content):
    """Changes one byte near the end of `content` on each of `nodes`."""
    for node in nodes:
        changed_count = 0
        for path in list_segments(cluster, node):
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as segment:
                if (offset := segment.find(content[-16:])) >= 0:
                    segment[offset] ^= 0xFF
                    changed_count += 1
        assert changed_count > 0


def replace_disks(cluster, nodes):
    cluster.kill_daemons(nodes)
    cluster.wipe_directories(nodes)
    cluster.start_daemons(nodes)


def test_scrub_repairs_objects_that_no_client_reads(start_cluster):
    cluster = start_cluster("--set", "store.scrub_interval=1s", node_count=3)
    contents = put_objects(cluster, [100, 40_000, MIB, 3 * MIB])
    for content in contents.values():
        corrupt_content(cluster, cluster.nodes[:1], content)
    wait_until(lambda: cluster.read_metric(cluster.nodes[0], "pg_object_repaired") >= len(contents),
               "the repairs")
    replace_disks(cluster, cluster.nodes[1:])
    cluster.wait_until_healthy()
    check_objects(cluster, contents)


def test_get_of_a_large_object_never_returns_a_corrupt_copy(start_cluster):
    cluster = start_cluster(node_count=3)
    contents = put_objects(cluster, [600_000] * 4)
    corrupt_content(cluster, cluster.nodes, contents.pop("key-3"))
    # Each node has the only intact copy of one object.
    for node, content in zip(cluster.nodes, contents.values()):
        corrupt_content(cluster, [other for other in cluster.nodes if other != node], content)

    check_objects(cluster, contents)
    failure = cluster.run_cli("get", "default/key-3", "-", "--timeout=60s",
                              expected_exit_code=ExitCode.ERROR)
    assert b"corrupt" in failure.stderr and not failure.stdout


@pytest.mark.parametrize("part", ["header", "data"])
def test_object_that_is_corrupt_everywhere_is_reported_and_loses_no_other(start_cluster, part):
    cluster = start_cluster(node_count=3)
    contents = put_objects(cluster, [1000] * 20)
    cluster.kill_daemons(cluster.nodes)
    content = contents.pop("key-5")
    corrupt_content(cluster, cluster.nodes, b"key-5" if part == "header" else content)
    cluster.start_daemons(cluster.nodes)

    check_objects(cluster, contents)
    failure = cluster.run_cli("get", "default/key-5", "-", "--timeout=60s",
                              expected_exit_code=ExitCode.ERROR)
    assert b"corrupt" in failure.stderr
    cluster.wait_for_status(lambda status: "corrupt objects" in str(status["warnings"]),
                            "a warning about corrupt objects")
    cluster.run_cli("delete", "default/key-5", "--timeout=60s")
    cluster.wait_until_healthy()


def test_commands_name_the_objects_that_are_corrupt_everywhere(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    contents = put_objects(cluster, [1000, 3 * MIB, 1000, 1000])
    lost_keys = ["key-0", "key-1"]
    for key in lost_keys:
        corrupt_content(cluster, cluster.locate_replicas(key), contents[key])
    corrupt_content(cluster, cluster.locate_replicas("key-2")[:1], contents["key-2"])
    assert cluster.query_json("scrub", "status")["damaged_objects"] == []

    def has_scrub_finished():
        scrub = cluster.query_json("scrub", "status")
        damage = sorted((row["pool"], row["key"], row["state"]) for row in scrub["damaged_objects"])
        return (all(node["state"] == "idle" for node in scrub["nodes"])
                and damage == [("default", key, "irreparable") for key in lost_keys])

    assert cluster.query_json("scrub", "start") == {"nodes": [0, 1, 2, 3]}
    wait_until(has_scrub_finished, "the scrub")
    assert b"key-1" in cluster.run_cli("scrub", "status").stdout
    status = cluster.wait_for_status(
        lambda status: all(f'"default/{key}"' in str(status["warnings"]) for key in lost_keys),
        "a warning that names the objects")
    assert status["pgs"]["min_copy_count"] == 0

    log_path = tmp_path / "drain.log"
    with log_path.open("w") as log, start_process(
        RECKON, "node", "drain", cluster.locate_replicas("key-0")[0].id,
        "--config", cluster.config_path, stderr=log,
    ) as drain:
        wait_until(lambda: '"default/key-0"' in log_path.read_text(), "the drain's warning")
        for key in lost_keys:
            cluster.run_cli("delete", f"default/{key}", "--timeout=60s")
        wait_until(lambda: drain.poll() == 0, "the drain")


def test_pool_list_counts_each_object_once(cluster):
    def get_usage():
        [pool] = cluster.query_json("pool", "list")
        return pool["object_count"], pool["size_bytes"]

    assert get_usage() == (0, 0)
    put_objects(cluster, [10, 3 * MIB, 1000])
    cluster.put_object("key-0", b"x")
    cluster.run_cli("delete", "default/key-2")
    assert get_usage() == (2, 3 * MIB + 1)
    cluster.kill_daemons(cluster.nodes)
    assert get_usage() == (None, None)


def test_disk_use_follows_the_live_data_after_ten_overwrites(start_cluster):
    cluster = start_cluster(node_count=3)
    sizes = [300_000, MIB, 9 * MIB] * 4
    for _ in range(11):
        contents = put_objects(cluster, sizes)

    # The bound holds at every moment only from 80 MiB on. Here, the copies of a compaction that is
    # still running can exceed it again.
    def has_compaction_ended():
        segment_sizes = read_segment_sizes(cluster, cluster.nodes[0])
        time.sleep(2)
        return (all(cluster.read_metric(node, "reckon_store_used_bytes") <= 1.5 * sum(sizes)
                    for node in cluster.nodes) and segment_sizes and
                read_segment_sizes(cluster, cluster.nodes[0]) == segment_sizes)

    wait_until(has_compaction_ended, "compaction on every node")
    cluster.kill_daemons(cluster.nodes)
    segment_bytes = sum(path.stat().st_size for path in list_segments(cluster, cluster.nodes[0]))
    assert segment_bytes <= 1.5 * sum(sizes)
    cluster.start_daemons(cluster.nodes)
    check_objects(cluster, contents)


def test_scrub_restore_fails_without_a_disputed_object(cluster):
    cluster.put_object("key", b"value")
    for arguments in (["default/key"], ["default/", "--prefix"], ["absent/key"]):
        cluster.run_cli("scrub", "restore", *arguments, expected_exit_code=ExitCode.NOT_FOUND)
    assert cluster.get_object("key") == b"value"
