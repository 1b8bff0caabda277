"""Repairs on a file system of limited size, which puts or another program have filled."""

import itertools
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness.faulty_disk import SECTOR_SIZE, can_create_faulty_disk
from harness.index_files import find_largest_table_file
from harness.known_bugs import check_promise, mark_known_bug
from harness.processes import run_command, start_process, wait_until

MIB = 1 << 20


@pytest.fixture
def start_on_small_disk(start_cluster, reckon):
    """Returns a function that starts a cluster with node 0 on a loop device, and a client."""
    if not can_create_faulty_disk():
        pytest.skip("a loop device needs root")

    def start_on_small_disk(file_system, size_mib, checkpoint_interval="512MiB"):
        cluster = start_cluster(f"--set=store.checkpoint_interval={checkpoint_interval}",
                                monitor_count=1, node_count=3)
        image_path, mount_path = cluster.directory / "image", cluster.directory / "mount"
        mount_path.mkdir()
        run_command("truncate", "--size", size_mib * MIB, image_path)
        options = ["-b", SECTOR_SIZE, "-m", 0] if file_system == "ext4" else []
        run_command(f"mkfs.{file_system}", "-q", *options, image_path)
        run_command("mount", "-o", "loop", image_path, mount_path)
        cluster.callback(run_command, "umount", "--lazy", mount_path)
        cluster.kill_daemons(cluster.nodes[:1])
        directory = cluster.get_data_directory(cluster.nodes[0])
        directory.symlink_to(shutil.move(directory, mount_path))
        cluster.start_daemons(cluster.nodes[:1])
        cluster.wait_until_healthy()
        return cluster, cluster.enter_context(reckon.Client(cluster.config_path)), directory

    return start_on_small_disk


@contextmanager
def stop_node(cluster):
    """Starts node 0 again when the context exits. The launcher would need room for its pid file."""
    node = cluster.nodes[0]
    command = Path(f"/proc/{cluster.get_pid(node)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_daemons([node])
    yield
    with cluster.get_log_path(node).open("a") as log:
        cluster.enter_context(start_process(*command, stderr=log))


def fill_disk(directory, free_bytes=0):
    """Takes the reserve of the stopped node and all but `free_bytes` of the free space."""
    (directory / "reserve").unlink(missing_ok=True)
    run_command("sync", "--file-system", directory)
    (directory / "filler").mkdir()
    with (directory / "filler/large").open("wb") as file:
        size = 0
        for step_size in (MIB, SECTOR_SIZE):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), size, step_size)
                    size += step_size
        # XFS keeps blocks for new files after it has refused to extend one.
        with suppress(OSError):
            for index in range(2000):
                (directory / "filler" / str(index)).write_bytes(bytes(SECTOR_SIZE))
        if free_bytes:
            file.truncate(size - free_bytes)


def link_store_files(directory):
    """Returns a second link to each file of the log and the index, so that removals free nothing.

    The starting node would otherwise gain the space of an interrupted merge of its index, of a
    preallocated segment, and of the segments that it compacts.
    """
    link_directory = directory.resolve().with_name("links")
    link_directory.mkdir()
    for path in [*directory.glob("segment-*"), *directory.glob("index/*")]:
        (link_directory / path.name).hardlink_to(path)
    return list(link_directory.iterdir())


def overwrite_bytes(path, offset, data):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)


def find_in_log(directory, text):
    path = next(path for path in sorted(directory.glob("segment-*")) if text in path.read_bytes())
    return path, path.read_bytes().find(text)


def corrupt_index(directory):
    path = find_largest_table_file(directory)
    overwrite_bytes(path, path.stat().st_size // 5, b"corrupt")


def put_long_keys(client, key_count):
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda _: client.put("default", os.urandom(900), b"x", timeout=60),
                          range(key_count)))


def wait_for_log_text(cluster, text):
    wait_until(lambda: text in cluster.get_log_path(cluster.nodes[0]).read_text(), repr(text))


def wait_for_index_rebuild(cluster):
    def scrub_and_poll():
        cluster.run_cli("scrub", "start", "--timeout=1s", expected_exit_code=None)
        return "rebuilt index in memory" in cluster.get_log_path(cluster.nodes[0]).read_text()

    wait_until(scrub_and_poll, "the rebuild of the index")


def wait_for_puts(cluster):
    wait_until(
        lambda: cluster.run_cli("put", "default/new", "-", expected_exit_code=None).returncode == 0,
        "puts to resume",
    )


def test_index_is_rebuilt_without_room_for_the_damage_marker(start_on_small_disk):
    cluster, client, directory = start_on_small_disk("xfs", 300, checkpoint_interval="1MiB")
    put_long_keys(client, 5000)  # More than fits in the blocks that XFS frees late.
    wait_until(lambda: cluster.read_metric(cluster.nodes[0], "store_checkpoints"), "a checkpoint")
    with stop_node(cluster):
        corrupt_index(directory)
        # Whether a full XFS has a free inode varies, so this makes the creation fail in every run.
        (directory / "index-damaged").symlink_to("absent/marker")
        link_store_files(directory)
        fill_disk(directory)
    wait_for_index_rebuild(cluster)


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_damaged_log_is_replayed_without_a_free_block(start_on_small_disk, file_system):
    cluster, client, directory = start_on_small_disk(file_system, 300)
    objects = {f"key-{index}": os.urandom(8000) for index in range(20)}
    for key, data in objects.items():
        client.put("default", key, data)
    with stop_node(cluster):
        overwrite_bytes(*find_in_log(directory, objects["key-5"]), b"corrupt")
        fill_disk(directory)
        start_count = cluster.get_log_path(cluster.nodes[0]).read_text().count("started pid")
    wait_until(
        lambda: cluster.get_log_path(cluster.nodes[0]).read_text().count("started pid")
        > start_count, "the node to start")
    for key, data in objects.items():
        assert client.get("default", key, timeout=60) == data


