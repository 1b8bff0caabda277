"""Writes a fixture for test_format_fixtures.py with the current build.

    /usr/bin/python3 tests/cluster/write_format_fixture.py tests/cluster/fixtures/VERSION.tar.xz

The archive has the directories of one monitor and one storage node, as SIGKILL left them, their
configuration files, and expected.json. Its secrets belong to no other cluster.
"""

import argparse
import hashlib
import json
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.gateway import Gateway
from harness.local_cluster import BASE_PORTS, LocalCluster
from harness.processes import wait_until

MIB = 1 << 20
# These hold no state, and some name the machine's paths.
EXCLUDED_PATTERNS = ["logs", "pid", "metrics-address", "reserve", "LOG*", "gateway-*.toml"]


def make_content(name, size):
    """Compresses well, and still differs between objects and between the chunks of one."""
    block = hashlib.shake_128(f"{name} {size}".encode()).digest(251)
    return (block * (size // len(block) + 1))[:size]


class FixtureWriter:
    def __init__(self, cluster):
        self.cluster = cluster
        [self.monitor], [self.node] = cluster.monitors, cluster.nodes
        self.expected = {"objects": {}, "deleted_versions": {}}

    def put_object(self, name, size, *options):
        content = make_content(name, size)
        self.cluster.run_cli("put", name, "-", *options, stdin=content)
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

    def write_snapshot(self):
        """Each change of the keys logs all of them, so a large key soon causes a snapshot."""
        self.cluster.run_cli("key", "create", "reader", "--read=default",
                             "--output", self.cluster.directory / "reader.toml")
        self.cluster.run_cli("key", "create", "padding", "--read", "x" * 100_000)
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
        for key in self.cluster.query_json("key", "list"):
            if key["name"].startswith("gateway-"):
                self.cluster.run_cli("key", "revoke", key["name"])

    def write_log_tails(self):
        self.write_bucket()
        self.restart_node("--set=node.purge_interval=1s")
        self.wait_for_node_metric("store_tombstone_purged")
        self.restart_node()
        self.put_object("default/tail/inline", 4096, "--metadata", "take=3")
        self.put_object("default/tail/chunked", MIB + 1)
        self.put_object("default/checkpoint/overwritten-later", 200)
        self.delete_object("default/checkpoint/deleted-later")
        assert not self.cluster.read_metric(self.node, "reckon_store_checkpoints_total")

    def write_directories(self):
        self.write_checkpoint()
        self.write_snapshot()
        self.write_log_tails()
        self.expected["map"] = self.cluster.query_json("map", "show")
        self.expected["keys"] = self.cluster.query_json("key", "list")
        self.cluster.kill_daemons(self.cluster.daemons)
        (self.cluster.directory / "expected.json").write_text(json.dumps(self.expected, indent=2))


def select_member(member):
    return None if any(map(Path(member.name).match, EXCLUDED_PATTERNS)) else member


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("archive_path", help="must not exist")
    archive_path = parser.parse_args().archive_path
    with TemporaryDirectory() as directory, LocalCluster(Path(directory), 1, 1) as cluster:
        # The monitor's state fixes its port. Other tests take this range last.
        cluster.create(base_ports=BASE_PORTS[-1:])
        FixtureWriter(cluster).write_directories()
        with tarfile.open(archive_path, "x:xz") as archive:
            for path in sorted(cluster.directory.iterdir()):
                archive.add(path, path.name, filter=select_member)


if __name__ == "__main__":
    main()
