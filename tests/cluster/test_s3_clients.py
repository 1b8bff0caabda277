"""Debian's S3 clients against the gateway, over HTTP and HTTPS."""

import os
import socket
import ssl
from base64 import b64encode
from contextlib import closing
from hashlib import md5
from http.client import HTTPConnection
from pathlib import Path

import pytest

from harness.gateway import ISOLATED_AWS_ENVIRONMENT, Gateway
from harness.processes import TIMEOUT_S, run_command

JAVASCRIPT_DIRECTORY = Path(__file__).parent / "javascript"
SOURCE_TIME_S = 1_600_000_000.25
FILE_SIZES = {
    "empty": 0, "with space.ts": 100, "a+b": 200, "100%25 sure%": 300, "x&y=z": 400,
    "two..dots/..hidden": 500, "видео/日本語.ts": 70_000, "multipart.mp4": 17 << 20,
}


@pytest.fixture(params=["http", "https"])
def gateway(request, cluster, tmp_path):
    if request.param == "http":
        return Gateway(cluster)
    certificate_path, key_path = tmp_path / "certificate.pem", tmp_path / "key.pem"
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway",
                "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate_path,
                "-keyout", key_path)
    return Gateway(cluster, f"tls.certificate={certificate_path}", f"tls.private_key={key_path}",
                   certificate_path=certificate_path)


@pytest.fixture
def source_directory(tmp_path):
    for name, size in FILE_SIZES.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(size))
        # Last-Modified is rounded down; `aws s3 sync` would upload a file of its second twice.
        os.utime(path, (SOURCE_TIME_S, SOURCE_TIME_S))
    return tmp_path / "source"


@pytest.fixture
def run_client(gateway, tmp_path):
    """Returns a function that runs a command with only the gateway's credentials."""
    environment = {
        **ISOLATED_AWS_ENVIRONMENT, "HOME": tmp_path, "LANG": "C.UTF-8", "PATH": "/usr/bin",
        "AWS_ACCESS_KEY_ID": gateway.credentials.access_key,
        "AWS_SECRET_ACCESS_KEY": gateway.credentials.secret_key,
    }
    assignments = [f"{name}={value}" for name, value in environment.items()]
    return lambda *command: run_command("env", "-i", *assignments, *command)


def test_aws_cli(gateway, run_client, source_directory, tmp_path):
    options = [f"--ca-bundle={gateway.certificate_path}"] if gateway.certificate_path else []

    def run_aws(*arguments):
        return run_client("aws", "--endpoint-url", gateway.url, *options, "s3", *arguments).stdout

    run_aws("mb", "s3://videos")
    run_aws("sync", source_directory, "s3://videos/first")
    assert run_aws("sync", source_directory, "s3://videos/first") == b""
    run_aws("mv", "--recursive", "s3://videos/first", "s3://videos/second")
    run_aws("sync", "s3://videos/second", tmp_path / "copy")
    run_command("diff", "-r", source_directory, tmp_path / "copy")
    run_aws("rb", "--force", "s3://videos")
    assert b"videos" not in run_aws("ls")


@pytest.fixture
def run_rclone(gateway, run_client):
    options = ["--s3-provider=Other", "--s3-env-auth", f"--s3-endpoint={gateway.url}",
               "--s3-upload-cutoff=8M", "--retries=1", "--low-level-retries=1"]
    options += [f"--ca-cert={gateway.certificate_path}"] if gateway.certificate_path else []
    return lambda *arguments: run_client("rclone", *options, *arguments)


def test_rclone(run_rclone, source_directory):
    def sync_and_check(source, destination):
        run_rclone("sync", source, destination)
        for mode in ([], ["--download"]):
            result = run_rclone("check", *mode, source_directory, destination)
            assert b" 0 differences" in result.stderr and b"not be checked" not in result.stderr

    sync_and_check(source_directory, ":s3:videos/first")
    (source_directory / "a+b").unlink()
    (source_directory / "x&y=z").write_bytes(b"changed")
    os.utime(source_directory / "with space.ts", (1, 1))
    sync_and_check(source_directory, ":s3:videos/first")
    sync_and_check(":s3:videos/first", ":s3:videos/second")


@pytest.mark.parametrize("gateway", ["http"], indirect=True)
def test_rclone_migrates_a_storage_class(s3, run_rclone):
    s3.put_object(Bucket="default", Key="source/clip", Body=b"clip", StorageClass="STANDARD_IA")
    # rclone 1.60 does not yet forward the class by itself.
    run_rclone("copy", "--metadata", "--disable=Copy", "--s3-storage-class=STANDARD_IA",
               ":s3:default/source", ":s3:default/target")
    assert s3.head_object(Bucket="default", Key="target/clip")["StorageClass"] == "STANDARD_IA"


@pytest.mark.parametrize("gateway", ["http"], indirect=True)
def test_rclone_detects_overwrites_by_other_clients(cluster, python_client, s3, run_rclone,
                                                    tmp_path):
    for content in (os.urandom(2 << 20), os.urandom(2 << 20)):
        cluster.put_object("command", content)
        assert s3.head_object(Bucket="default", Key="command")["ETag"].strip('"') == (
            md5(content).hexdigest())
        python_client.put("default", "library", content)
        run_rclone("sync", "--checksum", ":s3:default", tmp_path / "backup")
        for key in ("command", "library"):
            assert (tmp_path / "backup" / key).read_bytes() == content


