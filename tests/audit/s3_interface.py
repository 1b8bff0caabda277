"""The S3 gateways, through boto3. Each call goes to a random gateway and is never retried."""

import random
import time
from contextlib import contextmanager

from botocore import exceptions
from botocore.credentials import Credentials

from audit.recorder import get_time_ns
from audit.values import CallError, Stat, WrongAnswer, pause_call, read_slowly
from harness.gateway import create_s3_client

# A 503 promises that the request had no effect. A range past the end (416) shows no object.
RESULTS = {404: "not_found", 409: "refused", 412: "condition_failed", 416: "refused",
           500: "unknown", 503: "refused", 507: "refused"}
MAX_CLOCK_SKEW_NS = 15 * 60 * 10**9


def get_wall_clock_offset_ns():
    return time.time_ns() - get_time_ns()


@contextmanager
def translate_errors():
    initial_offset_ns = get_wall_clock_offset_ns()
    try:
        yield
    except exceptions.ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        code = error.response["Error"]["Code"]
        # A step of the wall clock invalidates the signature of a request in flight.
        clock_step_ns = abs(get_wall_clock_offset_ns() - initial_offset_ns)
        # The response to a HEAD request has no body, so its code is only the status.
        may_be_skewed = (code == "RequestTimeTooSkewed"
                         or (error.operation_name, code) == ("HeadObject", "403"))
        if may_be_skewed and clock_step_ns > MAX_CLOCK_SKEW_NS:
            raise CallError("refused", str(error)) from error
        if status not in RESULTS or code in ("NoSuchBucket", "NoSuchUpload"):
            raise WrongAnswer(str(error)) from error
        raise CallError(RESULTS[status], str(error)) from error
    except exceptions.ConnectionError as error:
        raise CallError("refused", str(error)) from error
    except (exceptions.HTTPClientError, exceptions.IncompleteReadError) as error:
        raise CallError("unknown", str(error)) from error


def parse_stat(response):
    size = response.get("ContentRange", "").partition("/")[2] or response["ContentLength"]
    return Stat(response["ETag"].strip('"'), int(size), response["Metadata"])


@contextmanager
def apply_condition(client, condition):
    """Debian's boto3 predates the parameters for conditional writes."""
    def add_headers(request, **_):
        if condition.if_absent:
            request.headers["If-None-Match"] = "*"
        if condition.expected_stat:
            request.headers["If-Match"] = f'"{condition.expected_stat.tag}"'

    client.meta.events.register("before-sign.s3", add_headers)
    try:
        yield
    finally:
        client.meta.events.unregister("before-sign.s3", add_headers)


def check_open_upload(client, path, parts):
    """Raises WrongAnswer unless the upload `path` is listed once, with exactly `parts`."""
    listed_parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]}
                    for part in client.list_parts(**path).get("Parts", [])]
    if listed_parts != parts:
        raise WrongAnswer(f"{path} has the parts {listed_parts}, expected {parts}")
    pages = client.get_paginator("list_multipart_uploads").paginate(
        Bucket=path["Bucket"], Prefix=path["Key"][:-1], MaxUploads=2)
    upload_ids = [upload["UploadId"] for page in pages for upload in page.get("Uploads", [])]
    if upload_ids.count(path["UploadId"]) != 1:
        raise WrongAnswer(f"{path} is not listed once in {upload_ids}")


class S3Interface:
    GET_VARIANTS = ["blocking"]
    PUT_VARIANTS = ["blocking", "s3_multipart"]
    SLOW_GET_VARIANT, SLOW_PUT_VARIANT = "slow_stream", "s3_slow_multipart"
    HAS_VERSIONS = HAS_LIFETIMES = False
    epoch = 0

    def __init__(self, options):
        credentials = Credentials(*options.s3_credentials)
        self.clients = [create_s3_client(url, credentials) for url in options.gateway]
        self.bucket = options.pool

    @translate_errors()
    def put_object(self, key, value, condition):
        client = random.choice(self.clients)
        path = {"Bucket": self.bucket, "Key": key}
        if value.variant == "blocking":
            with apply_condition(client, condition):
                client.put_object(**path, Body=value.content, Metadata=value.metadata)
            return
        upload = client.create_multipart_upload(**path, Metadata=value.metadata)
        path["UploadId"] = upload["UploadId"]
        parts = []
        for number, content in enumerate(value.list_parts(), 1):
            part = random.choice(self.clients).upload_part(**path, PartNumber=number, Body=content)
            parts.append({"PartNumber": number, "ETag": part["ETag"]})
            if value.variant == self.SLOW_PUT_VARIANT:
                pause_call()
                check_open_upload(client, path, parts)
        with apply_condition(client, condition):
            client.complete_multipart_upload(**path, MultipartUpload={"Parts": parts})

    @translate_errors()
    def get_object(self, key, variant, offset, length):
        options = {"Range": f"bytes={offset}-{offset + length - 1}"} if length else {}
        response = random.choice(self.clients).get_object(Bucket=self.bucket, Key=key, **options)
        body = response["Body"]
        return parse_stat(response), read_slowly(body) if variant == "slow_stream" else body.read()

    @translate_errors()
    def stat_object(self, key):
        return parse_stat(random.choice(self.clients).head_object(Bucket=self.bucket, Key=key))

    @translate_errors()
    def delete_object(self, key, condition):
        client = random.choice(self.clients)
        with apply_condition(client, condition):
            client.delete_object(Bucket=self.bucket, Key=key)

    @translate_errors()
    def list_objects(self, prefix, page_size):
        operation = random.choice(["list_objects", "list_objects_v2"])
        pages = random.choice(self.clients).get_paginator(operation).paginate(
            Bucket=self.bucket, Prefix=prefix, MaxKeys=page_size
        )
        return [(entry["Key"], Stat(entry["ETag"].strip('"'), entry["Size"]))
                for page in pages for entry in page.get("Contents", [])]
