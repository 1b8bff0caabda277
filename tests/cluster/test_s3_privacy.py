"""Every way to write, copy or spell an object's access settings keeps private data private."""

import pytest

from harness.gateway import create_credentials, expect_error
from harness.processes import wait_until

MIB = 1 << 20
SOURCE = {"Bucket": "default", "Key": "source"}


@pytest.fixture(autouse=True)
def publish_default_bucket(cluster, gateway):
    gateway.publish_bucket(cluster, "default")


def is_public(gateway, key):
    status = gateway.send_request("GET", f"/default/{key}").status
    assert status in (200, 403)
    return status == 200


def copy_in_parts(s3, key, sources, **settings):
    """Copies part N from the Nth source, in reverse order. Returns the upload and its parts."""
    upload = {"Bucket": "default", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **settings)["UploadId"]
    parts = []
    for number, source in reversed(list(enumerate(sources, 1))):
        reply = s3.upload_part_copy(**upload, PartNumber=number, CopySource=f"default/{source}")
        parts.insert(0, {"PartNumber": number, "ETag": reply["CopyPartResult"]["ETag"]})
    return upload, parts


def test_multipart_copy_is_private_if_a_selected_part_is(gateway, s3):
    s3.put_object(Bucket="default", Key="public", Body=bytes(5 * MIB))
    s3.put_object(Bucket="default", Key="private", Body=bytes(5 * MIB), ACL="private")
    for sources, settings, selected_count, expected in (
        (["private"], {}, 1, False),
        (["public", "private"], {}, 2, False),
        (["private", "public"], {}, 2, False),
        (["public", "private"], {}, 1, True),
        (["public"], {"ACL": "private"}, 1, False),
        (["public", "private"], {"ACL": "public-read"}, 2, True),
    ):
        upload, parts = copy_in_parts(s3, "copy", sources, **settings)
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts[:selected_count]})
        assert is_public(gateway, "copy") == expected, (sources, settings, selected_count)


def test_every_s3_spelling_of_private_is_private_or_refused(gateway, s3):
    for acl in ("private", "bucket-owner-read", "bucket-owner-full-control"):
        s3.put_object(**SOURCE, ACL=acl)
        assert not is_public(gateway, "source")
        s3.put_object(**SOURCE)
        s3.copy_object(Bucket="default", Key="copy", CopySource=SOURCE, ACL=acl)
        assert not is_public(gateway, "copy")

    url = s3.generate_presigned_url("put_object", {**SOURCE, "ACL": "private"})
    assert gateway.send_request("PUT", url, b"").status == 403
    for query, headers, expected_status in (
        ("", {"X-Amz-Acl": "private"}, 200),
        ("?x-amz-acl=private", {}, 200),
        ("?X-Amz-Acl=private", {}, 200),
        ("?x-amz-acl=private", {"x-amz-acl": "public-read"}, 400),
        ("?X-Amz-Acl=public-read&x-amz-acl=private", {}, 400),
        ("?x-amz-acl=&x-amz-acl=private", {}, 400),
        ("", {"x-amz-acl": "Private"}, 501),
        ("", {"x-amz-acl": "authenticated-read"}, 501),
        ("", {"x-amz-grant-read": "id=alice"}, 501),
    ):
        s3.delete_object(**SOURCE)
        response = gateway.send_signed_request("PUT", f"/default/source{query}", b"data", headers)
        assert response.status == expected_status, (query, headers)
        assert gateway.send_request("GET", "/default/source").status == (
            403 if expected_status == 200 else 404
        )


@pytest.mark.parametrize("name", ["x-amz-acl", "X-Amz-Acl", "X-AMZ-ACL "])
def test_metadata_of_other_clients_is_a_setting_in_any_spelling(cluster, gateway, s3, name):
    tagging_name = name.lower().replace("acl", "tagging").title()
    cluster.run_cli("put", "default/source", "-", "--metadata", f"{name}=private",
                    f"{tagging_name}=a=secret")
    s3.copy_object(Bucket="default", Key="copy", CopySource=SOURCE, MetadataDirective="REPLACE")
    assert not is_public(gateway, "source") and not is_public(gateway, "copy")
    assert len(s3.get_object_acl(**SOURCE)["Grants"]) == 1
    assert s3.get_object_tagging(**SOURCE)["TagSet"] == [{"Key": "a", "Value": "secret"}]

    s3.put_object_acl(**SOURCE, ACL="public-read")
    response = gateway.send_request("GET", "/default/source")
    assert response.status == 200 and "secret" not in str(response.headers)
    s3.delete_object_tagging(**SOURCE)
    assert cluster.query_json("stat", "default/source")["metadata"] == {}


def test_tags_need_the_right_to_read(cluster, gateway, s3):
    s3.put_object(**SOURCE, Body=b"data", Tagging="a=secret")
    assert "x-amz-tagging-count" not in gateway.send_request("GET", "/default/source").headers
    other = gateway.create_client(create_credentials(cluster, "other", "--read=own", "--write=own"))
    other.create_bucket(Bucket="own")
    for directive in ("COPY", "REPLACE"):
        other.copy_object(Bucket="own", Key="copy", CopySource=SOURCE, MetadataDirective=directive)
        copy = other.get_object(Bucket="own", Key="copy")
        assert copy["Body"].read() == b"data"
        assert other.get_object_tagging(Bucket="own", Key="copy")["TagSet"] == []


def test_no_limit_keeps_an_object_public(cluster, gateway, s3, python_client):
    python_client.put("default", "source", b"data", metadata={"a": "x" * (8192 - 1)})
    s3.put_object(Bucket="default", Key="large", Body=bytes(3 * MIB))
    cluster.run_cli("pool", "set", "default", "--quota=1MiB")
    wait_until(lambda: gateway.send_signed_request("PUT", "/default/new", b"").status == 507,
               "the quota to apply")
    for key in ("source", "large", "large"):
        s3.put_object_acl(Bucket="default", Key=key, ACL="private")
        assert not is_public(gateway, key)
    with expect_error("InsufficientCapacity"):
        s3.put_object_tagging(Bucket="default", Key="large",
                              Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
