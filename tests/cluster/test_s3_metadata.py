"""Metadata that a client reads from one version of an object and stores with the next."""

from base64 import b64encode
from hashlib import md5

import pytest

OBJECT = {"Bucket": "default", "Key": "object"}


def encode_md5(content):
    return b64encode(md5(content).digest()).decode()


def make_computed_metadata(content):
    return dict.fromkeys(("md5chksum", "md5chksum-computed"), encode_md5(content))


def upload_in_parts(s3, content, metadata):
    upload_id = s3.create_multipart_upload(**OBJECT, Metadata=metadata)["UploadId"]
    etag = s3.upload_part(**OBJECT, UploadId=upload_id, PartNumber=1, Body=content)["ETag"]
    s3.complete_multipart_upload(**OBJECT, UploadId=upload_id,
                                 MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})


@pytest.mark.parametrize("tag", ["", md5(b"new").hexdigest()])
def test_checksum_does_not_outlive_its_content(python_client, s3, tag):
    checksum = s3.put_object(**OBJECT, Body=b"old", ChecksumAlgorithm="SHA256")["ChecksumSHA256"]
    s3.put_object_acl(**OBJECT, ACL="private")
    assert s3.head_object(**OBJECT, ChecksumMode="ENABLED")["ChecksumSHA256"] == checksum
    metadata = python_client.stat("default", "object").metadata
    python_client.put("default", "object", b"new", metadata=metadata, tag=tag)
    assert s3.get_object(**OBJECT, ChecksumMode="ENABLED")["Body"].read() == b"new"


def test_computed_md5_does_not_outlive_its_content(python_client, s3):
    def read_metadata():
        return s3.head_object(**OBJECT)["Metadata"]

    python_client.put("default", "object", b"old")
    # A client that selects the entries sends no "md5chksum-computed".
    old_metadata = {"md5chksum": read_metadata()["md5chksum"]}
    upload_in_parts(s3, b"parts", old_metadata)
    assert read_metadata() == {}
    s3.put_object(**OBJECT, Body=b"put", Metadata=old_metadata)
    assert read_metadata() == make_computed_metadata(b"put")
    assert read_metadata() == s3.get_object(**OBJECT)["Metadata"]
    python_client.put("default", "object", b"library", metadata=old_metadata)
    assert read_metadata() == make_computed_metadata(b"library")
    for _ in range(2):
        upload_in_parts(s3, b"parts", {"md5chksum": encode_md5(b"parts")})
        assert read_metadata() == {"md5chksum": encode_md5(b"parts")}


def test_computed_md5_is_not_stored_by_later_flushes(python_client, s3):
    """s3fs sends the metadata from its open() with each flush."""
    python_client.put("default", "object", b"old", metadata={"mode": "420"})
    metadata = s3.head_object(**OBJECT)["Metadata"]
    s3.put_object(**OBJECT, Body=b"put", Metadata=metadata)
    for content in (b"first", b"second"):
        upload_in_parts(s3, content, metadata)
        assert s3.head_object(**OBJECT)["Metadata"] == {"mode": "420"}
    own_entry = {"md5chksum": encode_md5(b"third")}
    upload_in_parts(s3, b"third", {**metadata, **own_entry})
    assert s3.head_object(**OBJECT)["Metadata"] == {"mode": "420", **own_entry}


def test_encoded_values_are_stored_as_their_text(python_client, s3):
    metadata = {"title": "Café", "lines": "a\nb", "literal": "=?UTF-8?B?YQ==?="}
    python_client.put("default", "object", b"", metadata=metadata, tag=md5(b"").hexdigest())
    headers = s3.head_object(**OBJECT)["Metadata"]
    s3.put_object(**OBJECT, Body=b"", Metadata=headers)
    assert python_client.stat("default", "object").metadata == metadata
    assert s3.head_object(**OBJECT)["Metadata"] == headers
