"""The blocking calls and streams of the Python package."""

import array
import gzip
import io
import os
import pickle
import random
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.processes import TIMEOUT_S

MIB = 1 << 20


def test_objects_round_trip_with_ranges_metadata_and_conditions(reckon, python_client, cluster):
    client = python_client
    assert client.epoch == 0
    for size in (0, 4096, MIB, MIB + 1, 3 * MIB):
        data = os.urandom(size)
        version = client.put("default", "clip", data, metadata={"título": "é"}, tag="digest")
        assert client.get("default", "clip") == cluster.get_object("clip") == data
        assert client.get("default", "clip", offset=100, length=MIB) == data[100:100 + MIB]
        stat = client.stat("default", "clip")
        modified_time = pytest.approx(time.time(), abs=120)
        assert stat == (version, size, modified_time, "digest", {"título": "é"}, None)
        assert client.get_object("default", "clip") == (data, stat)
        for condition in ({"if_absent": True}, {"if_version": version + 1}):
            with pytest.raises(reckon.ConditionFailedError):
                client.put("default", "clip", data, **condition)
        with pytest.raises(reckon.ConditionFailedError):
            client.delete("default", "clip", if_version=version + 1)
        assert client.put("default", "clip", data, if_version=version) > version
        client.delete("default", "clip")
    assert client.epoch > 0


def test_put_accepts_any_bytes_like_object(python_client):
    strided = memoryview(os.urandom(4 * MIB))[::2]
    matrix = memoryview(b"abcdef").cast("B", (2, 3))
    for data in (bytearray(b"abc"), array.array("d", [1.5, 2]), array.array("i"), strided, matrix):
        python_client.put("default", "key", data)
        assert python_client.get("default", "key") == bytes(data)


def test_each_failure_raises_its_exception_class(reckon, python_client, cluster, tmp_path):
    client = python_client
    for method in (client.get, client.stat, client.delete, client.open_reader):
        with pytest.raises(reckon.NotFoundError) as raised:
            method("default", b"absent\xff")
    assert type(pickle.loads(pickle.dumps(raised.value))) is reckon.NotFoundError
    with pytest.raises(reckon.PoolNotFoundError, match="absent"):
        client.get("absent", "key")
    with pytest.raises(reckon.Error, match="absent.toml"):
        reckon.Client(tmp_path / "absent.toml")
    for name, value, error_type in [
        ("key", "", ValueError), ("key", "k" * 1025, ValueError), ("key", 7, TypeError),
        ("metadata", {"name": "v" * 9000}, ValueError), ("metadata", {"name": 7}, TypeError),
        ("if_version", -1, ValueError), ("timeout", float("nan"), ValueError),
        ("timeout", "10s", TypeError),
    ]:
        with pytest.raises(error_type, match=name):
            client.put(**{"pool": "default", "key": "key", "data": b"", name: value})
    with pytest.raises(TypeError, match="bytes-like"):
        client.put("default", "key", "text")

    cluster.run_cli("key", "create", "reader", "--read", "*", "--output", tmp_path / "reader.toml")
    with pytest.raises(reckon.AccessDeniedError):
        reckon.Client(tmp_path / "reader.toml").put("default", "key", b"")

    client.put("default", "key", b"", timeout=float("inf"))
    cluster.control_daemons("pause", cluster.daemons)
    with pytest.raises(reckon.OutcomeUnknownError):
        client.put("default", "key", b"", timeout=0.5)
    with pytest.raises(reckon.UnavailableError):
        client.get("default", "key", timeout=0.2)
    client.close()
    with pytest.raises(reckon.InvalidArgumentError, match="closed"):
        client.get("default", "key")


def test_listing_pages_through_keys_that_many_threads_wrote(python_client):
    client = python_client
    keys = ["a", *(f"b/{index:04}" for index in range(1500)), "c", "d/é", "d/\udcff"]
    with ThreadPoolExecutor(40) as executor:
        versions = list(executor.map(lambda key: client.put("default", key, b"x"), keys))
    assert client.get("default", b"d/\xff") == b"x"
    assert list(client.list("default")) == keys
    assert list(client.list("default", "b/", start_after="b/1497")) == ["b/1498", "b/1499"]
    assert list(client.list("default", delimiter="/")) == ["a", "b/", "c", "d/"]
    listed = [(entry.key, entry.stat.version) for entry in client.list_objects("default")]
    assert listed == list(zip(keys, versions))


