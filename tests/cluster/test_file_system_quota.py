"""A node under a btrfs quota, which statvfs does not show."""

import os
import shutil

import pytest

from harness.faulty_disk import can_create_faulty_disk
from harness.known_bugs import check_promise, mark_known_bug
from harness.processes import run_command, wait_until

QUOTA_BYTES = 40 << 20
OBJECT_BYTES = 1 << 18
SUBVOLUME_GROUP = "0/5"
# Only root can find the parents of a group, so a node learns their limits from trial allocations.
PARENT_GROUP = "1/0"
# The subvolume, with a file of QUOTA_BYTES outside the data directory. A node learns its share of
# the limit from errors.
SHARED_GROUP = "shared"


def set_quota(cluster, group, quota_bytes):
    if group == SHARED_GROUP:
        group, quota_bytes = SUBVOLUME_GROUP, quota_bytes + QUOTA_BYTES
    run_command("btrfs", "qgroup", "limit", quota_bytes, group, cluster.directory / "mount")


@pytest.fixture
def cluster(start_cluster, group):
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
    run_command("btrfs", "quota", "rescan", "-w", mount_path)
    run_command("btrfs", "qgroup", "create", PARENT_GROUP, mount_path)
    run_command("btrfs", "qgroup", "assign", SUBVOLUME_GROUP, PARENT_GROUP, mount_path)
    if group == SHARED_GROUP:
        run_command("fallocate", "--length", QUOTA_BYTES, mount_path / "other")
    set_quota(cluster, group, QUOTA_BYTES)
    cluster.kill_daemons(cluster.nodes)
    directory = cluster.get_data_directory(cluster.nodes[0])
    directory.symlink_to(shutil.move(directory, mount_path))
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_healthy()
    return cluster


def read_capacity_bytes(cluster):
    return cluster.read_metric(cluster.nodes[0], "store_capacity_bytes")


def is_store_full(cluster):
    return cluster.read_metric(cluster.nodes[0], "store_full")


def try_put(client, reckon, index):
    """A put times out while its write waits for space."""
    try:
        return bool(client.put("default", f"key-{index}", os.urandom(OBJECT_BYTES)))
    except (reckon.NoSpaceError, reckon.OutcomeUnknownError, reckon.UnavailableError):
        return False


def fill_store(cluster, client, reckon, object_count=0):
    """Returns the new `object_count`."""
    while True:
        while try_put(client, reckon, object_count):
            object_count += 1
        # The next measurement of the free space, or compaction, may end the refusals.
        wait_until(lambda: is_store_full(cluster) or try_put(client, reckon, object_count),
                   "a full store")
        if is_store_full(cluster):
            return object_count


@pytest.mark.parametrize("group", [SUBVOLUME_GROUP, PARENT_GROUP, SHARED_GROUP])
def test_puts_resume_after_the_quota_is_raised(cluster, python_client, reckon, group):
    fill_store(cluster, python_client, reckon)
    set_quota(cluster, group, 4 * QUOTA_BYTES)
    wait_until(lambda: read_capacity_bytes(cluster) > QUOTA_BYTES and not is_store_full(cluster),
               "a higher capacity")
    python_client.put("default", "new", b"data", timeout=60)


@pytest.mark.parametrize("group", [PARENT_GROUP, SHARED_GROUP])
def test_no_put_is_refused_far_below_a_raised_quota(cluster, python_client, reckon, group):
    fill_store(cluster, python_client, reckon)
    set_quota(cluster, group, 15 * QUOTA_BYTES)
    wait_until(lambda: read_capacity_bytes(cluster) > QUOTA_BYTES, "a higher capacity")
    wait_until(lambda: cluster.run_cli("put", "default/new", "-", expected_exit_code=None)
               .returncode == 0, "puts to resume")
    for index in range(4 * QUOTA_BYTES >> 20):
        python_client.put("default", f"new-{index}", os.urandom(1 << 20), timeout=60)


@pytest.mark.parametrize("group", [SUBVOLUME_GROUP, PARENT_GROUP])
def test_deletes_free_space_at_the_quota(cluster, python_client, reckon, group):
    # The later segments of such a store are larger than the reserve file.
    quota_bytes = 10 * QUOTA_BYTES
    set_quota(cluster, group, quota_bytes)
    if group == PARENT_GROUP:
        # The node forgets the earlier limit.
        cluster.kill_daemons(cluster.nodes)
        cluster.start_daemons(cluster.nodes)
        cluster.wait_until_healthy()
    # A node measures its space once a second. In that time, a fast client can fill the earlier
    # limit, or pass the sizes at which a trial allocation finds the new one.
    object_count = quota_bytes * 3 // 4 // OBJECT_BYTES
    for index in range(object_count):
        wait_until(lambda: try_put(python_client, reckon, index), "a put below the quota")
    wait_until(lambda: read_capacity_bytes(cluster) <= quota_bytes, "the node to find the limit")
    object_count = fill_store(cluster, python_client, reckon, object_count)
    for index in range(object_count * 2 // 3, object_count, 3):
        python_client.delete("default", f"key-{index}", timeout=60)
    wait_until(lambda: not is_store_full(cluster), "free space")
    # The copies of a compaction that is still running may fill the store again for a moment.
    wait_until(lambda: try_put(python_client, reckon, object_count), "puts to resume")


@pytest.mark.parametrize("group", [PARENT_GROUP])
def test_limit_close_to_the_size_of_the_disk_is_found_before_a_write(cluster, group):
    node, mount_path = cluster.nodes[0], cluster.directory / "mount"
    cluster.kill_daemons([node])
    # Less than twice the smallest trial allocation stays free, and the group has a part of that.
    filler_bytes = shutil.disk_usage(mount_path).free - 3 * QUOTA_BYTES
    set_quota(cluster, group, filler_bytes + QUOTA_BYTES)
    run_command("fallocate", "--length", filler_bytes, mount_path / "other")
    run_command("sync", "--file-system", mount_path)
    cluster.start_daemons([node])
    cluster.wait_until_healthy()
    assert read_capacity_bytes(cluster) <= QUOTA_BYTES


@pytest.mark.parametrize("group", [SUBVOLUME_GROUP])
def test_data_in_a_snapshot_does_not_count_toward_an_exclusive_limit(
        cluster, python_client, reckon, group):
    node, mount_path = cluster.nodes[0], cluster.directory / "mount"
    fill_store(cluster, python_client, reckon)
    cluster.kill_daemons([node])
    set_quota(cluster, group, "none")
    run_command("btrfs", "subvolume", "snapshot", "-r", mount_path, mount_path / "snapshot")
    run_command("btrfs", "quota", "rescan", "-w", mount_path)
    run_command("btrfs", "qgroup", "limit", "-e", QUOTA_BYTES * 3 // 4, group, mount_path)
    cluster.start_daemons([node])
    python_client.put("default", "new", b"data", timeout=60)


@pytest.mark.parametrize("group", [
    SUBVOLUME_GROUP, PARENT_GROUP, pytest.param(SHARED_GROUP, marks=mark_known_bug("STORE-12"))])
def test_reserve_for_deletes_lies_within_the_quota(cluster):
    capacity_bytes = read_capacity_bytes(cluster)
    with check_promise():
        assert capacity_bytes <= QUOTA_BYTES
