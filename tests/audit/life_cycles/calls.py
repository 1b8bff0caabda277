"""The calls of the model through the command line, the Python client and S3."""

import random
from hashlib import md5

from botocore import exceptions

from audit.python_interface import PythonInterface
from audit.s3_interface import S3Interface, translate_errors
from audit.values import CallError, WrongAnswer
from harness.processes import ExitCode, run_command

KEY = "key"
S3_RESULTS = {
    "BucketAlreadyOwnedByYou": "ok", "NoSuchBucket": "no_pool", "BucketNotEmpty": "not_empty",
    "NoSuchKey": "no_key", "NoSuchUpload": "no_upload", "InvalidPart": "invalid_part",
}


def make_content(value):
    """One value of 16 is stored in chunks."""
    return value.encode() * (40_000 if value.startswith("0") else 3)


def parse_content(content):
    value = content[:32].decode(errors="replace")
    if not value or content != make_content(value):
        raise WrongAnswer(f"{len(content)} bytes that start with {value!r} were never written")
    return value


class Calls:
    """Each call returns a result of the model, or raises CallError or WrongAnswer."""

    def __init__(self, options):
        self.options = options
        self.python = PythonInterface(options)
        self.s3_clients = S3Interface(options).clients

    def call_cli(self, pool, op, _value, _upload):
        arguments = {"create_pool": ["create", "--pgs=4"], "delete_pool": ["delete"],
                     "delete_pool_and_objects": ["delete", "--delete-objects"]}[op]
        process = run_command(self.options.build_directory / "reckon", "pool", *arguments, pool,
                              "--config", self.options.config, "--timeout=5s",
                              expected_exit_code=None)
        message = process.stderr.decode()
        if process.returncode in (0, ExitCode.NOT_FOUND):
            return "no_pool" if process.returncode else "ok"
        if "--delete-objects" in message:
            return "not_empty"
        # This exit code covers both `unavailable` and `outcome_unknown`.
        if process.returncode == ExitCode.UNAVAILABLE:
            raise CallError("unknown", message)
        raise WrongAnswer(message)

    def call_python(self, pool, op, value, _upload):
        client, reckon, timeout = self.python.client, self.python.reckon, self.options.timeout
        with self.python.translate_errors():
            try:
                if op == "read":
                    return parse_content(client.get(pool, KEY, timeout=timeout))
                if op == "put":
                    client.put(pool, KEY, make_content(value), timeout=timeout)
                else:
                    client.delete(pool, KEY, timeout=timeout)
                return "ok"
            except reckon.PoolNotFoundError:
                return "no_pool"
            except reckon.NotFoundError:
                return "ok" if op == "delete" else "no_key"

    @translate_errors()
    def call_s3(self, pool, op, value, upload):
        try:
            return self.send_s3_request(pool, op, value, upload) or "ok"
        except exceptions.ClientError as error:
            if result := S3_RESULTS.get(error.response["Error"]["Code"]):
                return result
            raise

    def send_s3_request(self, pool, op, value, upload):
        """The operation "start_upload" stores the upload id in `upload`."""
        s3, path = random.choice(self.s3_clients), {"Bucket": pool, "Key": KEY}
        match op:
            case "read":
                return parse_content(s3.get_object(**path)["Body"].read())
            case "create_pool":
                s3.create_bucket(Bucket=pool)
            case "delete_pool":
                s3.delete_bucket(Bucket=pool)
            case "put":
                s3.put_object(**path, Body=make_content(value))
            case "delete":
                s3.delete_object(**path)
            case "start_upload":
                upload["UploadId"] = s3.create_multipart_upload(**path)["UploadId"]
                self.send_s3_request(pool, "upload_part", value, upload)
            case "upload_part":
                s3.upload_part(**path, **upload, PartNumber=1, Body=make_content(value))
            case "complete":
                part = {"PartNumber": 1, "ETag": md5(make_content(value)).hexdigest()}
                s3.complete_multipart_upload(**path, **upload, MultipartUpload={"Parts": [part]})
            case "abort":
                s3.abort_multipart_upload(**path, **upload)
        return None
