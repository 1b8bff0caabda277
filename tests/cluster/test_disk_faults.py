"""Daemons on a real file system whose block device fails."""

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Daemon
from harness.faulty_disk import FAILING_DATA, SECTOR_SIZE, FaultyDisk, can_create_faulty_disk
from harness.metrics import read_metric
from harness.processes import RECKON, ExitCode, run_command, start_process, wait_until


@pytest.fixture
def start_on_faulty_disk(start_cluster):
    """Returns a function that starts a cluster and moves the daemons with id 0 to a FaultyDisk."""
    if not can_create_faulty_disk():
        pytest.skip("a faulty disk needs root, /dev/fuse and loop devices")

    def start_on_faulty_disk(daemon_count, file_system="ext4", roles=("node",), options=()):
        cluster = start_cluster(*options, monitor_count=daemon_count, node_count=daemon_count)
        disk = cluster.enter_context(FaultyDisk())
        disk.create(cluster.directory / "disk", file_system)
        daemons = [daemon for daemon in cluster.daemons if daemon.id == 0 and daemon.role in roles]
        cluster.callback(cluster.kill_daemons, daemons)
        cluster.callback(setattr, disk.faults, "is_stalled", False)
        cluster.kill_daemons(daemons)
        for directory in map(cluster.get_data_directory, daemons):
            directory.symlink_to(shutil.move(directory, disk.path))
        run_command("sync", "--file-system", disk.path)
        cluster.start_daemons(daemons)
        cluster.wait_until_healthy()
        return cluster, disk

    return start_on_faulty_disk


def wait_for_io_error(cluster, daemon):
    wait_until(lambda: os.strerror(errno.EIO) in cluster.get_log_path(daemon).read_text(), "EIO")


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
@pytest.mark.parametrize("tears_writes", [False, True])
def test_failed_write_loses_no_acknowledged_put(start_on_faulty_disk, file_system, tears_writes):
    cluster, disk = start_on_faulty_disk(1, file_system)
    objects = {f"key-{index}": os.urandom(10) for index in range(5)}
    for key, data in objects.items():
        cluster.put_object(key, data)

    disk.faults.fails_writes, disk.faults.tears_writes = True, tears_writes
    objects["retried"] = FAILING_DATA * 1000
    with ThreadPoolExecutor() as executor:
        put = executor.submit(cluster.put_object, "retried", objects["retried"])
        wait_for_io_error(cluster, cluster.nodes[0])
        cluster.kill_daemons(cluster.nodes)
        disk.faults.fails_writes = False
        if tears_writes:
            # As the power loss that tears a write does.
            disk.evict_page_cache()
        cluster.start_daemons(cluster.nodes)
        put.result()

    cluster.kill_daemons(cluster.nodes)
    disk.evict_page_cache()
    cluster.start_daemons(cluster.nodes)
    assert {key: cluster.get_object(key) for key in objects} == objects


def test_daemons_repair_unreadable_sectors(start_on_faulty_disk):
    cluster, disk = start_on_faulty_disk(3, roles=("node", "monitor"))
    node, monitor = cluster.nodes[0], cluster.monitors[0]
    data = os.urandom(5 * SECTOR_SIZE)
    for key in ("key", "later", "last"):
        cluster.put_object(key, data)
    cluster.kill_daemons([node, monitor])

    segment = "node-0/segment-000000000001"
    log = (disk.path / segment).read_bytes().rstrip(b"\0")
    # As in a reused file, the sectors after the log have been written, so reads reach the disk.
    with (disk.path / segment).open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(2 * SECTOR_SIZE), len(log))
        os.fsync(file.fileno())
    small_files = ["node-0/witness", "node-0/store-identity", "monitor-0/paxos-log",
                   "monitor-0/paxos-snapshot"]
    for name in small_files:
        disk.make_sector_unreadable(disk.path / name, 0)
    for offset in (log.index(data) + SECTOR_SIZE, len(log) + SECTOR_SIZE):
        disk.make_sector_unreadable(disk.path / segment, offset)
    disk.evict_page_cache()
    cluster.start_daemons([node, monitor])
    for daemon in (node, monitor):
        wait_for_io_error(cluster, daemon)
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.read_metric(node, "reckon_store_corrupt_objects") == 0, "a repair")

    def are_small_files_readable():
        disk.evict_page_cache()
        paths = [disk.path / name for name in small_files]
        return run_command("cat", *paths, expected_exit_code=None).returncode == 0

    wait_until(are_small_files_readable, "the small files to be rewritten")
    cluster.kill_daemons(cluster.nodes[1:])
    assert cluster.get_object("key") == data


@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*", "CURRENT", "IDENTITY"])
def test_node_repairs_an_unreadable_index(start_on_faulty_disk, pattern):
    cluster, disk = start_on_faulty_disk(3, options=["--set=store.checkpoint_interval=64KiB"])
    objects = {f"key-{index}": os.urandom(10_000) for index in range(20)}
    for key, data in objects.items():
        cluster.put_object(key, data)
    node = cluster.nodes[0]
    wait_until(lambda: cluster.read_metric(node, "reckon_store_checkpoints_total"), "a checkpoint")
    cluster.kill_daemons([node])

    for path in disk.path.glob(f"node-0/index/{pattern}"):
        disk.make_sector_unreadable(path, 0)
    disk.evict_page_cache()
    cluster.start_daemons([node])
    wait_for_io_error(cluster, node)
    cluster.wait_until_healthy()
    cluster.kill_daemons(cluster.nodes[1:])
    assert {key: cluster.get_object(key) for key in objects} == objects


