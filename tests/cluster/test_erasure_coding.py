"""Erasure-coded pools on real processes, following docs/erasure-coding.md."""

import asyncio
import os
import random
import re
import shutil
import time
from contextlib import suppress

import pytest

from harness.cluster import NO_STALL_MARKS
from harness.gateway import Gateway
from harness.processes import wait_until

KIB = 1024
MIB = 1024 * KIB
MIN_CODED_SIZE = 256 * KIB
DATA_COUNT, PARITY_COUNT = 4, 3
SLOT_COUNT = DATA_COUNT + PARITY_COUNT
# Below the minimum; at it; with padding; one chunk; chunks with a short last one.
SIZES = [1000, MIN_CODED_SIZE - 1, MIN_CODED_SIZE, 700_001, MIB, 3 * MIB + 10, 5 * MIB + 300_000]


@pytest.fixture
def cluster(start_cluster):
    """Each node is a rack. No cache hides a missing shard."""
    return start_cluster("--racks=8", "--set=node.decoded_cache_size=0B", NO_STALL_MARKS,
                         node_count=8)


@pytest.fixture
def client(cluster, reckon):
    with reckon.Client(cluster.config_path) as client:
        yield client


def put_objects(client, sizes=SIZES * 3, prefix="clip"):
    objects = {f"{prefix}-{index}": os.urandom(size) for index, size in enumerate(sizes)}
    for key, content in objects.items():
        client.put("default", key, content, metadata={"name": key}, tag=key, timeout=60)
    return objects


def list_coded_sizes(contents):
    """Returns the size of each stored record that is large enough for encoding."""
    sizes = (min(MIB, len(content) - offset)
             for content in contents for offset in range(0, len(content), MIB))
    return [size for size in sizes if size >= MIN_CODED_SIZE]


def sum_metric(cluster, name, nodes=None):
    return sum(cluster.read_metric(node, name) for node in nodes or cluster.nodes)


def get_pool(cluster):
    return next(pool for pool in cluster.query_json("pool", "list") if pool["name"] == "default")


def wait_for_shard_count(cluster, contents, nodes=None):
    shard_count = SLOT_COUNT * len(list_coded_sizes(contents))
    wait_until(lambda: sum_metric(cluster, "reckon_store_shards", nodes) == shard_count,
               f"exactly {shard_count} shards")


def wait_until_coded(cluster, contents):
    coded_bytes = sum(list_coded_sizes(contents))
    wait_until(lambda: get_pool(cluster)["coded_bytes"] == coded_bytes,
               f"{coded_bytes} coded bytes")
    wait_for_shard_count(cluster, contents)


def enable_coding(cluster):
    cluster.run_cli("pool", "set", "default", f"--erasure-code={DATA_COUNT}+{PARITY_COUNT}",
                    "--encode-after=1s")


def put_coded_objects(cluster, client):
    enable_coding(cluster)
    objects = put_objects(client)
    wait_until_coded(cluster, objects.values())
    return objects


def check_objects(client, objects, pool="default"):
    for key, content in objects.items():
        assert client.get(pool, key, timeout=60) == content, key


def overwrite_in_logs(paths, data):
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b") as segment:
            for match in re.finditer(re.escape(data), segment.read()):
                os.pwrite(segment.fileno(), bytes(len(data)), match.start())
            os.fsync(segment.fileno())


def test_existing_pool_is_converted_without_a_visible_change(cluster, client, reckon):
    objects = put_objects(client)
    stats = {key: client.stat("default", key) for key in objects}
    listing = list(client.list_objects("default"))
    content_bytes = sum(map(len, objects.values()))
    wait_until(lambda: get_pool(cluster)["size_bytes"] == content_bytes, "the pool's size")

    enable_coding(cluster)
    wait_until_coded(cluster, objects.values())

    coded_bytes = sum(list_coded_sizes(objects.values()))
    expected_bytes = 3 * (content_bytes - coded_bytes) + coded_bytes * SLOT_COUNT / DATA_COUNT
    wait_until(lambda: sum_metric(cluster, "reckon_store_data_bytes") < 1.01 * expected_bytes,
               "the replacement of every replica")
    assert get_pool(cluster)["size_bytes"] == content_bytes
    assert {key: client.stat("default", key) for key in objects} == stats
    assert list(client.list_objects("default")) == listing
    assert sum_metric(cluster, "reckon_node_coded_reads_total") == 0

    check_objects(client, objects)
    assert sum_metric(cluster, 'reckon_node_coded_reads_total{result="decoded"}') > 0
    generator = random.Random(1)
    for key, content in objects.items():
        assert cluster.get_object(key) == content
        for length in (1, 900, 64 * KIB, 300_000, 2 * MIB):
            offset = generator.randrange(len(content))
            assert client.get("default", key, offset, length) == content[offset:offset + length]
        with client.open_reader("default", key, offset=500) as reader:
            assert reader.read() == content[500:]

    async def get_all():
        async with reckon.AsyncClient(cluster.config_path) as async_client:
            return await asyncio.gather(*(async_client.get("default", key) for key in objects))

    assert asyncio.run(get_all()) == list(objects.values())


