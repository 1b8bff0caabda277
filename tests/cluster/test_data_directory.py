"""Data directories that other programs or users have used, change or read."""

import os
import shutil
import stat
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness.faulty_disk import can_create_faulty_disk
from harness.processes import ExitCode, run_command, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--set=store.checkpoint_interval=1MiB", monitor_count=1, node_count=3)


def read_command_line(cluster, daemon, directory):
    """Returns the command line of `daemon`, with `directory` as its data directory."""
    command = Path(f"/proc/{cluster.get_pid(daemon)}/cmdline").read_text().split("\0")[:-1]
    return [word.replace(str(cluster.get_data_directory(daemon)), str(directory))
            for word in command]


def test_new_node_refuses_a_directory_with_files_that_it_would_overwrite(cluster, tmp_path):
    for index, name in enumerate(["quarantine/2026/film", "index/000001.log", "reserve", "pid"]):
        path = tmp_path / f"disk-{index}" / name
        path.parent.mkdir(parents=True)
        path.write_bytes(contents := os.urandom(1000))
        command = read_command_line(cluster, cluster.nodes[0], tmp_path / f"disk-{index}")
        assert b"would overwrite" in run_command(*command, expected_exit_code=ExitCode.USAGE).stderr
        assert path.read_bytes() == contents


def test_daemon_refuses_a_directory_of_the_other_role(cluster, tmp_path):
    node, monitor = cluster.nodes[0], cluster.monitors[0]
    commands = {owner: read_command_line(cluster, daemon, cluster.get_data_directory(owner))
                for daemon, owner in [(node, monitor), (monitor, node)]}
    cluster.kill_daemons([node, monitor])
    for owner, command in commands.items():
        result = run_command(*command, expected_exit_code=ExitCode.USAGE)
        assert f"belongs to a {owner.role}" in result.stderr.decode()


def test_removal_of_the_quarantine_keeps_files_of_other_programs(cluster):
    node = cluster.nodes[0]
    directory = cluster.get_data_directory(node)
    cluster.kill_daemons([node])
    paths = [directory / name for name in ["index.html", "store-list", "quarantine/2026/film"]]
    for path in [*paths, *directory.glob("store-identity*")]:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"other contents")
    cluster.start_daemons([node])
    wait_until(lambda: "because every pg" in cluster.get_log_path(node).read_text(), "the removal")
    assert all(path.exists() for path in paths)


def test_failed_removal_of_the_quarantine_is_repeated(cluster):
    if not can_create_faulty_disk():
        pytest.skip("a mount needs root")
    node = cluster.nodes[0]
    quarantine_path = cluster.get_data_directory(node) / "quarantine"
    cluster.kill_daemons([node])
    (mount_path := quarantine_path / "1234567890").mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", mount_path)
    try:
        cluster.start_daemons([node])
        wait_until(lambda: "cannot remove" in cluster.get_log_path(node).read_text(), "EBUSY")
    finally:
        run_command("umount", "--lazy", mount_path)
    wait_until(lambda: not quarantine_path.exists(), "the removal")


def test_only_the_owner_can_read_the_index(cluster, python_client):
    node = cluster.nodes[0]
    index_path = cluster.get_data_directory(node) / "index"
    python_client.put("default", "key", os.urandom(3 << 20))
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    assert stat.S_IMODE(index_path.stat().st_mode) == 0o700

    cluster.kill_daemons([node])
    index_path.chmod(0o755)
    cluster.start_daemons([node])
    cluster.wait_until_joined([node])
    assert stat.S_IMODE(index_path.stat().st_mode) == 0o700


@pytest.mark.parametrize("is_replaced", [False, True])
def test_node_exits_without_its_segment_and_is_repaired(cluster, python_client, is_replaced):
    objects = {f"key-{index}": os.urandom(100_000) for index in range(60)}
    for key, data in objects.items():
        python_client.put("default", key, data)
    node, *other_nodes = cluster.nodes
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    path = min(cluster.get_data_directory(node).glob("segment-*"))
    if is_replaced:
        os.replace(shutil.copy(path, cluster.directory), path)
    else:
        path.unlink()
    wait_until(lambda: "was removed or replaced" in cluster.get_log_path(node).read_text(),
               "the node to exit")

    cluster.start_daemons([node])
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.read_metric(node, "store_corrupt_objects") == 0, "the repair")
    cluster.wait_until_healthy()
    cluster.kill_daemons(other_nodes)
    for key, data in objects.items():
        assert python_client.get("default", key, timeout=60) == data


def read_files(root):
    return {path.relative_to(root): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def test_node_changes_no_file_of_a_store_that_appears_at_its_path(cluster, python_client):
    """As when the disk is mounted over the directory on which the node has started."""
    node = cluster.nodes[0]
    directory = cluster.get_data_directory(node)

    def write_checkpoints(checkpoint_count):
        while cluster.read_metric(node, "store_checkpoints") < checkpoint_count:
            python_client.put("default", "key", os.urandom(1 << 20), timeout=60)

    write_checkpoints(1)
    cluster.kill_daemons([node])
    other_directory = shutil.copytree(directory, cluster.directory / "other")
    expected_files = read_files(other_directory)
    cluster.start_daemons([node])
    write_checkpoints(8)
    directory.rename(cluster.directory / "hidden")
    other_directory.rename(directory)
    # The lock is released once the node has closed its store.
    run_command("flock", cluster.directory / "hidden", "true")
    assert read_files(directory).keys() == expected_files.keys()
    assert read_files(directory) == expected_files


def test_running_checkpoint_changes_no_file_of_a_store_that_appears(cluster, python_client, reckon):
    node = cluster.nodes[0]
    directory = cluster.get_data_directory(node)
    python_client.put("default", "key", os.urandom(1 << 20))
    wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
    cluster.kill_daemons([node])
    other_directory = shutil.copytree(directory, cluster.directory / "other")
    (other_directory / "index/checkpoint.tmp").write_bytes(b"other contents")
    expected_files = read_files(other_directory)
    cluster.start_daemons([node])
    cluster.wait_until_healthy()

    # The next checkpoint blocks when it creates its manifest, until that FIFO has a reader.
    manifest_number = int((directory / "index/CURRENT").read_text().removeprefix("MANIFEST-"))
    fifo_names = [f"index/MANIFEST-{manifest_number + offset:06}" for offset in range(1, 20)]
    for name in fifo_names:
        os.mkfifo(directory / name)

    def put_and_poll():
        # Writes wait for a checkpoint that falls behind.
        with suppress(reckon.UnavailableError, reckon.OutcomeUnknownError):
            python_client.put("default", "key", os.urandom(1 << 18), timeout=1)
        return (directory / "index/checkpoint.tmp").exists()

    wait_until(put_and_poll, "the next checkpoint")
    hidden_directory = directory.rename(cluster.directory / "hidden")
    other_directory.rename(directory)
    with ExitStack() as readers:
        for name in fifo_names:
            readers.callback(os.close, os.open(hidden_directory / name, os.O_RDWR | os.O_CREAT))
        run_command("flock", hidden_directory, "true")
    assert read_files(directory) == expected_files
