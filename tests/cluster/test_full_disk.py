"""A node whose file system another program has filled to the last byte."""

import os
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


@pytest.mark.parametrize("has_checkpoint, has_reserve", [(1, 1), (0, 1), (0, 0)])
def test_node_serves_reads_and_deletes(start_cluster, reckon, has_checkpoint, has_reserve):
    if not can_create_namespaces():
        pytest.skip("mounting a tmpfs needs permission to create a user namespace")
    interval = "--set=store.checkpoint_interval=" + ("8MiB" if has_checkpoint else "1GiB")
    cluster = start_cluster(interval, monitor_count=1, node_count=1)
    client = reckon.Client(cluster.config_path)
    objects = {f"key-{index}": os.urandom(100_000) for index in range(300)}
    for key, data in objects.items():
        client.put("default", key, data)

    [node] = cluster.nodes
    directory, log_path = cluster.get_data_directory(node), cluster.get_log_path(node)
    wait_until(lambda: (directory / "index").exists() == has_checkpoint, "a checkpoint")
    command = Path(f"/proc/{cluster.get_pid(node)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_daemons([node])
    if not has_reserve:
        os.remove(directory / "reserve")
    with log_path.open("a") as log:
        process = cluster.enter_context(start_process(
            "unshare", "--map-root-user", "--mount", "sh", "-ec", RUN_ON_FULL_DISK, directory,
            *command, stderr=log,
        ))

    for key, data in objects.items():
        assert client.get("default", key, timeout=30) == data
    with pytest.raises(reckon.NoSpaceError):
        client.put("default", "new", b"data")
    for key in objects:
        client.delete("default", key)
    assert list(client.list("default")) == []

    # Reclaiming space takes a checkpoint, which needs space itself.
    if not has_reserve:
        wait_until(lambda: log_path.read_text().count("retrying until") > 1, "failed checkpoints")
        os.remove(f"/proc/{process.pid}/root{directory}/filler")
    wait_until(
        lambda: cluster.run_cli("put", "default/new", "-", expected_exit_code=None).returncode == 0,
        "puts to resume",
    )
