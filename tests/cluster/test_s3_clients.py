"""Debian's S3 clients against the gateway, over HTTP and HTTPS."""

import os

import pytest

from harness.gateway import ISOLATED_AWS_ENVIRONMENT, Gateway
from harness.processes import run_command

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


def test_rclone(gateway, run_client, source_directory):
    options = ["--s3-provider=Other", "--s3-env-auth", f"--s3-endpoint={gateway.url}",
               "--s3-upload-cutoff=8M", "--retries=1", "--low-level-retries=1"]
    options += [f"--ca-cert={gateway.certificate_path}"] if gateway.certificate_path else []

    def sync_and_check(source, destination):
        run_client("rclone", *options, "sync", source, destination)
        for mode in ([], ["--download"]):
            result = run_client("rclone", *options, "check", *mode, source_directory, destination)
            assert b" 0 differences" in result.stderr and b"not be checked" not in result.stderr

    sync_and_check(source_directory, ":s3:videos/first")
    (source_directory / "a+b").unlink()
    (source_directory / "x&y=z").write_bytes(b"changed")
    os.utime(source_directory / "with space.ts", (1, 1))
    sync_and_check(source_directory, ":s3:videos/first")
    sync_and_check(":s3:videos/first", ":s3:videos/second")


def test_boto3_checksums(s3):
    """boto3 sends a header over HTTP, and an aws-chunked body with a trailer over HTTPS."""
    content = os.urandom(3 << 20)
    for algorithm in ("CRC32", "CRC32C", "SHA1", "SHA256"):
        put = s3.put_object(Bucket="default", Key="key", Body=content, ChecksumAlgorithm=algorithm)
        get = s3.get_object(Bucket="default", Key="key", ChecksumMode="ENABLED")
        assert get["Body"].read() == content
        assert get[f"Checksum{algorithm}"] == put[f"Checksum{algorithm}"]
        assert "ContentEncoding" not in get
