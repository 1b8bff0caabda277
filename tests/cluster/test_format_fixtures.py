"""This build opens the directories that each release wrote, with write_format_fixture.py."""

import hashlib
import json
import tarfile
import tomllib
from pathlib import Path

import pytest

from harness.gateway import Gateway, expect_error, get_error_code
from harness.local_cluster import LocalCluster, reserve_ports
from harness.processes import ExitCode, wait_until
from write_format_fixture import MIB, make_content

VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0-77e3505f"]
ARCHIVE_NAMES = [f"{version}.tar.xz" for version in VERSIONS]
DEGRADED_ARCHIVE_NAMES = [f"{version}-degraded.tar.xz" for version in VERSIONS]


class UnstartedCluster(LocalCluster):
    reports_witnesses = False

    def create(self, archive_name):
        with tarfile.open(Path(__file__).with_name("fixtures") / archive_name) as archive:
            archive.extractall(self.directory)
        layout = tomllib.loads((self.directory / "cluster.toml").read_text())
        self.enter_context(reserve_ports([layout["base_port"]]))
        self.callback(self.kill_daemons, self.daemons)


class RestoredCluster(UnstartedCluster):
    def create(self, archive_name):
        super().create(archive_name)
        self.run_launcher("start")


def check_monitor_state(cluster, expected):
    for pool in expected["map"]["pools"]:
        pool.update({"protected": False, "quota_bytes": None, "state": "active"} | pool)
        pool.update({"autoscale": False, "target_pg_count": pool["pg_count"],
                     "target_replica_count": pool["replica_count"]} | pool)
        for name in ("erasure_code", "encode_after_s", "min_coded_size_bytes"):
            pool.setdefault(name, None)
    for node in expected["map"]["nodes"]:
        node.update({"zone": None, "slow": False} | node)
    expected["map"]["settings"].setdefault("min_client_level", 0)
    assert cluster.query_json("map", "show", expected["map"]["epoch"]) == expected["map"]
    assert cluster.query_json("node", "show", 0)["store_id"] == (
        expected["map"]["nodes"][0]["store_id"]
    )
    for key in expected["keys"]:
        key.setdefault("no_delete", False)
    assert cluster.query_json("key", "list") == expected["keys"]
    assert not cluster.query_json("damping")["damping"]
    reader_path = cluster.directory / "reader.toml"
    cluster.run_cli("list", "default", config_path=reader_path)
    cluster.run_cli("list", "videos", config_path=reader_path, expected_exit_code=ExitCode.DENIED)


def check_objects(cluster, expected):
    pools = sorted({name.partition("/")[0] for name in expected["objects"]})
    listed_names = [f"{pool}/{entry['key']}" for pool in pools
                    for entry in cluster.query_json("list", pool)["objects"]]
    assert listed_names == sorted(expected["objects"])
    for name, expected_object in expected["objects"].items():
        content = cluster.run_cli("get", name, "-").stdout
        assert hashlib.sha256(content).hexdigest() == expected_object["sha256"], name
        assert cluster.query_json("stat", name) == expected_object["stat"]
    for name in expected["deleted_versions"]:
        cluster.run_cli("stat", name, expected_exit_code=ExitCode.NOT_FOUND)


def check_new_writes(cluster, expected):
    for name, version in expected["deleted_versions"].items():
        assert cluster.query_json("put", name, "-", "--if-absent")["version"] > version
        cluster.run_cli("delete", name)


def check_bucket_settings(gateway, s3, expected):
    assert s3.get_bucket_cors(Bucket="videos")["CORSRules"] == expected["cors_rules"]
    assert gateway.send_request("GET", "/videos/private").status == 403
    tags = s3.get_object_tagging(Bucket="videos", Key="private")["TagSet"]
    assert tags == [{"Key": "take", "Value": "4"}]
    etag = s3.complete_multipart_upload(**expected["completion"])["ETag"]
    assert etag.strip('"') == expected["objects"]["videos/private"]["stat"]["tag"]


def check_lifecycle_rules(s3, bucket, expected):
    # The fixtures before release 0.4 have none.
    if "lifecycle_rules" in expected:
        rules = s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]
        assert rules == expected["lifecycle_rules"]