def test_scrub_repairs_an_unreadable_sector_beneath_a_cached_page(start_on_faulty_disk):
    cluster, disk = start_on_faulty_disk(3, options=["--set=store.scrub_interval=1s"])
    node, data = cluster.nodes[0], os.urandom(SECTOR_SIZE)
    cluster.put_object("key", data)
    segment = disk.path / "node-0/segment-000000000001"
    disk.make_sector_unreadable(segment, segment.read_bytes().index(data))
    wait_for_io_error(cluster, node)
    wait_until(lambda: cluster.read_metric(node, "reckon_store_copied_bytes_total"), "a repair")


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_event_loop_runs_during_a_flush(start_on_faulty_disk, file_system):
    cluster, disk = start_on_faulty_disk(1, file_system)
    [node] = cluster.nodes
    cluster.enter_context(start_process(
        RECKON, "bench", "--config", cluster.config_path, "--workload", "put", "--size", "1KiB",
        "--rate", 1000, "--duration", "100s"))
    # XFS flushes inside io_uring_enter only if the write keeps the file's modification time.
    for _ in range(30):
        write_count = cluster.read_metric(node, "reckon_store_log_writes_total")
        wait_until(lambda: cluster.read_metric(node, "reckon_store_log_writes_total")
                   > write_count + 5, "log writes")
        disk.faults.has_waiting_request, disk.faults.is_stalled = False, True
        wait_until(lambda: disk.faults.has_waiting_request, "a flush")
        wait_until(lambda: cluster.read_metric(node, "reckon_store_write_delay_seconds") > 0,
                   "the event loop to report the waiting write")
        disk.faults.is_stalled = False


def test_event_loop_runs_while_reads_fill_the_device_queue(start_on_faulty_disk):
    cluster, disk = start_on_faulty_disk(1)
    [node] = cluster.nodes
    objects = {f"key-{index}": os.urandom(10 * SECTOR_SIZE) for index in range(24)}
    for key, data in objects.items():
        cluster.put_object(key, data)
    queue_size_path = Path("/sys/block", Path(disk.device).name, "queue/nr_requests")
    disk.callback(queue_size_path.write_text, queue_size_path.read_text())
    queue_size_path.write_text("4")
    tasks = Path(f"/proc/{cluster.get_pid(node)}/task")
    metrics_address = cluster.get_metrics_address(node)
    disk.evict_page_cache()

    def list_waiting_threads():
        return run_command("grep", "-ls", "blk_mq_get_tag", *tasks.glob("*/stack"),
                           expected_exit_code=None).stdout

    # The kernel would merge the reads of adjacent objects.
    keys = list(objects)[::2]
    disk.faults.is_stalled = True
    with ThreadPoolExecutor(len(keys)) as executor:
        contents = executor.map(cluster.get_object, keys)
        wait_until(list_waiting_threads, "a full device queue")
        assert read_metric(metrics_address, "reckon_store_objects") == len(objects)
        disk.faults.is_stalled = False
        assert list(contents) == [objects[key] for key in keys]


@pytest.mark.parametrize("role", ["node", "monitor"])
def test_daemon_refuses_the_directory_beneath_its_mount_point(start_on_faulty_disk, role):
    cluster, disk = start_on_faulty_disk(3, roles=[role])
    daemon = Daemon(role, 0)
    log_path, directory = cluster.get_log_path(daemon), disk.path / str(daemon)
    cluster.put_object("key", b"value")
    wait_until(lambda: f'mount_point="{disk.path}"' in log_path.read_text(), "the registration")
    command = Path(f"/proc/{cluster.get_pid(daemon)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_daemons([daemon])

    disk.unmount_file_system()
    directory.mkdir()
    for options in ([], [], ["--mount-point", disk.path]):
        result = run_command(*command, *options, expected_exit_code=ExitCode.USAGE)
        assert f'is not on the disk at "{disk.path}"' in result.stderr.decode()
    assert not list(directory.glob("segment-*"))

    # An empty disk needs no command.
    disk.mount_file_system()
    shutil.rmtree(directory)
    directory.mkdir()
    cluster.start_daemons([daemon])
    cluster.wait_until_healthy()

    # A deliberate move to the parent file system needs the option once.
    cluster.kill_daemons([daemon])
    cluster.get_data_directory(daemon).unlink()
    shutil.move(directory, cluster.directory)
    parent_mount = run_command("stat", "--format=%m", cluster.directory).stdout.decode().strip()
    with log_path.open("w") as log, start_process(*command, "--mount-point", parent_mount,
                                                  stderr=log):
        wait_until(lambda: "mount_point=" in log_path.read_text(), "the registration")
    cluster.start_daemons([daemon])
    cluster.wait_until_healthy()
    wait_until(lambda: log_path.read_text().count("mount_point=") > 1, "the registration")