def test_deletes_free_space_while_the_rebuilt_index_is_unsaved(start_on_small_disk):
    cluster, client, directory = start_on_small_disk("ext4", 200, checkpoint_interval="16MiB")
    put_long_keys(client, 3000)
    for index in range(80):
        client.put("default", f"large/{index}", os.urandom(MIB))
    with stop_node(cluster):
        corrupt_index(directory)
        links = link_store_files(directory)
        fill_disk(directory, free_bytes=2 * MIB)
    wait_for_index_rebuild(cluster)
    for link in links:
        if link.stat().st_nlink > 1:
            link.unlink()
    for index in range(80):
        client.delete("default", f"large/{index}", timeout=60)
    wait_for_puts(cluster)


def quarantine_log_on_full_disk(cluster, client, directory, reckon):
    """Returns the keys of the objects that fill the disk."""
    # Without a second link, the full store compacts its first segment and writes a checkpoint.
    link_path = cluster.directory / "mount/first-segment"
    cluster.kill_daemons(cluster.nodes[:1])
    link_path.hardlink_to(min(directory.glob("segment-*")))
    cluster.start_daemons(cluster.nodes[:1])
    cluster.wait_until_healthy()
    keys = []
    with suppress(reckon.NoSpaceError):
        for key in map("key-{:04}".format, itertools.count()):
            client.put("default", key, os.urandom(MIB // 2))
            keys.append(key)
            for index in range(3):  # Each of these batches takes one sector.
                client.put("default", f"{key}/{index}", b"x")
    with stop_node(cluster):
        assert not (directory / "index").exists(), "replay would skip the damage"
        link_path.unlink()
        path, offset = find_in_log(directory, f"{keys[-20]}/0".encode())
        overwrite_bytes(path, offset - offset % SECTOR_SIZE, os.urandom(2 * SECTOR_SIZE))
    wait_for_log_text(cluster, "keeping the log")
    return keys


def check_quarantine_is_removed(directory):
    time.sleep(5)
    with check_promise():
        assert not (directory / "quarantine").exists()


def test_deletes_succeed_while_the_log_is_in_the_quarantine(start_on_small_disk, reckon):
    cluster, client, directory = start_on_small_disk("ext4", 100)
    keys = quarantine_log_on_full_disk(cluster, client, directory, reckon)
    for key in keys[::2]:
        client.delete("default", key, timeout=60)
    time.sleep(2)  # Lets compaction run.
    for key in list(client.list("default", timeout=60)):
        client.delete("default", key, timeout=60)
    wait_for_puts(cluster)
    cluster.wait_for_status(lambda status: status["health"] == "ok", "full health")


@mark_known_bug("STORE-6")
def test_deletes_make_room_for_what_the_quarantined_log_lost(start_on_small_disk, reckon):
    cluster, client, directory = start_on_small_disk("ext4", 100)
    for key in quarantine_log_on_full_disk(cluster, client, directory, reckon)[::2]:
        client.delete("default", key, timeout=60)
    check_quarantine_is_removed(directory)


def quarantine_large_store(cluster, client, directory):
    for index in range(55):
        client.put("default", f"key-{index}", os.urandom(MIB))
    with stop_node(cluster):
        for path in directory.glob("store-identity*"):
            overwrite_bytes(path, 0, b"corrupt")
    wait_for_log_text(cluster, "moved the damaged store")


@mark_known_bug("STORE-6")
def test_store_that_takes_most_of_its_disk_is_replaced(start_on_small_disk):
    cluster, client, directory = start_on_small_disk("ext4", 100)
    quarantine_large_store(cluster, client, directory)
    check_quarantine_is_removed(directory)


@pytest.mark.parametrize("quarantined_part", ["store", "log"])
def test_spare_host_takes_the_copies_that_do_not_fit_beside_a_quarantine(
        start_on_small_disk, reckon, quarantined_part):
    cluster, client, directory = start_on_small_disk("ext4", 100)
    if quarantined_part == "store":
        quarantine_large_store(cluster, client, directory)
    else:
        for key in quarantine_log_on_full_disk(cluster, client, directory, reckon)[::2]:
            client.delete("default", key, timeout=60)
    cluster.wait_for_status(lambda status: "full" in str(status["warnings"]), "a full node")
    assert (directory / "quarantine").exists()
    objects = {key: client.get("default", key, timeout=60) for key in client.list("default")}

    cluster.add_node("rack0")
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 4, "the spare host")
    cluster.run_cli("node", "drain", 0, "--no-wait")
    wait_until(lambda: not (directory / "quarantine").exists(), "the removal of the quarantine")
    wait_until(lambda: cluster.run_cli("node", "drain", 0, "--cancel", expected_exit_code=None)
               .returncode == 0, "node 0 to report the freed space")
    cluster.wait_for_status(lambda status: status["health"] == "ok" and status["nodes"]["in"] == 4,
                            "the return of node 0")
    assert {key: client.get("default", key, timeout=60) for key in objects} == objects


def test_xfs_allocates_little_beyond_the_end_of_the_segments(start_on_small_disk):
    cluster, client, directory = start_on_small_disk("xfs", 1000)
    data = os.urandom(64 << 10)
    for index in range(600):
        client.put("default", f"key-{index}", data)
    sizes = [path.stat() for path in directory.glob("segment-*")]
    assert sum(size.st_blocks * 512 for size in sizes) < 1.3 * sum(size.st_size for size in sizes)
