"""Deletion, re-creation and limits of pools, through every interface."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.gateway import Gateway, create_credentials, expect_error
from harness.processes import ExitCode, run_command, wait_until


def create_pool(cluster, name="videos"):
    cluster.run_cli("pool", "create", name, "--pgs", 4)


def recreate_pool(cluster, name="videos"):
    cluster.run_cli("pool", "delete", name, "--delete-objects", "--timeout=60s")
    create_pool(cluster, name)


def list_pools(cluster):
    return {pool["name"]: pool for pool in cluster.query_json("pool", "list")}


def partition_hosts(cluster, first_side, second_side):
    links = [(first, second) for first in first_side for second in second_side]
    cluster.network.block_links(links + [link[::-1] for link in links])


def test_first_call_after_a_recreation_reaches_the_new_pool(cluster, reckon, python_client, s3):
    create_pool(cluster)
    old_version = python_client.put("videos", "key", b"old")
    s3.head_object(Bucket="videos", Key="key")

    recreate_pool(cluster)
    s3.put_object(Bucket="videos", Key="key", Body=b"new")
    assert python_client.get("videos", "key") == b"new"
    with pytest.raises(reckon.ConditionFailedError):
        python_client.put("videos", "key", b"stale", if_version=old_version)

    recreate_pool(cluster)
    python_client.put("videos", "other", b"data")
    assert s3.get_object(Bucket="videos", Key="other")["Body"].read() == b"data"

    recreate_pool(cluster)
    assert s3.list_objects_v2(Bucket="videos")["KeyCount"] == 0
    assert list(python_client.list("videos")) == []


def test_deletion_and_a_concurrent_put_never_both_succeed(cluster, reckon, python_client):
    def run_race(index):
        name = f"pool-{index}"
        create_pool(cluster, name)
        assert list(python_client.list(name)) == []
        with ThreadPoolExecutor(1) as executor:
            deletion = executor.submit(cluster.run_cli, "pool", "delete", name, "--timeout=60s",
                                       expected_exit_code=None)
            time.sleep(index / 2000)
            try:
                python_client.put(name, "key", b"data", timeout=60)
            except reckon.PoolNotFoundError:
                assert deletion.result().returncode == 0
                return "deleted"
        assert b"has objects" in deletion.result().stderr
        assert python_client.get(name, "key") == b"data"
        return "kept"

    with ThreadPoolExecutor(5) as executor:
        print(list(executor.map(run_race, range(100))))


def test_name_stays_reserved_while_isolated_replicas_serve(start_routed_cluster):
    cluster = start_routed_cluster()
    put_object = cluster.start_interactive_client()
    put_object("key", "first")
    replicas = cluster.locate_replicas("key")
    partition_hosts(cluster, replicas, set(cluster.daemons) - set(replicas))

    cluster.run_cli("pool", "delete", "default", "--delete-objects", "--timeout=3s",
                    expected_exit_code=ExitCode.UNAVAILABLE)
    cluster.run_cli("pool", "create", "default", expected_exit_code=ExitCode.UNAVAILABLE)
    assert list_pools(cluster)["default"]["state"] == "deleting"
    # The warning names the nodes only once they are marked down.
    wait_until(lambda: b"is being deleted: waiting for nodes" in cluster.run_cli("status").stdout,
               "the status to name the isolated nodes")

    cluster.network.unblock_all_links()
    wait_until(lambda: not list_pools(cluster), "the deletion to finish")
    create_pool(cluster, "default")
    cluster.wait_until_healthy()
    put_object("key", "second")
    assert cluster.get_object("key") == b"second"


def test_outdated_public_flag_does_not_open_a_recreated_bucket(start_routed_cluster):
    cluster = start_routed_cluster(node_count=3)
    gateway = Gateway(cluster)
    owner = create_credentials(cluster, "owner", "--role=admin")
    gateway.credentials = owner

    def send_request(target, *options):
        result = run_command(*cluster.get_command_prefix("load"), "curl", "--silent", "--noproxy",
                             "*", "--write-out", "%{stderr}%{json}", *options, gateway.url + target)
        return json.loads(result.stderr)["http_code"]

    headers = gateway.sign_headers("PUT", "/default?acl", {"x-amz-acl": "public-read"})
    options = [f"-H{name}: {value}" for name, value in headers.items()]
    assert send_request("/default?acl", "-XPUT", *options) == 200
    cluster.put_object("key", b"public")
    assert send_request("/default/key") == 200

    partition_hosts(cluster, ["load"], cluster.monitors)
    recreate_pool(cluster, "default")
    cluster.put_object("key", b"private")
    assert [send_request("/default/key") for _ in range(2)] == [503, 503]
    cluster.network.unblock_all_links()
    wait_until(lambda: send_request("/default/key") == 403, "the gateway's directory")


def test_deleted_bucket_leaves_no_pg(cluster, s3):
    def count_pgs():
        return sum(cluster.read_metric(node, "node_pgs") for node in cluster.nodes)

    initial_pg_count = count_pgs()
    s3.create_bucket(Bucket="videos")
    s3.create_multipart_upload(Bucket="videos", Key="unfinished")
    assert count_pgs() > initial_pg_count
    s3.delete_bucket(Bucket="videos")
    assert list(list_pools(cluster)) == ["default"]
    wait_until(lambda: count_pgs() == initial_pg_count, "the nodes to release the pgs")


def test_pool_above_the_pg_limit_is_refused(cluster):
    result = cluster.run_cli("pool", "create", "large", "--pgs", 2**17, expected_exit_code=1)
    assert b"the limit is 40000" in result.stderr
    with expect_error("TooManyBuckets"):
        gateway = Gateway(cluster, f"gateway.bucket_pg_count={2**17}")
        gateway.create_client().create_bucket(Bucket="large")
    assert list(list_pools(cluster)) == ["default"]


def test_pool_at_its_quota_refuses_only_puts(cluster, reckon, python_client, s3):
    def is_put_accepted():
        try:
            return bool(python_client.put("videos", "empty", b""))
        except reckon.NoSpaceError as error:
            assert "quota" in str(error)
            return False

    def fill_pool():
        python_client.put("videos", "large", bytes(3 * 2**20))
        wait_until(lambda: not is_put_accepted(), "the quota to apply")

    create_pool(cluster)
    upload = {"Bucket": "videos", "Key": "unfinished"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    assert cluster.query_json("pool", "set", "videos", "--quota=3MiB")["quota_bytes"] == 3 * 2**20
    fill_pool()
    assert list_pools(cluster)["videos"]["state"] == "full"
    with expect_error("InsufficientCapacity"):
        s3.put_object(Bucket="videos", Key="empty")
    s3.abort_multipart_upload(**upload)
    python_client.put("default", "key", b"data")
    python_client.delete("videos", "large")
    wait_until(is_put_accepted, "puts to resume after a delete")

    cluster.wait_until_healthy()
    fill_pool()
    cluster.run_cli("pool", "set", "videos", "--quota=0")
    wait_until(is_put_accepted, "puts to resume without a quota")
    cluster.run_cli("pool", "set", "videos", "--quota=much", expected_exit_code=2)


def test_protected_pool_is_not_deleted_and_the_log_names_each_key(cluster, gateway, s3):
    assert cluster.query_json("pool", "set", "default", "--protected", "on")["protected"]
    result = cluster.run_cli("pool", "delete", "default", "--delete-objects", expected_exit_code=4)
    assert b"--protected off" in result.stderr
    with expect_error("AccessDenied"):
        s3.delete_bucket(Bucket="default")
    cluster.run_cli("pool", "set", "default", "--protected", "off")
    cluster.run_cli("pool", "delete", "default")

    changes = cluster.query_json("log", "--limit", 6)
    assert [(change["key"], change["change"], not change["error"]) for change in changes] == [
        ("admin", 'set pool "default" (id 1) protected=true', True),
        ("admin", 'delete pool "default" (id 1) with its objects', False),
        (f"gateway-{gateway.port}", 'delete pool "default" (id 1)', False),
        ("admin", 'set pool "default" (id 1) protected=false', True),
        ("admin", 'delete pool "default" (id 1)', True),
        (None, 'finish deleting pool "default" (id 1)', True),
    ]
    assert changes[2]["user_key"] == gateway.credentials.access_key


def test_key_update_applies_to_open_connections(cluster, reckon, gateway):
    config_path = cluster.directory / "user.toml"
    s3 = gateway.create_client(
        create_credentials(cluster, "user", "--write=default", "--output", config_path))
    with reckon.Client(config_path) as client:
        client.put("default", "key", b"data")
        cluster.run_cli("key", "update", "user", "--read=default")
        assert client.get("default", "key") == b"data"
        with pytest.raises(reckon.AccessDeniedError):
            client.put("default", "key", b"other")
    assert s3.get_object(Bucket="default", Key="key")["Body"].read() == b"data"

    for command in (["create", "tenant"], ["update", "user"]):
        result = cluster.run_cli("key", *command, "--read=videos,photos", expected_exit_code=2)
        assert b"applies to a pool" in result.stderr
    cluster.run_cli("key", "update", "absent", "--read=*", expected_exit_code=3)


def test_open_upload_counts_toward_the_quota(cluster, s3):
    def is_part_refused():
        try:
            s3.upload_part(**upload, PartNumber=2, Body=b"")
        except s3.exceptions.ClientError as error:
            assert error.response["Error"]["Code"] == "InsufficientCapacity"
            return True

    create_pool(cluster)
    upload = {"Bucket": "videos", "Key": "large"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=bytes(6 * 2**20))["ETag"]
    cluster.run_cli("pool", "set", "videos", "--quota=5MiB")
    wait_until(is_part_refused, "the quota to apply")
    assert "reached its quota" in str(cluster.query_json("status")["warnings"])
    pool = list_pools(cluster)["videos"]
    assert (pool["size_bytes"], pool["upload_bytes"]) == (0, 6 * 2**20)

    s3.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    wait_until(lambda: list_pools(cluster)["videos"]["size_bytes"], "the members to commit")
    pool = list_pools(cluster)["videos"]
    assert (pool["size_bytes"], pool["upload_bytes"]) == (6 * 2**20, 0)


def test_bucket_cannot_be_recreated_without_its_quota(cluster, s3):
    create_pool(cluster)
    cluster.run_cli("pool", "set", "videos", "--quota=5MiB")
    with expect_error("AccessDenied"):
        s3.delete_bucket(Bucket="videos")
    cluster.run_cli("pool", "delete", "videos")
