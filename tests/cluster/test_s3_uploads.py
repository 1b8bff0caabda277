"""Races, repetitions and checksums of multipart uploads, through two gateways."""

import os
import zlib
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

from botocore.exceptions import ClientError

from harness.gateway import Gateway, expect_error, get_error_code

MIB = 1 << 20


def start_upload(s3, key, contents):
    """Returns the arguments that name the upload, and its parts."""
    upload = {"Bucket": "default", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    return upload, [
        {"PartNumber": number,
         "ETag": s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]}
        for number, content in enumerate(contents, 1)
    ]


def run_concurrently(upload, *calls):
    """Returns the error code of each (operation, arguments), or None if it succeeded."""
    def run_call(call):
        try:
            call[0](**upload, **call[1])
        except ClientError as error:
            return error.response["Error"]["Code"]

    with ThreadPoolExecutor(len(calls)) as pool:
        return tuple(pool.map(run_call, calls))


def make_completion(s3, *parts):
    return s3.complete_multipart_upload, {"MultipartUpload": {"Parts": list(parts)}}


def test_exactly_one_request_closes_an_upload(cluster, gateway, s3):
    other_s3 = Gateway(cluster).create_client()
    for index in range(40):
        upload, parts = start_upload(s3, str(index), [b"one", b"two"])
        errors = run_concurrently(
            upload, make_completion(s3, parts[0]), make_completion(other_s3, parts[1]),
            (other_s3.abort_multipart_upload, {}))
        assert errors.count("NoSuchUpload") == 2
        response = gateway.send_signed_request("GET", f"/default/{index}")
        content = get_error_code(response) or response.content
        assert content == [b"one", b"two", "NoSuchKey"][errors.index(None)]


def test_completion_never_ignores_an_acknowledged_part(cluster, s3):
    other_s3 = Gateway(cluster).create_client()
    for index in range(40):
        upload, parts = start_upload(s3, str(index), [b"old"])
        errors = run_concurrently(upload, (other_s3.upload_part, {"PartNumber": 1, "Body": b"new"}),
                                  make_completion(s3, *parts))
        assert errors in (("NoSuchUpload", None), (None, "InvalidPart"))


def test_repeated_requests_get_their_result_after_a_crash(cluster, gateway, s3):
    upload, parts = start_upload(s3, "a b", [b"data"])
    aborted_upload, _ = start_upload(s3, "a b", [])

    def complete_upload():
        reply = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        return reply["ETag"], reply["Location"]

    etag, location = complete_upload()
    assert location == f"{gateway.url}/default/a%20b"
    s3.abort_multipart_upload(**aborted_upload)
    s3.delete_object(Bucket="default", Key="a b")
    cluster.kill_daemons(cluster.daemons)
    cluster.start_daemons(cluster.daemons)
    cluster.wait_until_healthy()

    assert complete_upload() == (etag, location)
    s3.abort_multipart_upload(**aborted_upload)
    with expect_error("NoSuchUpload"):
        s3.abort_multipart_upload(**upload)
    with expect_error("NoSuchKey"):
        s3.get_object(Bucket="default", Key="a b")


def test_composite_checksum_covers_uploaded_and_copied_parts(s3):
    contents = [os.urandom(5 * MIB), b"end"]
    s3.put_object(Bucket="default", Key="source", Body=contents[1])
    upload = {"Bucket": "default", "Key": "object"}
    reply = s3.create_multipart_upload(**upload, ChecksumAlgorithm="SHA256")
    upload["UploadId"] = reply["UploadId"]
    with expect_error("InvalidRequest"):
        s3.upload_part(**upload, PartNumber=1, Body=b"x", ChecksumAlgorithm="CRC32")
    s3.upload_part(**upload, PartNumber=1, Body=contents[0], ChecksumAlgorithm="SHA256")
    s3.upload_part_copy(**upload, PartNumber=2, CopySource="default/source")

    digests = [sha256(content).digest() for content in contents]
    parts = [{name: part[name] for name in ("PartNumber", "ETag", "ChecksumSHA256")}
             for part in s3.list_parts(**upload)["Parts"]]
    assert [part["ChecksumSHA256"].encode() for part in parts] == list(map(b64encode, digests))
    expected = b64encode(sha256(b"".join(digests)).digest()).decode() + "-2"
    reply = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert reply["ChecksumSHA256"] == expected
    reply = s3.head_object(Bucket="default", Key="object", ChecksumMode="ENABLED")
    assert (reply["ChecksumSHA256"], reply["Metadata"]) == (expected, {})


def test_full_object_checksum_and_size_are_verified(gateway, s3):
    contents = [os.urandom(5 * MIB + 3), b"end"]
    gateway.send_signed_request("POST", "/default/object?uploads", headers={
        "x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": "FULL_OBJECT"})
    upload_id = s3.list_multipart_uploads(Bucket="default")["Uploads"][0]["UploadId"]
    target = f"/default/object?uploadId={upload_id}"
    elements = ""
    for number, content in enumerate(contents, 1):
        response = gateway.send_signed_request("PUT", f"{target}&partNumber={number}", content)
        elements += (f"<Part><PartNumber>{number}</PartNumber>"
                     f"<ETag>{response.headers['ETag']}</ETag></Part>")
    document = f"<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>"
    crc = b64encode(zlib.crc32(b"".join(contents)).to_bytes(4, "big")).decode()
    for code, headers in (
        ("BadDigest", {"x-amz-checksum-crc32": "AAAAAA=="}),
        ("InvalidRequest", {"x-amz-checksum-crc32c": crc}),
        ("InvalidRequest", {"x-amz-mp-object-size": "3"}),
        (None, {"x-amz-checksum-crc32": crc, "x-amz-mp-object-size": str(5 * MIB + 6)}),
    ):
        response = gateway.send_signed_request("POST", target, document, headers)
        assert get_error_code(response) == code
    reply = s3.get_object(Bucket="default", Key="object", ChecksumMode="ENABLED")
    assert (reply["ChecksumCRC32"], reply["Body"].read()) == (crc, b"".join(contents))
