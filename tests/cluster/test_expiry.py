"""Objects with a lifetime, through the command line and the Python package."""

import asyncio
import time
from datetime import datetime, timedelta

import pytest

from harness.processes import ExitCode, wait_until
from test_format_fixtures import RestoredCluster

MIB = 1 << 20


def test_expired_objects_and_their_chunks_are_deleted(reckon, python_client, cluster):
    async def put_asynchronously():
        async with reckon.AsyncClient(cluster.config_path) as client:
            await client.put("default", "asynchronous", b"data", expires_in=0.5)

    client = python_client
    client.put("default", "permanent", b"data")
    client.put("default", "tomorrow", b"data", expires_in=86400)
    client.put("default", "replaced", b"old", expires_in=1)
    client.put("default", "replaced", b"new")
    cluster.run_cli("put", "default/command", "-", "--expires-in", "1s")
    asyncio.run(put_asynchronously())
    with client.open_writer("default", "stream", expires_in=1) as writer:
        writer.write(bytes(2 * MIB))
    start_time = time.monotonic()
    client.put("default", "large", bytes(3 * MIB), expires_in=8)

    cluster.kill_daemons(cluster.daemons)
    cluster.run_launcher("start")
    wait_until(lambda: list(client.list("default")) == ["permanent", "replaced", "tomorrow"],
               "the deletion of the expired objects")
    assert time.monotonic() - start_time >= 8
    wait_until(lambda: cluster.query_json("pool", "list")[0]["upload_bytes"] == 0,
               "the collection of their chunks")


def test_stat_shows_the_expiry_time_and_invalid_lifetimes_fail(reckon, python_client, cluster):
    cluster.run_cli("put", "default/key", "-", "--expires-in", "1d1500ms")
    stat = cluster.query_json("stat", "default/key")
    expiry_time = datetime.fromisoformat(stat["expiry_time"])
    assert expiry_time - datetime.fromisoformat(stat["modified_time"]) == timedelta(1, 2)
    assert stat["expiry_time"] in cluster.run_cli("stat", "default/key").stdout.decode()
    [entry] = cluster.query_json("list", "default")["objects"]
    assert entry["expiry_time"] == stat["expiry_time"]
    assert python_client.stat("default", "key").expiry_time == pytest.approx(
        expiry_time.timestamp(), abs=0.01)

    for text in ("0", "-1s", "60", "36501d"):
        cluster.run_cli("put", "default/invalid", "-", f"--expires-in={text}",
                        expected_exit_code=ExitCode.USAGE)
    for seconds in (0, -1, float("nan"), float("inf")):
        with pytest.raises(reckon.InvalidArgumentError, match="expires_in"):
            python_client.put("default", "invalid", b"", expires_in=seconds)
    with pytest.raises(TypeError, match="expires_in"):
        python_client.put("default", "invalid", b"", expires_in="1m")
    assert list(python_client.list("default")) == ["key"]


def test_stopped_cluster_of_release_0_2_has_expiry_before_it_is_finalized(reckon, start_cluster):
    cluster = start_cluster("0.2.0.tar.xz", cluster_type=RestoredCluster, monitor_count=1,
                            node_count=1)
    with reckon.Client(cluster.config_path) as client:
        for size in (1, 2 * MIB):
            client.put("default", f"expiring/{size}", bytes(size), expires_in=1)
        wait_until(lambda: not list(client.list("default", prefix="expiring/")), "the expiry")
