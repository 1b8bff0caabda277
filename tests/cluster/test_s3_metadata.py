"""Metadata that a client reads from one version of an object and stores with the next."""

from base64 import b64encode
from hashlib import md5

import pytest

from harness.gateway import expect_error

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


def read_storage_classes(s3):
    """Returns the class of the object by each operation that reports it."""
    return {
        s3.head_object(**OBJECT).get("StorageClass", "STANDARD"),
        s3.get_object(**OBJECT).get("StorageClass", "STANDARD"),
        s3.get_object_attributes(**OBJECT, ObjectAttributes=["StorageClass"])["StorageClass"],
        s3.list_objects_v2(Bucket="default", Prefix="object")["Contents"][0]["StorageClass"],
        s3.list_object_versions(Bucket="default", Prefix="object")["Versions"][0]["StorageClass"],
    }


@pytest.mark.parametrize("size_bytes", [1, 2**20 + 1])
def test_storage_class_is_returned_until_a_write_replaces_it(python_client, s3, size_bytes):
    for name in ("STANDARD_IA", "GLACIER_IR", "STANDARD", "COLD.hdd-1"):
        s3.put_object(**OBJECT, Body=bytes(size_bytes), StorageClass=name)
        s3.put_object_tagging(**OBJECT, Tagging={"TagSet": [{"Key": "take", "Value": "1"}]})
        assert read_storage_classes(s3) == {name}
        assert s3.head_object(**OBJECT)["Metadata"] == {}
    assert [listed.stat.metadata for listed in python_client.list_objects("default", "")] == [{}]
    s3.copy_object(**OBJECT, CopySource=OBJECT, StorageClass="ONEZONE_IA")
    assert read_storage_classes(s3) == {"ONEZONE_IA"}
    s3.copy_object(Bucket="default", Key="copy", CopySource=OBJECT)
    assert "StorageClass" not in s3.head_object(Bucket="default", Key="copy")


def test_multipart_upload_keeps_its_storage_class(s3):
    upload_id = s3.create_multipart_upload(**OBJECT, StorageClass="STANDARD_IA")["UploadId"]
    etag = s3.upload_part(**OBJECT, UploadId=upload_id, PartNumber=1, Body=b"part")["ETag"]
    assert s3.list_parts(**OBJECT, UploadId=upload_id)["StorageClass"] == "STANDARD_IA"
    [listed] = s3.list_multipart_uploads(Bucket="default")["Uploads"]
    assert listed["StorageClass"] == "STANDARD_IA"
    s3.complete_multipart_upload(**OBJECT, UploadId=upload_id,
                                 MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert read_storage_classes(s3) == {"STANDARD_IA"}


def test_archive_and_malformed_storage_classes_are_refused(s3):
    for name, code in (("DEEP_ARCHIVE", "NotImplemented"), ("a<b", "InvalidStorageClass"),
                       ("A" * 33, "InvalidStorageClass")):
        with expect_error(code):
            s3.put_object(**OBJECT, StorageClass=name)
    assert s3.list_objects_v2(Bucket="default")["KeyCount"] == 0


def test_put_accepts_the_headers_of_another_stores_response(gateway, s3):
    headers = {"x-amz-website-redirect-location": "/next.html", "x-amz-version-id": "3HL4kqtJ",
               "x-amz-replication-status": "COMPLETED", "x-amz-mp-parts-count": "2"}
    assert gateway.send_signed_request("PUT", "/default/object", b"data", headers).status == 200
    response = s3.head_object(**OBJECT)
    assert (response["WebsiteRedirectLocation"], response["Metadata"]) == ("/next.html", {})
    assert "VersionId" not in response
