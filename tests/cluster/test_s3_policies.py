"""Bucket policies, which give anonymous users narrow rights, and the log of bulk deletions."""

import json
from http.client import IncompleteRead

import pytest

from harness.gateway import Gateway, create_credentials, expect_error, get_error_code
from harness.processes import wait_until
from test_s3_connections import start_download
from test_s3_http import MIB

BUCKET_ARN = "arn:aws:s3:::default"
DOWNLOAD = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
            "Resource": f"{BUCKET_ARN}/*"}
LISTING = DOWNLOAD | {"Action": "s3:ListBucket", "Resource": BUCKET_ARN}


def format_policy(*statements):
    return json.dumps({"Version": "2012-10-17", "Statement": statements})


@pytest.fixture
def admin_s3(cluster, gateway):
    return gateway.create_client(create_credentials(cluster, "publisher", "--role=admin"))


def get_statuses(gateway, *targets):
    return [gateway.send_request("GET", f"/default{target}").status for target in targets]


def test_download_without_listing(cluster, gateway, s3, admin_s3):
    other_gateway = Gateway(cluster)
    s3.put_object(Bucket="default", Key="object", Body=b"data")
    s3.put_object(Bucket="default", Key="private", Body=b"data", ACL="private")
    with expect_error("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket="default")
    with expect_error("AccessDenied"):
        s3.put_bucket_policy(Bucket="default", Policy=format_policy(DOWNLOAD))
    admin_s3.put_bucket_policy(Bucket="default", Policy=format_policy(DOWNLOAD))
    assert s3.get_bucket_policy(Bucket="default")["Policy"] == format_policy(DOWNLOAD)

    assert other_gateway.send_request("GET", "/default/object").content == b"data"
    assert get_statuses(gateway, "/absent") == [404]
    assert set(get_statuses(
        gateway, "", "?list-type=2", "?versions", "?uploads", "?prefix=object", "?location",
        "?policy", "/private", "/object?tagging", "/object?acl")) == {403}
    for method, target in (("PUT", "/object"), ("DELETE", "/object"), ("DELETE", "?policy")):
        assert gateway.send_request(method, f"/default{target}").status == 403

    s3.delete_bucket_policy(Bucket="default")
    assert get_statuses(other_gateway, "/object") == [403]
    with expect_error("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket="default")


def test_rights_by_prefix(cluster, gateway, s3, admin_s3):
    for key in ("free/a", "freedom", "index", "index2", "paid/a"):
        s3.put_object(Bucket="default", Key=key, Body=b"data")
    admin_s3.put_bucket_policy(Bucket="default", Policy=format_policy(
        DOWNLOAD | {"Principal": {"AWS": ["*"]}, "Action": ["s3:getobject", "s3:GetObjectVersion"],
                    "Resource": [f"{BUCKET_ARN}/free/*", f"{BUCKET_ARN}/index"]},
        LISTING | {"Condition": {"StringLike": {"s3:prefix": "free/*"}}},
        LISTING | {"Condition": {"StringEquals": {"s3:prefix": ["in", "p*"]}}}))

    assert set(get_statuses(gateway, "/free/a", "/index", "?prefix=free/a", "?prefix=in",
                            "?location")) == {200}
    assert set(get_statuses(gateway, "/freedom", "/index2", "/paid/a", "/paid/a?prefix=free/", "",
                            "?prefix=free", "?prefix=ind", "?prefix=p")) == {403}
    listing = gateway.send_request("GET", "/default?list-type=2&prefix=free/&start-after=a").content
    assert listing.count(b"<Key>") == 1

    s3.put_object(Bucket="default", Key="free/b", ACL="public-read")
    with expect_error("NotImplemented"):
        s3.put_object(Bucket="default", Key="paid/b", ACL="public-read")
    writer = gateway.create_client(create_credentials(cluster, "writer", "--write=*"))
    writer.copy_object(Bucket="default", Key="free/c", CopySource="default/free/a")
    with expect_error("AccessDenied"):
        writer.copy_object(Bucket="default", Key="free/c", CopySource="default/paid/a")


def test_narrower_policy_ends_only_the_downloads_that_it_excludes(gateway, s3, admin_s3):
    for key in ("a", "b"):
        s3.put_object(Bucket="default", Key=key, Body=bytes(16 * MIB))
    admin_s3.put_bucket_policy(Bucket="default", Policy=format_policy(DOWNLOAD))
    kept, ended = (
        start_download(gateway, f"GET /default/{key} HTTP/1.1\r\nHost: s3\r\n\r\n".encode())
        for key in ("a", "b"))
    with kept as kept_response, ended as ended_response:
        admin_s3.put_bucket_policy(
            Bucket="default", Policy=format_policy(DOWNLOAD | {"Resource": f"{BUCKET_ARN}/a"}))
        assert len(kept_response.read()) == 16 * MIB
        with pytest.raises(IncompleteRead):
            ended_response.read()


def test_statement_that_is_not_understood_refuses_the_whole_policy(gateway, admin_s3):
    changes = [
        {"Effect": "Deny"}, {"Effect": ["Allow"]}, {"Principal": {"AWS": "arn:aws:iam::1:root"}},
        {"Principal": {"AWS": "*", "Service": "a"}}, {"Principal": None}, {"NotAction": "a"},
        {"Action": "s3:*"}, {"Action": ["s3:GetObject", "s3:PutObject"]}, {"Action": []},
        {"Action": [["s3:GetObject"]]}, {"Action": "s3:GetObjectVersion"},
        {"Action": "s3:ListBucket"}, {"Resource": BUCKET_ARN}, {"Resource": "*"},
        {"Resource": f"{BUCKET_ARN}2/*"}, {"Resource": f"{BUCKET_ARN}/*.ts"},
        {"Resource": f"{BUCKET_ARN}/?"}, {"Resource": BUCKET_ARN + "/${aws:username}/*"},
        {"Condition": {"IpAddress": {"aws:SourceIp": "192.0.2.0/24"}}},
        {"Condition": {"StringLike": {"s3:prefix": "*"}}},
        LISTING | {"Condition": {"StringLike": {"aws:Referer": "*"}}}, LISTING | {"Condition": []},
        LISTING | {"Condition": {name: {"s3:prefix": "a"} for name in ("StringLike", "Bool")}},
    ]
    documents = [format_policy(DOWNLOAD, DOWNLOAD | change) for change in changes] + [
        "{", "[]", "{}", '{"Statement": 1}', "[" * 4000 + "]" * 4000,
        format_policy(*[DOWNLOAD] * 100), format_policy(DOWNLOAD) + "\0x",
        format_policy(DOWNLOAD).replace("2012", "2099"),
        format_policy(DOWNLOAD).replace('"Effect"', '"Effect": "Deny", "Effect"'),
    ]
    for document in documents:
        with expect_error("MalformedPolicy"):
            admin_s3.put_bucket_policy(Bucket="default", Policy=document)
    assert get_error_code(gateway.send_request("GET", "/default/object")) == "AccessDenied"
    admin_s3.put_bucket_policy(
        Bucket="default", Policy="\ufeff" + json.dumps({"Statement": DOWNLOAD}, indent=1) + "\r\n")
    assert get_statuses(gateway, "/object") == [404]


def test_bulk_deletion_is_logged_with_its_key_and_prefix(gateway, s3):
    keys = ["title\n1/a.ts", "title\n1/b.ts", "title\n1/"]
    s3.delete_objects(Bucket="default", Delete={"Objects": [{"Key": key} for key in keys]})
    record = (f'bulk deletion key="{gateway.credentials.access_key}" bucket="default" '
              r'prefix="title\n1/" object_count=3')
    wait_until(lambda: record in gateway.log_path.read_text(), "the record")