def test_s3_clients_see_no_difference(cluster):
    gateway = Gateway(cluster, "gateway.cache_size=0B")
    s3 = gateway.create_client()
    single, parts = os.urandom(700_001), [os.urandom(5 * MIB), os.urandom(400_000)]
    s3.put_object(Bucket="default", Key="single", Body=single, Metadata={"a": "b"})
    upload = {"Bucket": "default", "Key": "parts"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etags = [s3.upload_part(**upload, PartNumber=number, Body=part)["ETag"]
             for number, part in enumerate(parts, 1)]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [
        {"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, 1)]})
    objects = {"single": single, "parts": b"".join(parts)}

    def describe_objects():
        heads = [s3.head_object(Bucket="default", Key=key) | {"ResponseMetadata": None}
                 for key in objects]
        return heads, s3.list_objects_v2(Bucket="default")["Contents"]

    def get_body(key, **options):
        return s3.get_object(Bucket="default", Key=key, **options)["Body"].read()

    description = describe_objects()
    enable_coding(cluster)
    wait_until_coded(cluster, [single, *parts])
    assert describe_objects() == description

    for (key, content), head in zip(objects.items(), description[0]):
        assert get_body(key, IfMatch=head["ETag"]) == content
        assert get_body(key, Range="bytes=175000-525000") == content[175_000:525_001]
        source = {"Bucket": "default", "Key": key}
        if key == "parts":
            s3.put_object_tagging(**source, Tagging={"TagSet": [{"Key": "k", "Value": "v"}]})
            assert s3.head_object(**source)["ETag"] == head["ETag"]
        s3.copy_object(Bucket="default", Key=f"copy-{key}", CopySource=source)
        assert get_body(f"copy-{key}") == content
        s3.copy_object(**source, CopySource=source, MetadataDirective="REPLACE",
                       Metadata={"c": "d"})
        head = s3.head_object(**source)
        assert head["Metadata"] == {"c": "d"}
        assert get_body(key) == content
        assert gateway.send_signed_request("PUT", f"/default/{key}", b"next",
                                           {"If-Match": head["ETag"]}).status == 200
        assert get_body(key) == b"next"


def test_repeated_reads_come_from_the_cache(start_cluster, reckon):
    cluster = start_cluster("--racks=7", node_count=7)
    enable_coding(cluster)
    with reckon.Client(cluster.config_path) as client:
        objects = put_objects(client, [MIB])
        wait_until_coded(cluster, objects.values())
        for _ in range(30):
            check_objects(client, objects)
    # Each of the three members decodes a record at most twice.
    assert sum_metric(cluster, 'reckon_node_coded_reads_total{result="decoded"}') <= 6


def test_reads_need_any_k_holders(cluster, client, reckon):
    objects = put_coded_objects(cluster, client)
    key = "clip-4"
    members = cluster.locate_replicas(key)
    others = [node for node in cluster.nodes if node not in members]
    cluster.kill_daemons(others[:PARITY_COUNT])
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 5, "three nodes to be down")
    assert client.get("default", key, timeout=60) == objects[key]

    cluster.kill_daemons(others[PARITY_COUNT:])
    with pytest.raises(reckon.UnavailableError):
        client.get("default", key, timeout=2)
    cluster.start_daemons(others)
    cluster.wait_until_healthy()
    check_objects(client, objects)


def test_reads_continue_while_holders_are_paused_or_the_monitors_are_down(cluster, client):
    objects = put_coded_objects(cluster, client)
    cluster.control_daemons("pause", cluster.nodes[:2])
    check_objects(client, objects)
    cluster.control_daemons("resume", cluster.nodes[:2])
    cluster.wait_until_healthy()
    cluster.kill_daemons(cluster.monitors)
    check_objects(client, objects)


def test_shards_survive_a_restart_of_every_daemon(cluster, client):
    objects = put_coded_objects(cluster, client)
    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons(cluster.daemons)
    cluster.wait_until_healthy()
    check_objects(client, objects)


def test_overwrites_deletes_and_expiry_remove_shards(cluster, client, reckon):
    objects = put_coded_objects(cluster, client)
    expiring = os.urandom(MIB)
    client.put("default", "expiring", expiring, expires_in=15)
    wait_until_coded(cluster, [*objects.values(), expiring])

    for index, key in enumerate(list(objects)):
        version = client.stat("default", key).version
        if index % 2:
            client.delete("default", key, if_version=version)
            del objects[key]
        else:
            objects[key] = os.urandom(300_000)
            client.put("default", key, objects[key], if_version=version)
    check_objects(client, objects)
    wait_until_coded(cluster, objects.values())
    assert list(client.list("default")) == sorted(objects)
    with pytest.raises(reckon.NotFoundError):
        client.get("default", "expiring")
    check_objects(client, objects)


def test_open_reader_outlives_the_deletion_of_its_coded_object(cluster, client):
    enable_coding(cluster)
    objects = put_objects(client, [40 * MIB, MIB])
    wait_until_coded(cluster, objects.values())
    with client.open_reader("default", "clip-0") as reader:
        head = reader.read(1000)
        for key in objects:
            client.delete("default", key)
        wait_for_shard_count(cluster, [objects["clip-0"]])
        assert head + reader.read() == objects["clip-0"]


def test_drained_node_passes_on_its_shards(cluster, client):
    objects = put_coded_objects(cluster, client)
    drained, *remaining = cluster.nodes
    assert cluster.read_metric(drained, "reckon_store_shards") > 0
    cluster.run_cli("node", "drain", drained.id)
    wait_until(lambda: cluster.read_metric(drained, "reckon_store_shards") == 0, "the drop")
    wait_for_shard_count(cluster, objects.values())

    # Two more failures leave a replica of each locator.
    cluster.kill_daemons([drained, *remaining[:2]])
    check_objects(client, objects)


def test_shards_of_an_emptied_node_are_reconstructed(cluster, client):
    objects = put_coded_objects(cluster, client)
    for emptied in (cluster.nodes[:2], cluster.nodes[2:4]):
        cluster.kill_daemons(emptied)
        cluster.wipe_directories(emptied)
        cluster.start_daemons(emptied)
        cluster.wait_until_healthy()
        wait_for_shard_count(cluster, objects.values())
    check_objects(client, objects)


def test_corrupt_shards_are_bypassed_and_repaired(cluster, client):
    enable_coding(cluster)
    objects = put_objects(client, [MIB])
    wait_until_coded(cluster, objects.values())
    shard_size = MIB // DATA_COUNT
    for slot in range(PARITY_COUNT):
        overwrite_in_logs(cluster.directory.glob("node-*/segment-*"),
                          objects["clip-0"][slot * shard_size + 5000:][:32])
    check_objects(client, objects)
    wait_until(lambda: sum_metric(cluster, 'reckon_node_shard_operations_total{operation="write"}')
               == SLOT_COUNT + PARITY_COUNT, "the repairs")
    assert sum_metric(cluster, "reckon_store_corrupt_shards") == 0
    check_objects(client, objects)


def test_deleted_pool_leaves_no_shard(cluster, client):
    put_coded_objects(cluster, client)
    cluster.run_cli("pool", "delete", "default", "--delete-objects")
    wait_for_shard_count(cluster, [])


def get_segment_write_times(cluster):
    """Returns None if a segment was removed meanwhile."""
    with suppress(FileNotFoundError):
        return {path: path.stat().st_mtime_ns for node in cluster.nodes
                for path in cluster.get_data_directory(node).glob("segment-*")}


def try_copy_idle_directories(cluster, output_directory):
    """Returns None unless each log was idle when its node was killed, because of STORE-50."""
    write_times = get_segment_write_times(cluster)
    if not write_times or sum_metric(cluster, "reckon_store_write_delay_seconds") > 0:
        return None
    # A summary is due 1 s after a write. A node starts it before it answers a second scrape.
    time.sleep(2)
    if (any(sum_metric(cluster, "reckon_store_write_delay_seconds") > 0 for _ in range(2)) or
            get_segment_write_times(cluster) != write_times):
        return None
    cluster.kill_daemons(cluster.nodes)
    copies = None
    if get_segment_write_times(cluster) == write_times:
        copies = [shutil.copytree(cluster.get_data_directory(node), output_directory / str(node))
                  for node in cluster.nodes]
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_healthy()
    return copies


def test_objects_are_extracted_from_shards(cluster, client, tmp_path):
    objects = put_coded_objects(cluster, client)
    copies = wait_until(lambda: try_copy_idle_directories(cluster, tmp_path), "idle logs")
    # This spans two shards, so only a replica that awaits compaction has it.
    overwrite_in_logs((path for copy in copies for path in copy.glob("segment-*")),
                      objects["clip-4"][MIB // DATA_COUNT - 8:][:16])

    cluster.run_cli("pool", "create", "recovered")
    cluster.run_cli("node", "extract", "--pool=default", "--into=recovered", "--timeout=60s",
                    *copies[2:])
    assert list(client.list("recovered")) == sorted(objects)
    check_objects(client, objects, "recovered")
    assert client.stat("recovered", "clip-4").metadata == {"name": "clip-4"}
