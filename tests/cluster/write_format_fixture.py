"""Writes a fixture for test_format_fixtures.py with the build in RECKON_BUILD_DIRECTORY.

    /usr/bin/python3 tests/cluster/write_format_fixture.py tests/cluster/fixtures/VERSION.tar.xz

The archive has the directories of the daemons, as SIGKILL left them, their configuration files, and
expected.json. Its secrets belong to no other cluster.
"""

import argparse
import hashlib
import importlib
import json
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.gateway import Gateway
from harness.local_cluster import BASE_PORTS, LocalCluster
from harness.processes import ExitCode, wait_until

MIB = 1 << 20
# These hold no state, and some name the machine's paths.
EXCLUDED_PATTERNS = ["logs", "pid", "metrics-address", "reserve", "LOG*", "gateway-*.toml"]


def make_content(name, size):
    """Compresses well, and still differs between objects and between the chunks of one."""
    block = hashlib.shake_128(f"{name} {size}".encode()).digest(251)
    return (block * (size // len(block) + 1))[:size]


class FixtureWriter:
    """One monitor and one replica, so that nothing unreadable can be recovered from a peer."""

    monitor_count, node_count = 1, 1
    # The monitors' state fixes their ports. Other tests take these ranges last.
    base_port = BASE_PORTS[-1]
    start_arguments = []

    def __init__(self, cluster):
        self.cluster = cluster
        self.monitor, self.node = cluster.monitors[0], cluster.nodes[0]
        self.expected = {"objects": {}, "deleted_versions": {}}

    def put_object(self, name, size, *options):
        content = make_content(name, size)
        self.cluster.run_cli("put", name, "-", *options, stdin=content)
        self.record_object(name, content)

    def record_object(self, name, content):
        self.expected["objects"][name] = {
            "sha256": hashlib.sha256(content).hexdigest(),
            "stat": self.cluster.query_json("stat", name),
        }

    def delete_object(self, name):
        del self.expected["objects"][name]
        self.expected["deleted_versions"][name] = self.cluster.query_json("delete", name)["version"]

    def restart_node(self, *options):
        self.cluster.run_launcher("restart", "--node", self.node.id, *options)
        self.cluster.wait_until_healthy()

    def wait_for_node_metric(self, name):
        wait_until(lambda: self.cluster.read_metric(self.node, name), name)

    def write_checkpoint(self):
        self.put_object("default/checkpoint/empty", 0)
        self.put_object("default/checkpoint/inline é", 40_000, "--metadata", "title=día", "take=2")
        for name in ("deleted", "deleted-later", "overwritten-later"):
            self.put_object(f"default/checkpoint/{name}", 100)
        self.delete_object("default/checkpoint/deleted")
        self.put_object("default/checkpoint/chunked", 2 * MIB + 1, "--metadata", "codec=h264")
        self.restart_node("--set=store.checkpoint_interval=1MiB")
        self.wait_for_node_metric("reckon_store_checkpoints_total")

    def write_relocation_segment(self):
        """Compaction moves the small objects out of the segments of the deleted ones."""
        for number in range(100):
            self.put_object(f"default/relocated/{number % 5}", 100, "--expires-in=36500d")
            self.put_object(f"default/garbage/{number}", MIB)
        for number in range(100):
            self.delete_object(f"default/garbage/{number}")
        self.wait_for_node_metric("store_relocation_segment_written")
        self.wait_for_node_metric("store_segment_removed")

    def write_snapshot(self):
        """Each change of the keys logs all of them, so a large key soon causes a snapshot."""
        self.cluster.run_cli("key", "create", "reader", "--read=default",
                             "--output", self.cluster.directory / "reader.toml")
        pool_names = [f"{number:064}" for number in range(1500)]
        self.cluster.run_cli("key", "create", "padding", "--read", *pool_names)
        while not self.cluster.read_metric(self.monitor, "paxos_snapshot_saved"):
            self.cluster.run_cli("damping", "off")
        self.cluster.run_cli("key", "revoke", "padding")

    def write_bucket(self):
        """Creates a public bucket with an object and an open multipart upload."""
        gateway = Gateway(self.cluster)
        s3 = gateway.create_client()
        self.cluster.run_cli("pool", "create", "videos", "--replicas=1", "--pgs=4")
        self.put_object("videos/clip", 1000)
        gateway.publish_bucket(self.cluster, "videos")
        upload = {"Bucket": "videos", "Key": "unfinished"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        s3.upload_part(**upload, PartNumber=1, Body=b"first part")
        self.expected["upload"] = upload
        self.write_settings(s3)
        self.write_large_objects(s3, "videos")
        self.revoke_gateway_keys()

    def write_settings(self, s3):
        """Adds CORS rules, pool settings, and a private, tagged object with its receipt."""
        self.cluster.run_cli("pool", "set", "videos", "--protected=on", "--quota=1GiB")
        cors_rules = [{"AllowedOrigins": ["https://player.test"], "AllowedMethods": ["GET"]}]
        s3.put_bucket_cors(Bucket="videos", CORSConfiguration={"CORSRules": cors_rules})
        completion = {"Bucket": "videos", "Key": "private"}
        created = s3.create_multipart_upload(**completion, ACL="private", Tagging="take=4")
        completion["UploadId"] = created["UploadId"]
        content = make_content("videos/private", 2000)
        etag = s3.upload_part(**completion, PartNumber=1, Body=content)["ETag"]
        completion["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        s3.complete_multipart_upload(**completion)
        self.record_object("videos/private", content)
        self.expected |= {"cors_rules": cors_rules, "completion": completion}

    def revoke_gateway_keys(self):
        for key in self.cluster.query_json("key", "list"):
            if key["name"].startswith("gateway-"):
                # An absent daemon does not confirm the revocation.
                self.cluster.run_cli("key", "revoke", key["name"], expected_exit_code=None)

    def write_large_objects(self, s3, bucket):
        """Adds a stream with a lifetime, an object with a replaced part, and a lifecycle rule."""
        self.put_object(f"{bucket}/large/expiring", 9 * MIB + 1, "--expires-in=36500d")
        upload = {"Bucket": bucket, "Key": "large/parts"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        s3.upload_part(**upload, PartNumber=1, Body=make_content("replaced", 5 * MIB))
        contents = [make_content(f"part {number}", 5 * MIB + number) for number in (1, 2, 3)]
        parts = [{"PartNumber": number,
                  "ETag": s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]}
                 for number, content in enumerate(contents, 1)]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.record_object(f"{bucket}/large/parts", b"".join(contents))
        rules = [{"ID": "live", "Filter": {"Prefix": "live/"}, "Status": "Enabled",
                  "Expiration": {"Days": 3}}]
        s3.put_bucket_lifecycle_configuration(Bucket=bucket,
                                              LifecycleConfiguration={"Rules": rules})
        self.expected["lifecycle_rules"] = rules

    def write_log_tails(self):
        self.write_bucket()
        self.restart_node("--set=node.purge_interval=1s")
        self.wait_for_node_metric("store_tombstone_purged")
        self.restart_node()
        self.put_object("default/tail/inline", 4096, "--metadata", "take=3")
        self.put_object("default/tail/chunked", MIB + 1)
        self.put_object("default/tail/expiring", 100, "--expires-in=36500d")
        self.put_object("default/checkpoint/overwritten-later", 200)
        self.delete_object("default/checkpoint/deleted-later")
        assert not self.cluster.read_metric(self.node, "reckon_store_checkpoints_total")

    def write_directories(self):
        self.write_checkpoint()
        self.write_relocation_segment()
        self.write_snapshot()
        self.write_log_tails()
        self.cluster.run_cli("pool", "create", "transient", "--replicas=1", "--pgs=1")
        self.cluster.run_cli("put", "transient/key", "-", "--expires-in=10s", stdin=bytes(2 * MIB))
        self.expected["transient_pool"] = "transient"
        self.expected["map"] = self.cluster.query_json("map", "show")
        self.expected["keys"] = self.cluster.query_json("key", "list")


class DegradedFixtureWriter(FixtureWriter):
    """A cluster with an absent node and monitor, substitutes, a pending write and open uploads."""

    monitor_count, node_count = 3, 4
    base_port = BASE_PORTS[-2]
    start_arguments = ["--racks=4", "--set=store.index=memory",
                       "--set=store.checkpoint_interval=1MiB"]

    def put_small_objects(self, prefix):
        for number in range(30):
            self.put_object(f"default/{prefix}/{number}", 100 + number)

    def skip_epochs(self):
        """Leaves an epoch jump in the Paxos log, and monitor 2 without the later entries."""
        self.cluster.kill_daemons(self.cluster.monitors)
        self.cluster.start_daemons(self.cluster.monitors[:2])
        self.cluster.wait_for_status(lambda status: status["epoch"] > 1_000_000, "the epoch jump")
        self.cluster.wait_for_up_count(4)

    def write_uploads(self):
        s3 = Gateway(self.cluster).create_client()
        self.expected["uploads"] = {}
        for key in ("to-complete", "to-abort"):
            upload = {"Bucket": "default", "Key": key}
            created = s3.create_multipart_upload(**upload, ContentType="video/mp4")
            upload["UploadId"] = created["UploadId"]
            s3.upload_part(**upload, PartNumber=1, Body=make_content(key, 5 * MIB))
            self.expected["uploads"][key] = upload
        self.write_large_objects(s3, "default")
        s3.create_bucket(Bucket="deleted")
        s3.delete_bucket(Bucket="deleted")
        self.revoke_gateway_keys()
        self.expected["token"] = self.cluster.run_cli(
            "gateway", "token", "default/healthy/", "--read", "--expires=1ms"
        ).stdout.decode().strip()

    def write_pending_entry(self):
        """Without the monitors, a paused member keeps the other two from committing."""
        member = self.cluster.locate_replicas("pending")[-1]
        self.cluster.put_object("pending", b"old")
        self.cluster.kill_daemons(self.cluster.monitors[1:])
        self.cluster.control_daemons("pause", [member])
        self.cluster.run_cli("put", "default/pending", "-", "--timeout=5s", stdin=b"new",
                             expected_exit_code=ExitCode.UNAVAILABLE)

    def write_directories(self):
        self.put_small_objects("healthy")
        self.put_object("default/healthy/chunked", 2 * MIB + 1, "--metadata", "codec=h264")
        self.skip_epochs()
        self.cluster.kill_daemons(self.cluster.nodes[-1:])
        self.cluster.wait_for_up_count(3)
        self.write_uploads()
        self.put_small_objects("degraded")
        for number in range(10):
            self.put_object(f"default/healthy/{number}", 200)
            self.delete_object(f"default/healthy/{10 + number}")
        self.write_pending_entry()


class UndecidedFixtureWriter(FixtureWriter):
    """A node has failed between acknowledging a write and learning of its commit. This needs the
    Python package in PYTHONPATH."""

    monitor_count, node_count = 3, 4
    base_port = BASE_PORTS[-3]
    start_arguments = ["--racks=4"]

    def write_directories(self):
        cluster = self.cluster
        cluster.kill_daemons([self.monitor])
        shutil.copytree(cluster.get_data_directory(self.monitor), cluster.directory / "backup")
        cluster.start_daemons([self.monitor])
        cluster.wait_until_healthy()
        members = cluster.locate_replicas("film")
        self.expected = {"member_ids": [node.id for node in members]}
        _, paused_node, failed_node = members
        cluster.run_cli("pool", "create", "single", "--replicas=1")
        sync_key = next(key for key in map(str, range(1000)) if cluster.query_json(
            "locate", f"single/{key}")["replicas"] == [failed_node.id])
        content = make_content("film", 5000)

        def has_entry():
            segments = cluster.get_data_directory(failed_node).glob("segment-*")
            return any(content in path.read_bytes() for path in segments)

        # A paused member delays the commit until the other has acknowledged the entry and failed.
        reckon = importlib.import_module("reckon")
        with reckon.Client(cluster.config_path) as client, ThreadPoolExecutor() as executor:
            client.put("default", "film", b"earlier", timeout=60)
            client.put("single", sync_key, b"", timeout=60)
            cluster.control_daemons("pause", [*cluster.monitors, paused_node])
            put = executor.submit(client.put, "default", "film", content, timeout=60)
            wait_until(has_entry, "the entry")
            client.put("single", sync_key, b"", timeout=60)
            cluster.kill_daemons([failed_node])
            cluster.control_daemons("resume", [paused_node])
            put.result()
            cluster.control_daemons("resume", cluster.monitors)
            for index in range(500):
                client.put("default", str(index), b"later", timeout=60)


class CodedFixtureWriter(FixtureWriter):
    """A 4+3 pool with shards in checkpoints and log tails, moved slots, and uncollected shards."""

    node_count = 8
    base_port = BASE_PORTS[-4]
    start_arguments = ["--racks=8", "--set=store.checkpoint_interval=1MiB"]

    def put_coded_objects(self, prefix):
        for number in range(12):
            self.put_object(f"coded/{prefix}/{number}", 5000 + number, "--metadata", "take=1")
        self.put_object(f"coded/{prefix}/chunked", 6 * MIB + 5000)
        self.put_object(f"coded/{prefix}/expiring", 300_000, "--expires-in=36500d")
        coded_bytes = sum(entry["stat"]["size_bytes"]
                          for entry in self.expected["objects"].values())
        wait_until(lambda: self.cluster.query_json("pool", "list")[1]["coded_bytes"] == coded_bytes,
                   f"{coded_bytes} coded bytes")

    def write_directories(self):
        cluster = self.cluster
        cluster.run_cli("pool", "create", "coded", "--pgs=4", "--erasure-code=4+3",
                        "--encode-after=0", "--min-coded-size=4KiB")
        self.put_coded_objects("checkpoint")
        cluster.run_cli("node", "drain", 7)
        cluster.run_launcher("restart", "--node", *(node.id for node in cluster.nodes),
                             "--set=store.checkpoint_interval=1GiB")
        cluster.wait_until_healthy()
        self.put_coded_objects("tail")
        self.put_object("coded/checkpoint/0", 100)
        self.delete_object("coded/tail/0")
        # Of each prefix, 11 small objects, 7 chunks and the expiring object.
        self.expected["locator_count"] = 2 * 19


class SplitFixtureWriter(CodedFixtureWriter):
    """A 4+3 pool with splits in checkpoints and log tails, and a store that missed the latter.
    A doubling and a change of the replica count are in progress."""

    base_port = BASE_PORTS[-5]

    def split_pool(self, target_count, min_count):
        self.cluster.run_cli("pool", "set", "coded", "--pgs", target_count)
        wait_until(lambda: self.cluster.query_json("map", "show")["pools"][1]["pg_count"]
                   >= min_count, f"{min_count} pgs")

    def write_directories(self):
        cluster = self.cluster
        cluster.run_cli("pool", "create", "coded", "--pgs=1", "--erasure-code=4+3",
                        "--encode-after=0", "--min-coded-size=4KiB")
        self.put_coded_objects("parent")
        self.split_pool(4, min_count=4)
        self.put_coded_objects("checkpoint")
        cluster.run_launcher("restart", "--node", *(node.id for node in cluster.nodes),
                             "--set=store.checkpoint_interval=1GiB")
        cluster.wait_until_healthy()
        absent_id = cluster.query_json("locate", "coded/key")["replicas"][0]
        cluster.kill_daemons([cluster.nodes[absent_id]])
        self.put_object("coded/parent/0", 100)
        self.delete_object("coded/checkpoint/0")
        self.expected["locator_count"] = 2 * 19
        self.split_pool(32, min_count=32)
        cluster.run_cli("pool", "set", "coded", "--replicas=2")
        self.split_pool(64, min_count=33)
        cluster.control_daemons("pause", cluster.monitors)


def select_member(member):
    return None if any(map(Path(member.name).match, EXCLUDED_PATTERNS)) else member


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("archive_path", help="must not exist")
    for option, writer_type in (("--degraded", DegradedFixtureWriter),
                                ("--undecided", UndecidedFixtureWriter),
                                ("--coded", CodedFixtureWriter),
                                ("--split", SplitFixtureWriter)):
        parser.add_argument(option, dest="writer_type", action="store_const", const=writer_type,
                            help=writer_type.__doc__)
    arguments = parser.parse_args()
    writer_type = arguments.writer_type or FixtureWriter
    with TemporaryDirectory() as directory, LocalCluster(
        Path(directory), writer_type.monitor_count, writer_type.node_count
    ) as cluster:
        cluster.create(*writer_type.start_arguments, base_ports=[writer_type.base_port])
        writer = writer_type(cluster)
        writer.write_directories()
        cluster.kill_daemons(cluster.daemons)
        (cluster.directory / "expected.json").write_text(json.dumps(writer.expected, indent=2))
        with tarfile.open(arguments.archive_path, "x:xz") as archive:
            for path in sorted(cluster.directory.iterdir()):
                archive.add(path, path.name, filter=select_member)


if __name__ == "__main__":
    main()
