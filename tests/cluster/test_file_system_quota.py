"""A node under a btrfs quota, which statvfs does not show."""

import itertools
import os
import shutil
from contextlib import suppress

import pytest

from harness.faulty_disk import can_create_faulty_disk
from harness.known_bugs import check_promise, mark_known_bug
from harness.processes import run_command, wait_until

QUOTA_BYTES = 40 << 20


@pytest.fixture
def cluster(start_cluster):
    if not can_create_faulty_disk() or not shutil.which("mkfs.btrfs"):
        pytest.skip("this needs root and btrfs-progs")
    cluster = start_cluster(monitor_count=1, node_count=1)
    image_path, mount_path = cluster.directory / "image", cluster.directory / "mount"
    mount_path.mkdir()
    run_command("truncate", "--size=1G", image_path)
    run_command("mkfs.btrfs", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, mount_path)
    cluster.callback(run_command, "umount", "--lazy", mount_path)
    run_command("btrfs", "quota", "enable", mount_path)
    run_command("btrfs", "qgroup", "limit", QUOTA_BYTES, mount_path)
    cluster.kill_daemons(cluster.nodes)
    directory = cluster.get_data_directory(cluster.nodes[0])
    directory.symlink_to(shutil.move(directory, mount_path))
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_healthy()
    return cluster


def test_puts_resume_after_the_quota_is_raised(cluster, python_client, reckon):
    with suppress(reckon.Error):
        for index in itertools.count():
            python_client.put("default", f"key-{index}", os.urandom(1 << 18))
    wait_until(lambda: cluster.read_metric(cluster.nodes[0], "store_full"), "a full store")
    run_command("btrfs", "qgroup", "limit", 4 * QUOTA_BYTES, cluster.directory / "mount")
    wait_until(lambda: cluster.read_metric(cluster.nodes[0], "store_capacity_bytes") > QUOTA_BYTES
               and not cluster.read_metric(cluster.nodes[0], "store_full"), "a higher capacity")
    python_client.put("default", "new", b"data", timeout=60)


@mark_known_bug("STORE-12")
def test_reserve_for_deletes_lies_within_the_quota(cluster):
    capacity_bytes = cluster.read_metric(cluster.nodes[0], "store_capacity_bytes")
    with check_promise():
        assert capacity_bytes <= QUOTA_BYTES
