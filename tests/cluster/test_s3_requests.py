"""Requests that name their object, condition or time in a less common way."""

from datetime import datetime, timezone
from email.utils import format_datetime

from harness.gateway import Gateway, create_credentials, expect_error, get_error_code

TARGET = "/default/object"


def test_plus_sign_in_a_copy_source_is_a_space(gateway, s3):
    for key in ("a b", "a+b"):
        s3.put_object(Bucket="default", Key=key, Body=key)
    for source, expected in (("a+b", b"a b"), ("a%20b", b"a b"), ("a%2Bb", b"a+b")):
        headers = {"x-amz-copy-source": f"default/{source}"}
        assert gateway.send_signed_request("PUT", TARGET, headers=headers).status == 200
        assert gateway.send_signed_request("GET", TARGET).content == expected


def test_absolute_host_name_selects_the_bucket(cluster):
    gateway = Gateway(cluster, "gateway.domain=s3.test")
    headers = {"Host": "default.s3.test.:9000"}
    assert gateway.send_signed_request("PUT", TARGET, b"data", headers).status == 200
    assert gateway.send_signed_request("GET", TARGET).status == 404
    assert gateway.send_signed_request("GET", f"/default{TARGET}").content == b"data"


def test_no_part_of_an_xml_body_is_ignored(gateway, s3):
    s3.put_object(Bucket="default", Key="object", Body=b"data")
    entry = "<Object><Key>object</Key></Object>"
    bodies = [f"<Delete><Object>{children}</Object></Delete>" for children in (
        "<Key>object<b>2</b></Key>", "<Key>object<?a 2?></Key>",
        "<Key>object</Key><Key>other</Key>", "<Key>object</Key>text",
        '<Key ETag="other">object</Key>',
    )] + [f"<Delete>{entry}</Delete><Delete/>", f"<!DOCTYPE Delete><Delete>{entry}</Delete>"]
    for body in bodies:
        response = gateway.send_signed_request("POST", "/default?delete=", body)
        assert get_error_code(response) == "MalformedXML", body
    assert gateway.send_signed_request("GET", TARGET).content == b"data"

    rules = ('<LifecycleConfiguration><Rule><Filter Prefix="a"/><Status>Enabled</Status>'
             "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
    response = gateway.send_signed_request("PUT", "/default?lifecycle=", rules)
    assert get_error_code(response) == "MalformedXML"

    body = ('<?xml version="1.0"?><!--a--><Delete xmlns="s3"><!--b-->\n'
            "<Object><Key>ob<![CDATA[ject]]></Key></Object></Delete>")
    assert gateway.send_signed_request("POST", "/default?delete=", body).status == 200
    assert gateway.send_signed_request("GET", TARGET).status == 404


def test_copy_with_an_invalid_date_is_refused(gateway, s3):
    s3.put_object(Bucket="default", Key="source", Body=b"data")
    for date, status in (("2001-01-01T00:00:00Z", 400), ("Mon, 01 Jan 2001 00:00:00 +0000", 412)):
        headers = {"x-amz-copy-source": "default/source",
                   "x-amz-copy-source-if-unmodified-since": date}
        assert gateway.send_signed_request("PUT", TARGET, headers=headers).status == status
    assert gateway.send_signed_request("GET", TARGET).status == 404


def test_signature_can_take_its_time_from_the_date_header(gateway):
    date = format_datetime(datetime.now(timezone.utc), usegmt=True)
    headers = gateway.sign_headers("PUT", TARGET, {"Date": date})
    assert "X-Amz-Date" not in headers
    assert gateway.send_request("PUT", TARGET, b"data", headers).status == 200


def test_listing_has_the_time_of_head_object(s3):
    for key in "abc":
        s3.put_object(Bucket="default", Key=key, Body=b"data")
    entries = s3.list_objects_v2(Bucket="default")["Contents"]
    assert [entry["LastModified"] for entry in entries] == [
        s3.head_object(Bucket="default", Key=key)["LastModified"] for key in "abc"]


def test_listing_uploads_needs_the_right_to_read(cluster, gateway, s3):
    s3.create_multipart_upload(Bucket="default", Key="secret-name")
    writer = gateway.create_client(create_credentials(cluster, "writer", "--write=default"))
    with expect_error("AccessDenied"):
        writer.list_multipart_uploads(Bucket="default")


def test_annotation_is_not_taken_for_the_object(gateway, s3):
    s3.put_object(Bucket="default", Key="object", Body=b"data")
    assert gateway.send_signed_request("GET", f"{TARGET}?annotation=").status == 501


def test_copy_accepts_an_annotation_directive(gateway, s3):
    """Current releases of the AWS CLI send EXCLUDE with each copy."""
    s3.put_object(Bucket="default", Key="source", Body=b"data")
    for directive, status in (("EXCLUDE", 200), ("COPY", 200), ("REPLACE", 400)):
        headers = {"x-amz-copy-source": "default/source",
                   "x-amz-object-annotation-directive": directive}
        assert gateway.send_signed_request("PUT", TARGET, b"", headers).status == status
    assert s3.get_object(Bucket="default", Key="object")["Body"].read() == b"data"


def test_query_checksum_is_verified_unless_it_is_that_of_no_content(gateway):
    for checksum, status in (("AAAAAA", 200), ("AAAAAQ", 400)):
        query = f"x-amz-checksum-crc32={checksum}%3D%3D&x-amz-sdk-checksum-algorithm=CRC32"
        assert gateway.send_signed_request("PUT", f"{TARGET}?{query}", b"data").status == status
