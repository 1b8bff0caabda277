"""The asyncio calls and streams of the Python package."""

import asyncio
import os

import pytest

from harness.processes import TIMEOUT_S

MIB = 1 << 20


@pytest.fixture
def client(reckon, cluster):
    return reckon.AsyncClient(cluster.config_path, thread_count=2)


def test_concurrent_calls_get_their_own_results_on_successive_loops(reckon, client):
    objects = {f"key-{index:04}": os.urandom(index) for index in range(1200)}
    objects["large"] = os.urandom(3 * MIB)

    async def write_objects():
        return await asyncio.gather(*(client.put("default", *item) for item in objects.items()))

    async def check_objects(versions):
        contents = await asyncio.gather(*(client.get("default", key) for key in objects))
        assert contents == list(objects.values())
        assert [key async for key in client.list("default")] == list(objects)
        assert [entry.stat.version async for entry in client.list_objects("default")] == versions
        stat = await client.stat("default", "large")
        assert await client.get_object("default", "large", 1, 2) == (objects["large"][1:3], stat)
        await client.delete("default", "large")
        with pytest.raises(reckon.NotFoundError):
            await client.get("default", "large")

    asyncio.run(check_objects(asyncio.run(write_objects())))


def test_streams_round_trip(client):
    data = os.urandom(3 * MIB + 1)

    async def copy_data():
        async with await client.open_writer("default", "film") as writer:
            for offset in range(0, len(data), 700_000):
                await writer.write(data[offset:offset + 700_000])
        async with await client.open_reader("default", "film") as reader:
            assert reader.stat.version == writer.version
            assert await reader.read(MIB + 5) == data[:MIB + 5]
            assert b"".join([chunk async for chunk in reader]) == data[MIB + 5:]
            assert await reader.read() == b""

    asyncio.run(copy_data())


def test_cancellation_returns_during_an_outage_and_commits_nothing_partial(client, cluster):
    async def cancel_calls():
        await client.put("default", "film", b"original")
        cluster.control_daemons("pause", cluster.daemons)
        for call in (
            client.get("default", "film", timeout=3600),
            client.open_reader("default", "film", timeout=3600),
            client.put("default", "film", bytes(30 * MIB), timeout=3600),
        ):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(call, 0.1)
        cluster.control_daemons("resume", cluster.daemons)
        assert await client.get("default", "film", timeout=TIMEOUT_S) == b"original"
        await client.close()

    asyncio.run(cancel_calls())
    assert cluster.get_object("film") == b"original"