def test_streams_agree_with_a_file_in_memory(python_client):
    generator = random.Random(1)
    sizes = [0, 1, 1000, 70_000, MIB, MIB + 7]
    content = bytearray()
    with python_client.open_writer("default", "film") as writer:
        for size in generator.choices(sizes, k=30):
            buffer = bytearray(generator.randbytes(size))
            assert writer.write(buffer) == size
            content += buffer
            buffer[:] = bytes(size)
        assert writer.tell() == len(content)

    expected = io.BytesIO(content[5:-5])
    with python_client.open_reader("default", "film", 5, len(content) - 10) as reader:
        assert reader.stat.version == writer.version
        for size in generator.choices([*sizes, -1], k=60):
            assert reader.read(size) == expected.read(size)
            assert reader.readline() == expected.readline()
            target = generator.choice([
                (generator.randrange(len(content)), io.SEEK_SET), (0, io.SEEK_CUR),
                (20_000, io.SEEK_CUR), (-100, io.SEEK_END),
            ])
            assert reader.seek(*target) == expected.seek(*target)


def test_streams_work_with_standard_wrappers(python_client):
    client = python_client
    with client.open_writer("default", "zip") as writer, zipfile.ZipFile(writer, "w") as archive:
        archive.writestr("name", "content")
    assert zipfile.ZipFile(client.open_reader("default", "zip")).read("name") == b"content"
    with client.open_writer("default", "gzip") as writer, gzip.open(writer, "wt") as text:
        text.write("content")
    assert gzip.open(client.open_reader("default", "gzip")).read() == b"content"
    with client.open_writer("default", "text") as writer, io.TextIOWrapper(writer) as text:
        text.write("1\n2\n")
    assert list(io.TextIOWrapper(client.open_reader("default", "text"))) == ["1\n", "2\n"]


@pytest.mark.parametrize("size", [10, 3 * MIB])
def test_an_unfinished_writer_commits_nothing(reckon, python_client, size):
    version = python_client.put("default", "film", b"original")

    def start_write():
        writer = python_client.open_writer("default", "film")
        writer.write(bytes(size))
        return writer

    with pytest.raises(EOFError), start_write():
        raise EOFError
    with pytest.raises(EOFError), start_write() as writer, io.TextIOWrapper(writer):
        raise EOFError
    with pytest.raises(reckon.InvalidArgumentError, match="has failed"), start_write() as writer:
        with pytest.raises(TypeError):
            writer.write("text")
    with pytest.raises(reckon.InvalidArgumentError, match="discarded"):
        start_write().close()
    with start_write() as writer:
        writer.abort()
    with pytest.warns(RuntimeWarning, match="discarded"):
        start_write()
    with pytest.warns(RuntimeWarning, match="discarded"), gzip.open(start_write(), "wb") as file:
        file.write(b"content")
    assert python_client.stat("default", "film").version == version


@pytest.mark.parametrize("size", [MIB // 2, 2 * MIB])
@pytest.mark.parametrize("change", ["put", "delete"])
def test_seek_within_10_s_of_an_overwrite_reads_the_opened_version(python_client, size, change):
    data = os.urandom(size)
    python_client.put("default", "film", data)
    with python_client.open_reader("default", "film", offset=7, length=size - 10) as reader:
        if change == "put":
            python_client.put("default", "film", b"1" * size)
        else:
            python_client.delete("default", "film")
        for position in (size // 2, 1, size - 20, size // 2 - 8, 0):
            reader.seek(position)
            assert reader.read(20_000) == data[7:-3][position:position + 20_000]


def test_seeking_never_mixes_versions(python_client):
    python_client.put("default", "film", bytes(3 * MIB))
    with python_client.open_reader("default", "film") as reader:
        python_client.put("default", "film", b"1" * 3 * MIB)
        # Without a reader, the old version is collected after 10 s.
        for pause_s in (0, 1, 13):
            time.sleep(pause_s)
            for position in (2 * MIB, 0):
                reader.seek(position)
                assert reader.read(1) == bytes(1)


def test_reader_of_a_version_that_is_too_large_to_retain_fails(reckon, start_cluster):
    # Readers may retain 2% of a store.
    cluster = start_cluster("--set=store.capacity=256MiB", monitor_count=1, node_count=3)
    with reckon.Client(cluster.config_path) as client:
        client.put("default", "film", bytes(8 * MIB))
        with client.open_reader("default", "film") as reader:
            overwrite_time = time.monotonic()
            client.put("default", "film", b"1" * 8 * MIB)
            with pytest.raises(reckon.ObjectChangedError):
                while time.monotonic() < overwrite_time + TIMEOUT_S:
                    for position in (7 * MIB, 0):
                        reader.seek(position)
                        assert reader.read(1) == bytes(1)
                    time.sleep(0.2)
            assert time.monotonic() >= overwrite_time + 10
