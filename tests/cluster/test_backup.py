"""The backup procedure of docs/operations.md."""

import os
import sys
import time
from pathlib import Path

import pytest

from harness.gateway import Gateway
from harness.processes import run_command

SCRIPT_PATH = Path(__file__).parents[2] / "examples/backup/backup.py"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(monitor_count=1, node_count=3)


def run_backup(cluster, *arguments, expected_exit_code=0):
    result = run_command(sys.executable, SCRIPT_PATH, *arguments, "--config", cluster.config_path,
                         expected_exit_code=expected_exit_code)
    return (result.stdout + result.stderr).decode()


def read_pool(client, pool):
    objects = {key: client.get_object(pool, key) for key in client.list(pool)}
    return {key: (data, stat.tag, stat.metadata) for key, (data, stat) in objects.items()}


def test_restore_into_another_cluster_is_exact(
    reckon, start_cluster, cluster, python_client, s3, tmp_path
):
    metadata = {"title": "Café", "frame rate": "25", "videoCodec": "\udcff", "mode": "live"}
    for key in ("clip\x01.mp4", "a//b", "/a", "live", "live/1.ts", "../up", "k" * 1024,
                "caf\udce9", "caf\u00e9", "cafe\u0301"):
        python_client.put("default", key, os.urandom(100), metadata=metadata, tag="take 2")
    python_client.put("default", "empty/", b"")
    python_client.put("default", "film", os.urandom(9 << 20))
    s3.put_object(Bucket="default", Key="private", Body=b"a", ACL="private", Tagging="take=4")
    s3.put_object(Bucket="default", Key="public", Body=b"b", ContentType="video/mp4")
    run_backup(cluster, "save", "default", tmp_path / "first.zip")
    python_client.put("default", "film", os.urandom(9 << 20))
    archive_path = tmp_path / "second.zip"
    run_backup(cluster, "save", "default", archive_path)
    assert archive_path.stat().st_mode & 0o077 == 0

    target = start_cluster(monitor_count=1, node_count=3)
    gateway = Gateway(target)
    gateway.publish_bucket(target, "default")
    for _ in range(2):
        run_backup(target, "restore", archive_path, "default", "--access=original")
    with reckon.Client(target.config_path) as client:
        assert read_pool(client, "default") == read_pool(python_client, "default")
    tags = gateway.create_client().get_object_tagging(Bucket="default", Key="private")["TagSet"]
    assert tags == [{"Key": "take", "Value": "4"}]
    assert gateway.send_request("GET", "/default/private").status == 403
    assert gateway.send_request("GET", "/default/public").status == 200
    run_backup(target, "restore", archive_path, "default", "--access=private", "--overwrite")
    assert gateway.send_request("GET", "/default/public").status == 403


def test_lifetimes_continue_after_a_restore(cluster, python_client, tmp_path):
    python_client.put("default", "long", b"", expires_in=3600)
    python_client.put("default", "short", b"", expires_in=5)
    run_backup(cluster, "save", "default", tmp_path / "pool.zip")
    cluster.run_cli("pool", "create", "restored", "--pgs=4")
    time.sleep(6)
    run_backup(cluster, "restore", tmp_path / "pool.zip", "restored", "--access=original")
    assert list(python_client.list("restored")) == ["long"]
    original, restored = (python_client.stat(pool, "long") for pool in ("default", "restored"))
    assert original.expiry_time <= restored.expiry_time < restored.modified_time + 3598
    restore = ["restore", tmp_path / "pool.zip", "restored", "--access=original"]
    run_backup(cluster, *restore)
    assert "'long' exists and differs" in run_backup(cluster, *restore, "--without-lifetimes",
                                                     expected_exit_code=1)


def test_conflicts_and_damage_fail_and_replace_nothing(cluster, python_client, tmp_path):
    archive_path = tmp_path / "pool.zip"
    restore = ["restore", archive_path, "default", "--access=original"]
    for key in ("changed", "damaged", "intact"):
        python_client.put("default", key, f"content of {key}".encode())
    run_backup(cluster, "save", "default", archive_path)
    content = archive_path.read_bytes()
    assert "exists" in run_backup(cluster, "save", "default", archive_path, expected_exit_code=1)
    assert archive_path.read_bytes() == content

    python_client.put("default", "changed", b"CONTENT OF CHANGED")
    python_client.delete("default", "damaged")
    python_client.delete("default", "intact")
    archive_path.write_bytes(content.replace(b"content of damaged", b"content of DAMAGED"))
    output = run_backup(cluster, *restore, expected_exit_code=1)
    assert "'changed' exists and differs" in output and "'damaged' is not restored" in output
    assert read_pool(python_client, "default") == {
        "changed": (b"CONTENT OF CHANGED", "", {}), "intact": (b"content of intact", "", {})
    }

    archive_path.write_bytes(content[:-1])
    run_backup(cluster, *restore, expected_exit_code=1)
    archive_path.unlink()
    run_backup(cluster, "save", "absent", archive_path, expected_exit_code=1)
    assert "incomplete" in run_backup(cluster, *restore, expected_exit_code=1)


def test_repeated_restore_needs_no_room_in_the_quota(cluster, python_client, tmp_path):
    python_client.put("default", "film", os.urandom(3 << 20))
    run_backup(cluster, "save", "default", tmp_path / "pool.zip")
    cluster.run_cli("pool", "set", "default", "--quota=2MiB")
    cluster.wait_for_status(lambda status: "quota" in str(status["warnings"]), "the full pool")
    run_backup(cluster, "restore", tmp_path / "pool.zip", "default", "--access=original")
