"""Keys that are limited to a prefix, or that may not delete, through every interface."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness.gateway import create_credentials, expect_error, get_error_code
from harness.processes import BUILD_DIRECTORY, ExitCode, run_command, wait_until
from test_erasure_coding import enable_coding, wait_until_coded

LARGE_CONTENT = os.urandom(3 << 20)
TENANT_RIGHTS = ("--read=default/own/", "--write=default/own/")
ARCHIVER_RIGHTS = ("--read=default", "--write=default", "--no-delete")
EXPIRY_RULES = {"Rules": [
    {"ID": "all", "Status": "Enabled", "Filter": {"Prefix": "own/"}, "Expiration": {"Days": 1}}]}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(monitor_count=1, node_count=3)


def create_key_config(cluster, name, *rights):
    config_path = cluster.directory / f"{name}.toml"
    cluster.run_cli("key", "create", name, *rights, "--output", config_path)
    return config_path


def create_user_client(cluster, gateway, name, *rights):
    return gateway.create_client(create_credentials(cluster, name, *rights))


def locate_object(key):
    return {"Bucket": "default", "Key": key}


def read_object(s3, key):
    return s3.get_object(**locate_object(key))["Body"].read()


def start_upload(s3, key, content):
    """Returns the arguments that name the upload, and those of its completion."""
    upload = locate_object(key)
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
    return upload, upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}


def expect_denials(*calls):
    for operation, arguments in calls:
        with expect_error("AccessDenied"):
            operation(**arguments)


def test_commands_list_and_validate_rights(cluster):
    cluster.run_cli("key", "create", "user", "--read=*", "--write=default/a/", "--write=logs",
                    "--no-delete")

    def get_rights():
        key, = (key for key in cluster.query_json("key", "list") if key["name"] == "user")
        return key["read"], key["write"], key["no_delete"]

    assert get_rights() == (["*"], ["default/a/", "logs"], True)
    assert b"default/a/,logs (no delete)" in cluster.run_cli("key", "list").stdout
    cluster.run_cli("key", "update", "user", "--write=*/b/")
    assert get_rights() == ([], ["*/b/"], False)

    for rights, message in ((["--read=default", "--no-delete"], b"needs --write"),
                            (["--write=default/"], b"empty prefix"),
                            (["--write=default/a/*"], b"no wildcards"),
                            (["--write=/a"], b"a right applies to a pool"),
                            (["--write=default/" + "a" * 1025], b"the limit is 1024")):
        for command in (["create", "other"], ["update", "user"]):
            assert message in cluster.run_cli("key", *command, *rights, expected_exit_code=2).stderr
    assert get_rights() == ([], ["*/b/"], False)


def test_command_line_with_narrow_keys(cluster, tmp_path):
    path = tmp_path / "content"
    path.write_bytes(LARGE_CONTENT)
    cluster.run_cli("put", "default/other", path)
    tenant = create_key_config(cluster, "tenant", *TENANT_RIGHTS)
    archiver = create_key_config(cluster, "archiver", *ARCHIVER_RIGHTS)

    cluster.run_cli("put", "default/own/a", path, config_path=tenant)
    assert cluster.run_cli("get", "default/own/a", "-", config_path=tenant).stdout == LARGE_CONTENT
    cluster.run_cli("put", "default/own/b", path, config_path=archiver)
    cluster.run_cli("put", "default/own/b", path, "--if-absent", config_path=archiver,
                    expected_exit_code=ExitCode.CONDITION)
    for config_path, *arguments in (
        (tenant, "get", "default/other", "-"),
        (tenant, "stat", "default/other"),
        (tenant, "put", "default/other", path),
        (tenant, "list", "default"),
        (tenant, "delete", "default/o", "--prefix"),
        (tenant, "top"),
        (tenant, "scrub", "status"),
        (archiver, "put", "default/own/a", path),
        (archiver, "put", "default/own/c", path, "--expires-in=1h"),
        (archiver, "delete", "default/own/a"),
        (archiver, "delete", "default/own/", "--prefix"),
    ):
        result = cluster.run_cli(*arguments, config_path=config_path,
                                 expected_exit_code=ExitCode.DENIED)
        assert result.stdout == b"", arguments

    totals = cluster.query_json("delete", "default/own/", "--prefix", config_path=tenant)
    assert totals["object_count"] == 2
    assert cluster.get_object("other") == LARGE_CONTENT


@pytest.mark.parametrize("content", [b"small", LARGE_CONTENT], ids=["small", "large"])
def test_python_with_narrow_keys(cluster, reckon, python_client, content):
    python_client.put("default", "other", content)
    config_path = create_key_config(cluster, "user", *TENANT_RIGHTS)
    with reckon.Client(config_path) as client:
        client.put("default", "own/a", b"replaced")
        version = client.put("default", "own/a", content)
        assert client.get("default", "own/a") == content
        with client.open_reader("default", "own/a", offset=1) as reader:
            assert reader.read() == content[1:]
        assert list(client.list("default", "own/")) == ["own/a"]
        for call in (lambda: client.get("default", "other"),
                     lambda: client.put("default", "other", content),
                     lambda: client.delete("default", "other"),
                     lambda: list(client.list("default"))):
            with pytest.raises(reckon.AccessDeniedError):
                call()

        cluster.run_cli("key", "update", "user", "--write=default/own/", "--no-delete")
        client.put("default", "own/b", content)
        for call in (lambda: client.get("default", "own/a"),
                     lambda: client.put("default", "own/a", content),
                     lambda: client.put("default", "own/a", content, if_version=version),
                     lambda: client.put("default", "own/c", content, expires_in=60),
                     lambda: client.delete("default", "own/a")):
            with pytest.raises(reckon.AccessDeniedError):
                call()
    assert python_client.stat("default", "own/a").version == version
    assert list(python_client.list("default")) == ["other", "own/a", "own/b"]


def test_retries_of_a_key_that_may_not_delete_succeed(start_cluster, reckon):
    cluster = start_cluster("--racks=4", monitor_count=1, node_count=4)
    config_path = create_key_config(cluster, "user", *TENANT_RIGHTS, "--no-delete")
    stop_event = Event()

    def create_objects(client, writer_index, content):
        for index in itertools.count():
            key = f"own/{writer_index}/{index}"
            version = client.put("default", key, content, timeout=60)
            stored = client.get_object("default", key, timeout=60)
            assert (stored.stat.version, stored.data) == (version, content)
            if stop_event.wait(len(content) / (20 << 20)):
                return

    contents = [b"small"] * 6 + [LARGE_CONTENT] * 2
    with reckon.Client(config_path) as client, ThreadPoolExecutor(len(contents)) as executor:
        writers = [executor.submit(create_objects, client, *entry) for entry in enumerate(contents)]
        try:
            cluster.run_cli("pool", "set", "default", "--pgs=128")
            for node in cluster.nodes:
                cluster.kill_daemons([node])
                cluster.start_daemons([node])
                cluster.wait_until_joined([node])
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


def test_narrow_key_reads_coded_objects(start_cluster, reckon):
    cluster = start_cluster("--racks=7", monitor_count=1, node_count=7)
    objects = {"own/inline": LARGE_CONTENT[:700_001], "own/chunked": LARGE_CONTENT}
    with reckon.Client(create_key_config(cluster, "user", *TENANT_RIGHTS, "--no-delete")) as client:
        for key, content in objects.items():
            client.put("default", key, content)
        enable_coding(cluster)
        wait_until_coded(cluster, objects.values())
        for key, content in objects.items():
            with client.open_reader("default", key, offset=1) as reader:
                assert reader.read() == content[1:]
            with pytest.raises(reckon.AccessDeniedError):
                client.put("default", key, LARGE_CONTENT)


def test_cpp_client_with_narrow_keys(cluster, monkeypatch):
    monkeypatch.setenv("RECKON_CONFIG", str(cluster.config_path))
    monkeypatch.setenv("RECKON_NARROW_CONFIG", str(
        create_key_config(cluster, "archiver", *TENANT_RIGHTS, "--no-delete")))
    result = run_command(BUILD_DIRECTORY / "tests/cluster/narrow_key_test", expected_exit_code=None)
    assert result.returncode == 0, result.stdout.decode()


def test_s3_key_with_a_prefix(cluster, gateway, s3):
    s3.put_object(**locate_object("other"), Body=b"secret")
    foreign_upload, foreign_completion = start_upload(s3, "other", b"part")
    tenant = create_user_client(cluster, gateway, "tenant", *TENANT_RIGHTS)
    bucket = {"Bucket": "default"}

    tenant.head_bucket(**bucket)
    tenant.put_object(**locate_object("own/a"), Body=LARGE_CONTENT)
    tenant.copy_object(**locate_object("own/b"), CopySource="default/own/a")
    tenant.put_object_tagging(**locate_object("own/b"), Tagging={"TagSet": []})
    assert read_object(tenant, "own/b") == LARGE_CONTENT
    upload, completion = start_upload(tenant, "own/b", b"part")
    uploads = tenant.list_multipart_uploads(**bucket, Prefix="own/")["Uploads"]
    assert [entry["UploadId"] for entry in uploads] == [upload["UploadId"]]
    assert tenant.list_objects_v2(**bucket, Prefix="own/")["KeyCount"] == 2

    other = locate_object("other")
    expect_denials(
        (tenant.get_object, other),
        (tenant.get_object_tagging, other),
        (tenant.get_object_attributes, other | {"ObjectAttributes": ["ETag"]}),
        (tenant.put_object, other),
        (tenant.delete_object, other),
        (tenant.delete_object_tagging, other),
        (tenant.create_multipart_upload, other),
        (tenant.copy_object, locate_object("own/c") | {"CopySource": "default/other"}),
        (tenant.copy_object, other | {"CopySource": "default/own/a"}),
        (tenant.upload_part_copy, upload | {"PartNumber": 2, "CopySource": "default/other"}),
        (tenant.list_parts, foreign_upload),
        (tenant.abort_multipart_upload, foreign_upload),
        (tenant.complete_multipart_upload, foreign_completion),
        (tenant.list_objects_v2, bucket),
        (tenant.list_objects, bucket | {"Prefix": "o"}),
        (tenant.list_object_versions, bucket),
        (tenant.list_multipart_uploads, bucket),
        (tenant.put_bucket_lifecycle_configuration,
         bucket | {"LifecycleConfiguration": EXPIRY_RULES}),
        (tenant.delete_bucket_cors, bucket),
        (tenant.delete_bucket, bucket),
    )
    tenant.complete_multipart_upload(**completion)
    result = tenant.delete_objects(
        **bucket, Delete={"Objects": [{"Key": "own/a"}, {"Key": "other"}]})
    assert [entry["Key"] for entry in result["Deleted"]] == ["own/a"]
    assert [(entry["Key"], entry["Code"]) for entry in result["Errors"]] == [
        ("other", "AccessDenied")]
    assert read_object(s3, "other") == b"secret"


@pytest.mark.parametrize("content", [b"small", LARGE_CONTENT], ids=["small", "large"])
def test_s3_key_that_may_not_delete(cluster, gateway, s3, content):
    credentials = create_credentials(cluster, "archiver", *ARCHIVER_RIGHTS)
    archiver = gateway.create_client(credentials)
    target, bucket = locate_object("a"), {"Bucket": "default"}
    etag = archiver.put_object(**target, Body=content)["ETag"]
    version = cluster.get_version("a")
    assert archiver.put_object(**target, Body=content)["ETag"] == etag
    for _ in range(2):
        archiver.copy_object(**locate_object("copy"), CopySource="default/a")
    gateway.credentials = credentials
    for headers, code in (({"If-None-Match": "*"}, "PreconditionFailed"),
                          ({"If-Match": etag}, "AccessDenied")):
        response = gateway.send_signed_request("PUT", "/default/a", b"small", headers)
        assert get_error_code(response) == code

    _, completion = start_upload(archiver, "parts", content)
    for _ in range(2):
        archiver.complete_multipart_upload(**completion)
    replacement, replacing_completion = start_upload(archiver, "a", b"other")
    foreign_upload, foreign_completion = start_upload(s3, "new", b"part")
    expect_denials(
        (archiver.put_object, target | {"Body": content + b"!"}),
        (archiver.put_object, target | {"Body": content, "Metadata": {"name": "value"}}),
        (archiver.copy_object, target | {"CopySource": "default/parts", "ContentType": "a/b",
                                         "MetadataDirective": "REPLACE"}),
        (archiver.copy_object,
         target | {"CopySource": "default/a", "MetadataDirective": "REPLACE"}),
        (archiver.complete_multipart_upload, replacing_completion),
        (archiver.delete_object, target),
        (archiver.delete_objects, bucket | {"Delete": {"Objects": [{"Key": "a"}]}}),
        (archiver.put_object_tagging, target | {"Tagging": {"TagSet": []}}),
        (archiver.delete_object_tagging, target),
        (archiver.put_object_acl, target | {"ACL": "private"}),
        (archiver.upload_part, foreign_upload | {"PartNumber": 1}),
        (archiver.complete_multipart_upload, foreign_completion),
        (archiver.abort_multipart_upload, foreign_upload),
        (archiver.put_bucket_lifecycle_configuration,
         bucket | {"LifecycleConfiguration": EXPIRY_RULES}),
        (archiver.delete_bucket_lifecycle, bucket),
        (archiver.delete_bucket, bucket),
    )
    archiver.abort_multipart_upload(**replacement)
    assert cluster.get_version("a") == version
    assert read_object(s3, "a") == content


def test_repeated_put_confirms_no_guess_to_a_key_that_may_not_read(cluster, gateway, s3):
    guesser, other_writer = (
        create_user_client(cluster, gateway, name, "--write=default", "--no-delete")
        for name in ("guesser", "other"))
    s3.put_object(**locate_object("of-owner"), Body=b"1234")
    other_writer.put_object(**locate_object("of-other"), Body=b"1234")
    for _ in range(2):
        guesser.put_object(**locate_object("own"), Body=b"1234")
    s3.copy_object(**locate_object("copy"), CopySource="default/own")
    for key in ("of-owner", "of-other", "copy"):
        for metadata in ({}, {"x-amz-writer": "other"}):
            with expect_error("AccessDenied"):
                guesser.put_object(**locate_object(key), Body=b"1234", Metadata=metadata)
    assert s3.head_object(**locate_object("own"))["Metadata"] == {}
    # The largest metadata leaves no room for the name of the writer.
    largest_put = locate_object("largest") | {
        "Body": b"1234", "Metadata": {"a": "x" * 8063}, "ChecksumAlgorithm": "SHA256"}
    guesser.put_object(**largest_put)
    assert s3.head_object(**locate_object("largest"))["Metadata"] == largest_put["Metadata"]
    expect_denials((guesser.put_object, largest_put))


def test_token_has_no_more_rights_than_its_key(cluster, gateway):
    config_path = create_key_config(cluster, "user", *TENANT_RIGHTS, "--no-delete")
    token = cluster.query_json("gateway", "token", "default", "--read", "--write",
                               config_path=config_path)["token"]

    def send_request(method, path, body=None):
        return gateway.send_request(method, path, body, {"Authorization": f"Bearer {token}"})

    assert send_request("PUT", "/default/own/a", b"data").status == 200
    for request in (("PUT", "/default/own/a", b"other"), ("DELETE", "/default/own/a"),
                    ("PUT", "/default/other", b""), ("GET", "/default/other"), ("GET", "/default")):
        assert get_error_code(send_request(*request)) == "AccessDenied", request
    assert send_request("GET", "/default/own/a").content == b"data"


def test_put_in_progress_cannot_overwrite_after_its_key_is_narrowed(cluster, gateway):
    cluster.put_object("a", b"original")

    def generate_body():
        yield b"started "
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes"), "the put to start")
        cluster.run_cli("key", "update", gateway.credentials.access_key, *ARCHIVER_RIGHTS)
        yield b"earlier"

    response = gateway.send_signed_request("PUT", "/default/a", generate_body())
    assert get_error_code(response) == "AccessDenied"
    assert cluster.get_object("a") == b"original"


def test_lifecycle_rules_of_a_protected_pool_need_an_admin_key(cluster, gateway, s3):
    arguments = {"Bucket": "default", "LifecycleConfiguration": EXPIRY_RULES}
    cluster.run_cli("pool", "set", "default", "--protected=on")
    expect_denials((s3.put_bucket_lifecycle_configuration, arguments))
    admin = create_user_client(cluster, gateway, "s3-admin", "--role=admin")
    admin.put_bucket_lifecycle_configuration(**arguments)
    s3.delete_bucket_lifecycle(Bucket="default")
    with expect_error("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket="default")
