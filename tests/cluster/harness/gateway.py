"""An S3 gateway process, and clients that can reach nothing but it."""

import os
import re
from contextlib import closing, contextmanager
from http.client import HTTPConnection

import boto3
import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

from harness.local_cluster import reserve_ports
from harness.metrics import read_metric
from harness.processes import RECKON, TIMEOUT_S, start_process, wait_until

REGION = "us-east-1"
# For requests that wait for stopped nodes, whose return has no time bound on a busy machine.
LONG_TIMEOUT_OPTIONS = ("--timeout=60s",)
ISOLATED_AWS_ENVIRONMENT = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AWS_DEFAULT_REGION": REGION,
}
os.environ.update(ISOLATED_AWS_ENVIRONMENT)


def create_credentials(cluster, name, *options):
    key = cluster.query_json("key", "create", name, *options)
    return Credentials(key["access_key_id"], key["secret_access_key"])


def create_s3_client(url, credentials, certificate_path=None):
    """Returns a boto3 client that never retries."""
    return boto3.client(
        "s3", endpoint_url=url, region_name=REGION,
        aws_access_key_id=credentials.access_key, aws_secret_access_key=credentials.secret_key,
        verify=certificate_path and str(certificate_path),
        config=Config(signature_version="s3v4", retries={"max_attempts": 0}, proxies={},
                      s3={"addressing_style": "path"}, max_pool_connections=32),
    )


@contextmanager
def expect_error(code):
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code, caught.value


class Gateway:
    """Runs with its own gateway key until the cluster's context exits.

    `credentials` may read and write every bucket.
    """

    def __init__(self, cluster, *settings, certificate_path=None, program=RECKON, options=()):
        self.port = cluster.enter_context(reserve_ports()).getsockname()[1] - 1
        self.address = f"127.0.0.1:{self.port}"
        self.url = f"{'https' if certificate_path else 'http'}://{self.address}"
        self.certificate_path = certificate_path
        name = f"gateway-{self.port}"
        config_path = cluster.directory / f"{name}.toml"
        cluster.run_cli("key", "create", name, "--role=gateway", "--output", config_path)
        self.credentials = create_credentials(cluster, f"{name}-user", "--read=*", "--write=*")

        self.log_path = cluster.directory / "logs" / f"{name}.log"
        with self.log_path.open("w") as log:
            self.process = cluster.enter_context(start_process(
                *cluster.get_command_prefix("load"),
                program, "gateway", "run", "--config", config_path, "--listen", self.address,
                *options, *(f"--set={setting}" for setting in settings), stderr=log,
            ))
        self.metrics_address = wait_until(self.find_metrics_address, "the gateway to start")

    def find_metrics_address(self):
        assert self.process.poll() is None, self.log_path.read_text()
        match = re.search(r"metrics_address=(\S+)\n", self.log_path.read_text())
        return match and match[1]

    def create_client(self, credentials=None):
        return create_s3_client(self.url, credentials or self.credentials, self.certificate_path)

    def publish_bucket(self, cluster, bucket):
        credentials = create_credentials(cluster, f"gateway-admin-{bucket}", "--role=admin")
        self.create_client(credentials).put_bucket_acl(Bucket=bucket, ACL="public-read")

    def sign_headers(self, method, target, headers=()):
        """Returns `headers` with a signature that, by default, does not cover the payload."""
        headers = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", **dict(headers)}
        request = AWSRequest(method, self.url + target, headers)
        SigV4Auth(self.credentials, "s3", REGION).add_auth(request)
        return dict(request.headers)

    def send_request(self, method, target, body=None, headers=()):
        """Adds no signature. The response has its body in `content`."""
        with closing(HTTPConnection(self.address, timeout=TIMEOUT_S)) as connection:
            connection.request(method, target.removeprefix(self.url), body, dict(headers))
            response = connection.getresponse()
            response.content = response.read()
            return response

    def send_signed_request(self, method, target, body=None, headers=()):
        return self.send_request(method, target, body, self.sign_headers(method, target, headers))

    def read_metric(self, name):
        return read_metric(self.metrics_address, name)


def get_error_code(response):
    match = re.search(rb"<Code>(\w+)</Code>", response.content)
    return match and match[1].decode()
