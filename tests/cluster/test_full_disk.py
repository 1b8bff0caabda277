"""A daemon whose file system another program has filled to the last byte."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from harness.network import can_create_namespaces
from harness.processes import start_process, wait_until

# Moves directory $0 to a private tmpfs, fills that, and runs the remaining arguments.
RUN_ON_FULL_DISK = """
cd "$0"
mount -t tmpfs -o size=64m tmpfs "$0"
cp -r --sparse=never . "$0"
! cat /dev/zero > "$0/filler"
exec "$@"
"""


def stop_daemon(cluster, daemon):
    """Returns its command line."""
    if not can_create_namespaces():
        pytest.skip("mounting a tmpfs needs permission to create a user namespace")
    command = Path(f"/proc/{cluster.get_pid(daemon)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_daemons([daemon])
    return command


def start_on_full_disk(cluster, daemon, command):
    with cluster.get_log_path(daemon).open("a") as log:
        return cluster.enter_context(start_process(
            "unshare", "--map-root-user", "--mount", "sh", "-ec", RUN_ON_FULL_DISK,
            cluster.get_data_directory(daemon), *command, stderr=log,
        ))


def test_node_rebuilds_its_index_and_saves_it_once_there_is_room(start_cluster, reckon):
    cluster = start_cluster("--set=store.checkpoint_interval=1MiB", monitor_count=1, node_count=1)
    client = reckon.Client(cluster.config_path)
    objects = {f"key-{index}": os.urandom(100_000) for index in range(100)}
    for key, data in objects.items():
        client.put("default", key, data)
    [node] = cluster.nodes
    directory, log_path = cluster.get_data_directory(node), cluster.get_log_path(node)
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    command = stop_daemon(cluster, node)
    os.remove(directory / "reserve")
    (directory / "index-damaged").touch()
    process = start_on_full_disk(cluster, node, command)

    client.delete("default", objects.popitem()[0], timeout=30)
    assert "keeping the rebuilt index in memory" in log_path.read_text()
    mounted_directory = Path(f"/proc/{process.pid}/root{directory}")
    os.remove(mounted_directory / "filler")
    wait_until(lambda: not (mounted_directory / "index-damaged").exists(), "the second rebuild")
    assert len(list(client.list("default"))) == len(objects)
    for key, data in objects.items():
        assert client.get("default", key, timeout=30) == data


@pytest.mark.parametrize("damaged_files", ["index/*.sst", "segment-*"])
def test_node_with_a_damaged_store_starts_and_recovers(start_cluster, reckon, damaged_files):
    has_checkpoint = damaged_files.startswith("index")
    interval = "--set=store.checkpoint_interval=" + ("1MiB" if has_checkpoint else "1GiB")
    cluster = start_cluster(interval, monitor_count=1, node_count=3)
    client = reckon.Client(cluster.config_path)
    objects = {f"key-{index}": os.urandom(100_000) for index in range(50)}
    for key, data in objects.items():
        client.put("default", key, data)
    node = cluster.nodes[0]
    directory = cluster.get_data_directory(node)
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints") >= has_checkpoint,
               "a checkpoint")
    command = stop_daemon(cluster, node)
    for path in directory.glob(damaged_files):
        path.write_bytes(b"" if has_checkpoint else path.read_bytes().replace(b"key-25", bytes(6)))
    process = start_on_full_disk(cluster, node, command)

    client.delete("default", objects.popitem()[0], timeout=30)
    expected_text = "moved the damaged store" if has_checkpoint else "keeping the log"
    assert expected_text in cluster.get_log_path(node).read_text()
    os.remove(f"/proc/{process.pid}/root{directory}/filler")
    cluster.wait_until_healthy()
    for key, data in objects.items():
        assert client.get("default", key, timeout=30) == data


def test_node_whose_log_has_no_free_block_peers_and_serves_reads(start_cluster, reckon):
    cluster = start_cluster(monitor_count=1, node_count=1)
    client = reckon.Client(cluster.config_path)
    client.put("default", "key", b"data")
    [node] = cluster.nodes
    directory = cluster.get_data_directory(node)
    command = stop_daemon(cluster, node)
    os.remove(directory / "reserve")
    process = start_on_full_disk(cluster, node, command)
    assert client.get("default", "key", timeout=30) == b"data"
    with pytest.raises((reckon.OutcomeUnknownError, reckon.UnavailableError)):
        for _ in range(10_000):
            with suppress(reckon.NotFoundError):
                client.delete("default", "absent", timeout=5)

    process.send_signal(signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 0, "the node to be down")
    process.send_signal(signal.SIGCONT)
    cluster.wait_for_status(lambda status: status["pgs"]["read_only"] == status["pgs"]["total"],
                            "read-only activations")
    assert client.get("default", "key", timeout=30) == b"data"
    os.remove(f"/proc/{process.pid}/root{directory}/filler")
    client.delete("default", "key", timeout=30)


def test_monitor_starts_and_commits(start_cluster):
    cluster = start_cluster(monitor_count=1, node_count=1)
    [monitor] = cluster.monitors
    start_on_full_disk(cluster, monitor, stop_daemon(cluster, monitor))
    cluster.run_cli("pool", "create", "later", "--replicas=1", "--timeout=60s")
    cluster.run_cli("put", "later/key", "-", "--timeout=60s", stdin=b"data")


def put_until_segment_starts(client, directory):
    """Returns at least 30 MB of objects, of which the last segment has only the last one.

    Its preallocated blocks then suffice for a peering and for the deletion of every object.
    """
    objects = {}
    for index in range(200):
        objects[f"key-{index}"] = data = os.urandom(200_000)
        client.put("default", f"key-{index}", data)
        if index >= 150 and data in max(directory.glob("segment-0*")).read_bytes()[:2 * len(data)]:
            return objects
    pytest.fail("no object starts a segment")


@pytest.mark.parametrize("has_checkpoint, has_reserve", [(1, 1), (0, 1), (0, 0)])
def test_node_serves_reads_and_deletes(start_cluster, reckon, has_checkpoint, has_reserve):
    interval = "--set=store.checkpoint_interval=" + ("8MiB" if has_checkpoint else "1GiB")
    cluster = start_cluster(interval, monitor_count=1, node_count=1)
    client = reckon.Client(cluster.config_path)
    [node] = cluster.nodes
    directory, log_path = cluster.get_data_directory(node), cluster.get_log_path(node)
    objects = put_until_segment_starts(client, directory)
    wait_until(lambda: bool(cluster.read_metric(node, "store_checkpoints")) == has_checkpoint,
               "a checkpoint")
    command = stop_daemon(cluster, node)
    if not has_reserve:
        os.remove(directory / "reserve")
    process = start_on_full_disk(cluster, node, command)

    for key, data in objects.items():
        assert client.get("default", key, timeout=30) == data
    with pytest.raises(reckon.NoSpaceError):
        client.put("default", "new", b"data")
    for key in objects:
        client.delete("default", key, timeout=60)
    assert list(client.list("default")) == []

    # Reclaiming space takes a checkpoint, which needs space itself.
    if not has_reserve:
        wait_until(lambda: log_path.read_text().count("retrying until") > 1, "failed checkpoints")
        os.remove(f"/proc/{process.pid}/root{directory}/filler")
    wait_until(
        lambda: cluster.run_cli("put", "default/new", "-", expected_exit_code=None).returncode == 0,
        "puts to resume",
    )
