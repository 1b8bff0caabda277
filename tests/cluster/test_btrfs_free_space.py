"""A node on btrfs, whose statvfs counts written data only at the next transaction commit."""

import os
import shutil
import time

import pytest

from harness.faulty_disk import can_create_faulty_disk
from harness.known_bugs import check_promise, mark_known_bug
from harness.processes import run_command

DISK_BYTES = 1 << 30


@pytest.fixture
def cluster(start_cluster):
    if not can_create_faulty_disk() or not shutil.which("mkfs.btrfs"):
        pytest.skip("this needs root and btrfs-progs")
    cluster = start_cluster(monitor_count=1, node_count=1)
    image_path, mount_path = cluster.directory / "image", cluster.directory / "mount"
    mount_path.mkdir()
    run_command("truncate", "--size", DISK_BYTES, image_path)
    run_command("mkfs.btrfs", "-q", image_path)
    # No periodic commit falls within the test.
    run_command("mount", "-o", "loop,commit=300", image_path, mount_path)
    cluster.callback(run_command, "umount", "--lazy", mount_path)
    cluster.kill_daemons(cluster.nodes)
    directory = cluster.get_data_directory(cluster.nodes[0])
    directory.symlink_to(shutil.move(directory, mount_path))
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_healthy()
    return cluster


@mark_known_bug("STORE-41")
def test_capacity_does_not_grow_with_the_written_data(cluster, python_client):
    def read_capacity_bytes():
        return cluster.read_metric(cluster.nodes[0], "store_capacity_bytes")

    initial_bytes = read_capacity_bytes()
    assert initial_bytes <= DISK_BYTES
    for index in range(1024):
        python_client.put("default", f"key-{index}", os.urandom(1 << 18), timeout=60)
        if index % 64 == 63:
            # The node measures its space once a second, and a commit hides the error for a while.
            time.sleep(1.5)
            capacity_bytes = read_capacity_bytes()
            with check_promise():
                # A sixth of the reserve for deletes and compaction.
                assert capacity_bytes - initial_bytes <= initial_bytes / 64
