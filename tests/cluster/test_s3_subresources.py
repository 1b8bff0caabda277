"""ACLs, tags, attributes, parts and the null version of S3 objects."""

import os

from harness.gateway import create_credentials, expect_error

MIB = 1 << 20
OBJECT = {"Bucket": "default", "Key": "object"}


def test_object_that_was_sent_as_private_is_never_published(cluster, gateway, s3):
    s3.create_bucket(Bucket="other")
    s3.put_object(**OBJECT, Body=b"data", ACL="private")
    gateway.publish_bucket(cluster, "default")
    s3.copy_object(Bucket="default", Key="copy", CopySource=OBJECT, MetadataDirective="REPLACE")
    upload = {"Bucket": "default", "Key": "multipart"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, ACL="private")["UploadId"]
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    s3.put_object_tagging(**OBJECT, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})

    for key in ("object", "copy", "multipart"):
        for method, query, headers in (
            ("GET", "", {}), ("HEAD", "", {}), ("GET", "", {"If-None-Match": "*"}),
            ("GET", "", {"Range": "bytes=9-"}), ("GET", "?partNumber=2", {}), ("GET", "?acl", {}),
            ("GET", "?tagging", {}), ("GET", "?attributes", {"x-amz-object-attributes": "ETag"}),
        ):
            response = gateway.send_request(method, f"/default/{key}{query}", headers=headers)
            assert response.status == 403
    writer = gateway.create_client(create_credentials(cluster, "writer", "--write=*"))
    with expect_error("AccessDenied"):
        writer.copy_object(Bucket="other", Key="copy", CopySource=OBJECT)
    with expect_error("AccessDenied"):
        writer.put_object_acl(**OBJECT, ACL="public-read")

    private_grants = s3.get_object_acl(**OBJECT)["Grants"]
    assert [grant["Permission"] for grant in private_grants] == ["FULL_CONTROL"]
    s3.put_object_acl(**OBJECT, ACL="public-read")
    assert gateway.send_request("GET", "/default/object").content == b"data"
    public_policy = {"Grants": s3.get_object_acl(**OBJECT)["Grants"]}
    with expect_error("AccessDenied"):
        s3.put_bucket_acl(Bucket="other", AccessControlPolicy=public_policy)
    s3.put_object_acl(**OBJECT, AccessControlPolicy={"Grants": private_grants})
    assert gateway.send_request("GET", "/default/object").status == 403


def test_tags_change_nothing_else_and_follow_copies(s3):
    def get_tags(key):
        reply = s3.get_object_tagging(Bucket="default", Key=key)
        return {tag["Key"]: tag["Value"] for tag in reply["TagSet"]}

    def read_object():
        reply = s3.get_object(**OBJECT)
        return reply["Body"].read(), reply["ETag"], reply["LastModified"], reply["Metadata"]

    for size in (0, MIB, 3 * MIB):
        s3.put_object(**OBJECT, Body=os.urandom(size), Metadata={"a": "b"}, Tagging="x=1&y+z=%26")
        assert get_tags("object") == {"x": "1", "y z": "&"}
        expected = read_object(), s3.list_objects(Bucket="default")["Contents"]
        s3.put_object_tagging(**OBJECT, Tagging={"TagSet": [{"Key": "é<", "Value": "a=b"}]})
        assert (read_object(), s3.list_objects(Bucket="default")["Contents"]) == expected
    assert s3.get_object(**OBJECT)["TagCount"] == 1

    copy = {"Bucket": "default", "Key": "copy", "CopySource": OBJECT}
    s3.copy_object(**copy, MetadataDirective="REPLACE")
    assert get_tags("copy") == {"é<": "a=b"}
    s3.copy_object(**copy, TaggingDirective="REPLACE", Tagging="new=")
    assert get_tags("copy") == {"new": ""}
    s3.delete_object_tagging(**OBJECT)
    assert get_tags("object") == {}
    for tags in ("a=1&a=2", "a=" + "v" * 257, "&".join("abcdefghijk")):
        with expect_error("InvalidTag"):
            s3.put_object(**OBJECT, Tagging=tags)
    with expect_error("NoSuchKey"):
        s3.delete_object_tagging(Bucket="default", Key="absent")


def test_parts_and_attributes_describe_a_multipart_object(s3):
    contents = [os.urandom(5 * MIB), os.urandom(5 * MIB + 1), b""]
    upload = {**OBJECT, "UploadId": s3.create_multipart_upload(**OBJECT)["UploadId"]}
    parts = [{"PartNumber": number,
              "ETag": s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]}
             for number, content in enumerate(contents, 1)]
    etag = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["ETag"]
    for number, content in enumerate(contents, 1):
        assert s3.get_object(**OBJECT, PartNumber=number)["Body"].read() == content
        reply = s3.head_object(**OBJECT, PartNumber=number)
        assert (reply["ContentLength"], reply["PartsCount"]) == (len(content), 3)
    reply = s3.get_object_attributes(**OBJECT, MaxParts=1, PartNumberMarker=1,
                                     ObjectAttributes=["ETag", "ObjectSize", "ObjectParts"])
    assert (reply["ETag"], reply["ObjectSize"]) == (etag.strip('"'), 10 * MIB + 1)
    assert reply["ObjectParts"] == {
        "TotalPartsCount": 3, "PartNumberMarker": 1, "NextPartNumberMarker": 2, "MaxParts": 1,
        "IsTruncated": True, "Parts": [{"PartNumber": 2, "Size": 5 * MIB + 1}]}

    checksum = s3.put_object(**OBJECT, Body=b"data", ChecksumAlgorithm="SHA1")["ChecksumSHA1"]
    reply = s3.get_object_attributes(**OBJECT, ObjectAttributes=["Checksum", "ObjectParts"])
    assert reply["Checksum"]["ChecksumSHA1"] == checksum and "ObjectParts" not in reply
    assert s3.get_object(**OBJECT, PartNumber=1)["Body"].read() == b"data"
    with expect_error("InvalidPartNumber"):
        s3.get_object(**OBJECT, PartNumber=2)


def test_bucket_answers_as_an_unversioned_one(s3):
    assert "Status" not in s3.get_bucket_versioning(Bucket="default")
    s3.put_object(**OBJECT, Body=b"data")
    for key in ("a/1", "a/2", "b"):
        s3.copy_object(Bucket="default", Key=key, CopySource={**OBJECT, "VersionId": "null"})
    for operation in (s3.get_object, s3.delete_object):
        with expect_error("InvalidArgument"):
            operation(**OBJECT, VersionId="1")
    assert s3.get_object(**OBJECT, VersionId="null")["Body"].read() == b"data"
    s3.delete_object(**OBJECT, VersionId="null")

    pages = s3.get_paginator("list_object_versions").paginate(
        Bucket="default", PaginationConfig={"PageSize": 2})
    versions = list(pages.search("Versions[?IsLatest].{Key: Key, VersionId: VersionId}"))
    assert versions == [{"Key": key, "VersionId": "null"} for key in ("a/1", "a/2", "b")]
    assert s3.delete_objects(Bucket="default", Delete={"Objects": versions})["Deleted"] == versions
    reply = s3.list_objects_v2(Bucket="default", ContinuationToken="")
    assert (reply["KeyCount"], reply["ContinuationToken"]) == (0, "")