def test_md5_is_computed_only_for_small_objects_of_the_library(python_client, s3):
    content = os.urandom(1000)
    python_client.put("default", "small", content)
    python_client.put("default", "large", bytes(8 << 20))
    upload = {"Bucket": "default", "Key": "multipart"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
    s3.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    small_metadata = dict.fromkeys(("md5chksum", "md5chksum-computed"),
                                   b64encode(md5(content).digest()).decode())
    for key, metadata in {"small": small_metadata, "large": {}, "multipart": {}}.items():
        assert s3.head_object(Bucket="default", Key=key)["Metadata"] == metadata


@pytest.mark.parametrize("gateway", ["http"], indirect=True)
def test_rclone_uploads_to_a_public_bucket(cluster, gateway, run_rclone, source_directory):
    gateway.publish_bucket(cluster, "default")
    for prefix, options, expected_status in (("a", [], 403), ("b", ["--s3-acl=public-read"], 200)):
        run_rclone("copy", *options, source_directory, f":s3:default/{prefix}")
        for name in ("empty", "multipart.mp4"):
            response = gateway.send_request("HEAD", f"/default/{prefix}/{name}")
            assert response.status == expected_status


@pytest.mark.parametrize("gateway", ["http"], indirect=True)
def test_s3cmd(gateway, s3, run_client, source_directory, tmp_path):
    def run_s3cmd(*arguments):
        return run_client("s3cmd", "--no-ssl", f"--host={gateway.address}",
                          f"--host-bucket={gateway.address}",
                          f"--access_key={gateway.credentials.access_key}",
                          f"--secret_key={gateway.credentials.secret_key}", *arguments).stdout

    run_s3cmd("mb", "s3://videos")
    run_s3cmd("sync", f"{source_directory}/", "s3://videos/first/")
    run_s3cmd("mv", "--recursive", "s3://videos/first/", "s3://videos/second/")
    s3.put_object_tagging(Bucket="videos", Key="second/a+b",
                          Tagging={"TagSet": [{"Key": "team", "Value": "video"}]})
    run_s3cmd("modify", "--add-header=cache-control:max-age=1", "s3://videos/second/a+b")
    for uri in ("s3://videos", "s3://videos/second/a+b"):
        assert b"FULL_CONTROL" in run_s3cmd("info", uri)
    run_s3cmd("sync", "s3://videos/second/", f"{tmp_path}/copy/")
    run_command("diff", "-r", source_directory, tmp_path / "copy")
    run_s3cmd("rb", "--recursive", "s3://videos")
    assert b"videos" not in run_s3cmd("ls")


@pytest.mark.skipif(not (JAVASCRIPT_DIRECTORY / "node_modules").exists(),
                    reason="run `npm install` in tests/cluster/javascript")
def test_javascript_sdks(gateway, run_client, s3):
    run_client(f"NODE_EXTRA_CA_CERTS={gateway.certificate_path or ''}", "node",
               JAVASCRIPT_DIRECTORY / "clients.mjs", gateway.url)
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["default"]


def test_boto3_checksums(s3):
    """boto3 sends a header over HTTP, and an aws-chunked body with a trailer over HTTPS."""
    content = os.urandom(3 << 20)
    for algorithm in ("CRC32", "CRC32C", "SHA1", "SHA256"):
        put = s3.put_object(Bucket="default", Key="key", Body=content, ChecksumAlgorithm=algorithm)
        get = s3.get_object(Bucket="default", Key="key", ChecksumMode="ENABLED")
        assert get["Body"].read() == content
        assert get[f"Checksum{algorithm}"] == put[f"Checksum{algorithm}"]
        assert "ContentEncoding" not in get


def connect_with_small_window(gateway):
    stream = socket.socket()
    stream.settimeout(TIMEOUT_S)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    stream.connect(("127.0.0.1", gateway.port))
    if gateway.certificate_path:
        context = ssl.create_default_context(cafile=gateway.certificate_path)
        stream = context.wrap_socket(stream, server_hostname="127.0.0.1")
    connection = HTTPConnection(gateway.address)
    connection.sock = stream
    return closing(connection)


def test_responses_are_complete_although_sends_block(gateway):
    content = os.urandom(12 << 20)
    gateway.create_client().put_object(Bucket="default", Key="object", Body=content)

    def request_prefix(connection, size):
        headers = gateway.sign_headers("GET", "/default/object", {"Range": f"bytes=0-{size - 1}"})
        connection.request("GET", "/default/object", headers=headers)
        return connection.getresponse()

    with connect_with_small_window(gateway) as abandoned_connection:
        assert request_prefix(abandoned_connection, len(content)).read(100) == content[:100]
    with connect_with_small_window(gateway) as connection:
        # With TLS 1.3, the records of 64,912 bytes exactly fill the gateway's write buffer.
        for size in (len(content), 1, 16_384, 64_911, 64_912, 64_913, 667_000, len(content)):
            assert request_prefix(connection, size).read() == content[:size]