def check_bucket(cluster, expected):
    gateway = Gateway(cluster)
    s3 = gateway.create_client()
    # Release 0.1 had none of these settings.
    if "completion" in expected:
        check_bucket_settings(gateway, s3, expected)
    check_lifecycle_rules(s3, "videos", expected)
    upload = expected["upload"]
    [part] = s3.list_parts(**upload)["Parts"]
    s3.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
    )
    # An anonymous read succeeds only if the bucket is still public.
    assert gateway.send_request("GET", "/videos/unfinished").content == b"first part"


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_directories_of_a_release_are_read_and_extended(start_cluster, archive_name):
    cluster = start_cluster(archive_name, cluster_type=RestoredCluster, monitor_count=1,
                            node_count=1)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    # A daemon tolerates these kinds of damage, which a changed format would resemble.
    assert not cluster.read_metric(cluster.monitors[0], "paxos_invalid_record")
    assert not cluster.read_metric(cluster.nodes[0], "corrupt")
    check_monitor_state(cluster, expected)
    # The level of release 0.4 is reached without a command, and is not exceeded without one.
    assert cluster.query_json("map", "show")["settings"]["feature_level"] == (
        5 if archive_name.startswith("0.5.") else 4
    )
    check_objects(cluster, expected)

    check_new_writes(cluster, expected)
    cluster.kill_daemons(cluster.daemons)
    cluster.run_launcher("start")
    check_objects(cluster, expected)
    cluster.run_cli("cluster", "finalize")
    check_new_writes(cluster, expected)
    cluster.kill_daemons(cluster.daemons)
    cluster.run_launcher("start")
    check_objects(cluster, expected)
    check_bucket(cluster, expected)
    if pool := expected.get("transient_pool"):
        wait_until(lambda: not cluster.query_json("list", pool)["objects"], "the expiry")


def check_open_uploads(s3, uploads):
    listed = s3.list_multipart_uploads(Bucket="default")["Uploads"]
    assert {entry["UploadId"] for entry in listed} == {u["UploadId"] for u in uploads.values()}
    s3.abort_multipart_upload(**uploads["to-abort"])
    with expect_error("NoSuchUpload"):
        s3.list_parts(**uploads["to-abort"])

    upload = uploads["to-complete"]
    s3.upload_part(**upload, PartNumber=2, Body=b"last part")
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]}
             for part in s3.list_parts(**upload)["Parts"]]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    completed = s3.get_object(Bucket="default", Key="to-complete")
    assert completed["Body"].read() == make_content("to-complete", 5 * MIB) + b"last part"
    assert completed["ContentType"] == "video/mp4"


@pytest.mark.parametrize("archive_name", DEGRADED_ARCHIVE_NAMES)
def test_killed_degraded_cluster_of_a_release_recovers(start_cluster, archive_name):
    cluster = start_cluster(archive_name, cluster_type=RestoredCluster, node_count=4)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    # Two members have the unacknowledged write in their logs, so peering commits it.
    assert cluster.get_object("pending") == b"new"
    cluster.run_cli("delete", "default/pending")
    check_objects(cluster, expected)
    check_new_writes(cluster, expected)
    cluster.wait_until_healthy()
    assert not any(cluster.read_metric(node, "corrupt") for node in cluster.nodes)
    # The migration has counted the part of the open upload.
    assert cluster.query_json("pool", "list")[0]["upload_bytes"] >= 5 * MIB

    # The logs and indexes now mix both formats. Node 3 was absent, and must have caught up.
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.nodes[:2])
    cluster.run_launcher("start")
    check_objects(cluster, expected)

    gateway = Gateway(cluster)
    s3 = gateway.create_client()
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["default"]
    wait_until(lambda: b"deleted" not in cluster.run_cli("pool", "list").stdout,
               "the deletion of the bucket that release 0.1 hid")
    check_open_uploads(s3, expected["uploads"])
    check_lifecycle_rules(s3, "default", expected)
    response = gateway.send_request("GET", "/default/healthy/0",
                                    headers={"Authorization": f"Bearer {expected['token']}"})
    # The gateway checks the expiry time last, after the syntax and the signature.
    assert get_error_code(response) == "ExpiredToken"


@pytest.mark.parametrize("archive_name, pg_count, replica_count", [
    ("0.5.0-3a5d03f2-coded.tar.xz", 4, 3), ("0.5.0-1b3ef4a7-split.tar.xz", 64, 2),
])
def test_killed_coded_pool_is_read_collected_and_repaired(start_cluster, archive_name, pg_count,
                                                          replica_count):
    cluster = start_cluster(archive_name, cluster_type=RestoredCluster, monitor_count=1,
                            node_count=8)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    check_objects(cluster, expected)
    assert not any(cluster.read_metric(node, "corrupt") for node in cluster.nodes)
    check_new_writes(cluster, expected)
    wait_until(lambda: {"pg_count": pg_count, "replica_count": replica_count}.items()
               <= cluster.query_json("pool", "list")[1].items(), "the pool's pending changes")
    cluster.wait_until_healthy()

    def has_only_live_shards():
        # A survey makes the primaries list the garbage that predates their activations.
        cluster.run_cli("node", "ok-to-stop", 0, expected_exit_code=None)
        shard_count = sum(cluster.read_metric(node, "reckon_store_shards")
                          for node in cluster.nodes)
        return shard_count == 7 * expected["locator_count"]

    wait_until(has_only_live_shards, "the collection of the replaced shards")
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories(cluster.nodes[:replica_count - 1])
    cluster.run_launcher("start")
    wait_until(has_only_live_shards, "the repair of the wiped nodes")
    # The shards are no evidence that the wiped nodes have their replicas again.
    cluster.wait_until_healthy()
    cluster.kill_daemons(cluster.nodes[2:replica_count + 1])
    check_objects(cluster, expected)
