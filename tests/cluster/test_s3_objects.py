"""Object, listing and multipart operations of the S3 gateway, through boto3."""

import os
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from hashlib import md5
from xml.etree import ElementTree

from harness.gateway import Gateway, expect_error, get_error_code

MIB = 1 << 20
OBJECT = {"Bucket": "default", "Key": "object"}
SPECIAL_KEYS = [
    "a b", "a+b", "100%", "a%2Fb", "a&b=c", "../up", "a/../b", "a//b", "/leading", "trailing/",
    "видео/日本語 🎥", "<Key>\"'</Key>", "a?b#c", " ", "line\r\nbreak", "k" * 1024,
]


def read_object(s3, **arguments):
    return s3.get_object(**{**OBJECT, **arguments})["Body"].read()


def compute_etag(content):
    return f'"{md5(content).hexdigest()}"'


def test_objects_and_ranges_round_trip(s3):
    for size in (0, 1, 4096, MIB, MIB + 1, 40 * MIB):
        content = os.urandom(size)
        assert s3.put_object(**OBJECT, Body=content)["ETag"] == compute_etag(content)
        assert read_object(s3) == content
        assert s3.head_object(**OBJECT)["ContentLength"] == size
        with expect_error("InvalidRange"):
            read_object(s3, Range=f"bytes={size}-")
        if size == 0:
            continue
        first = size // 2
        assert read_object(s3, Range=f"bytes={first}-{first + MIB}") == content[first:][:MIB + 1]
        assert read_object(s3, Range="bytes=-100") == content[-100:]
        reply = s3.get_object(**OBJECT, Range="bytes=0-")
        assert reply["ContentRange"] == f"bytes 0-{size - 1}/{size}"
        assert reply["Body"].read() == content

    s3.delete_object(**OBJECT)
    s3.delete_object(**OBJECT)
    with expect_error("NoSuchKey"):
        read_object(s3)


def test_special_keys_stay_text(cluster, gateway, s3):
    for key in SPECIAL_KEYS:
        s3.put_object(Bucket="default", Key=key, Body=key.encode())
        assert cluster.get_object(key) == key.encode()
        s3.copy_object(**OBJECT, CopySource={"Bucket": "default", "Key": key})
        assert read_object(s3) == key.encode()
    s3.delete_object(**OBJECT)

    for list_objects in (s3.list_objects, s3.list_objects_v2):
        listed_keys = [entry["Key"] for entry in list_objects(Bucket="default")["Contents"]]
        assert listed_keys == sorted(SPECIAL_KEYS)
    document = ElementTree.fromstring(gateway.send_signed_request("GET", "/default").content)
    assert [key.text for key in document.iterfind(".//{*}Key")] == sorted(SPECIAL_KEYS)

    objects = [{"Key": key} for key in SPECIAL_KEYS]
    assert s3.delete_objects(Bucket="default", Delete={"Objects": objects})["Deleted"] == objects
    assert s3.list_objects_v2(Bucket="default")["KeyCount"] == 0
    with expect_error("KeyTooLongError"):
        s3.put_object(Bucket="default", Key="k" * 1025)

    s3.put_object(Bucket="default", Key="control\x01")
    assert s3.list_objects_v2(Bucket="default")["Contents"][0]["Key"] == "control\x01"
    assert get_error_code(gateway.send_signed_request("GET", "/default")) == "InvalidArgument"


def test_metadata_is_stored_copied_and_shared_with_native_clients(cluster, s3):
    settings = {"ContentType": "video/mp2t", "CacheControl": "max-age=60",
                "Metadata": {"camera": "north  gate", "content-type": "user value"}}
    s3.put_object(**OBJECT, Body=b"data", **settings)
    s3.copy_object(Bucket="default", Key="copy", CopySource=OBJECT)
    reply = s3.head_object(Bucket="default", Key="copy")
    assert {name: reply[name] for name in settings} == settings
    metadata = cluster.query_json("stat", "default/object")["metadata"]
    assert (metadata["content-type"], metadata["camera"]) == ("video/mp2t", "north  gate")

    s3.copy_object(**OBJECT, CopySource=OBJECT, MetadataDirective="REPLACE", Metadata={"a": "b"})
    reply = s3.get_object(**OBJECT, ResponseContentType="text/plain")
    assert (reply["Metadata"], reply["ContentType"]) == ({"a": "b"}, "text/plain")
    assert reply["Body"].read() == b"data"

    cluster.put_object("object", b"native")
    assert read_object(s3) == b"native"
    etag = s3.head_object(**OBJECT)["ETag"]
    assert s3.list_objects(Bucket="default", Prefix="object")["Contents"][0]["ETag"] == etag
    cluster.put_object("object", b"NATIVE")
    assert s3.head_object(**OBJECT)["ETag"] != etag


def test_conditional_reads(gateway, s3):
    etag = s3.put_object(**OBJECT, Body=b"data")["ETag"]
    time = s3.head_object(**OBJECT)["LastModified"]
    earlier_time = time - timedelta(seconds=1)
    assert read_object(s3, IfMatch=etag, IfNoneMatch='"other"') == b"data"
    assert read_object(s3, IfModifiedSince=earlier_time, IfUnmodifiedSince=time) == b"data"
    for condition in ({"IfNoneMatch": etag}, {"IfModifiedSince": time}):
        with expect_error("304"):
            read_object(s3, **condition)
    for condition in ({"IfMatch": '"other"'}, {"IfUnmodifiedSince": earlier_time}):
        with expect_error("PreconditionFailed"):
            read_object(s3, **condition)
    with expect_error("PreconditionFailed"):
        s3.copy_object(Bucket="default", Key="copy", CopySource=OBJECT, CopySourceIfNoneMatch=etag)
    for validator, expected in ((etag, b"at"), ('"other"', b"data")):
        headers = {"Range": "bytes=1-2", "If-Range": validator}
        response = gateway.send_signed_request("GET", "/default/object", headers=headers)
        assert response.content == expected


def test_conditional_writes_are_atomic_across_gateways(cluster, gateway, s3):
    gateways = [gateway, Gateway(cluster)] * 4

    def put_counter(server, value, condition):
        return server.send_signed_request("PUT", "/default/object", str(value), condition).status

    def increment_counter(server):
        status = 412
        while status == 412:
            current = server.send_signed_request("GET", "/default/object")
            condition = {"If-Match": current.headers["ETag"]}
            status = put_counter(server, int(current.content) + 1, condition)
        return status

    with ThreadPoolExecutor(8) as pool:
        statuses = pool.map(lambda server: put_counter(server, 0, {"If-None-Match": "*"}), gateways)
        assert sorted(statuses) == [200] + [412] * 7
        assert set(pool.map(increment_counter, gateways * 10)) == {200}
    assert read_object(s3) == b"80"

    for content, expected_status in ((b"79", 412), (b"80", 204), (b"80", 404)):
        condition = {"If-Match": compute_etag(content)}
        response = gateway.send_signed_request("DELETE", "/default/object", headers=condition)
        assert response.status == expected_status


def test_readers_share_one_transfer_and_never_see_a_stale_version(cluster, gateway, s3):
    writer = Gateway(cluster).create_client()
    with ThreadPoolExecutor(16) as pool:
        for round_count in range(1, 6):
            content = os.urandom(4 * MIB)
            writer.put_object(**OBJECT, Body=content)
            assert all(pool.map(lambda _: read_object(s3) == content, range(32)))
            assert gateway.read_metric("gateway_transfer_shared") == 31 * round_count
    writer.delete_object(**OBJECT)
    with expect_error("NoSuchKey"):
        read_object(s3)


def test_hot_object_is_never_stale_while_it_is_rewritten_and_nodes_fail(cluster, gateway):
    servers = [gateway, Gateway(cluster)]
    # The values that any client has seen acknowledged or has read.
    observed_values = {0}

    def make_content(value):
        return b"%010d" % value * 10_000

    def restart_replicas():
        for node in cluster.locate_replicas("object"):
            cluster.kill_daemons([node])
            cluster.wait_for_up_count(len(cluster.nodes) - 1)
            cluster.start_daemons([node])
            cluster.wait_until_healthy()

    def write_value(value):
        server = servers[value % 2]
        response = server.send_signed_request("PUT", "/default/object", make_content(value))
        assert response.status == 200, response.content
        observed_values.add(value)

    def read_values(server):
        while not faults.done():
            min_value = len(observed_values) - 1
            content = server.send_signed_request("GET", "/default/object").content
            value = int(content[:10])
            assert value >= min_value and content == make_content(value)
            observed_values.add(value)

    write_value(0)
    with ThreadPoolExecutor(9) as pool:
        faults = pool.submit(restart_replicas)
        reads = pool.map(read_values, servers * 4)
        while not faults.done():
            write_value(len(observed_values))
        faults.result()
        list(reads)
    assert len(observed_values) > 1 and gateway.read_metric("gateway_transfer_shared") > 0


def test_listings_paginate(s3):
    keys = ["a/1", "a/2", "b", "c/1", "c/d/2", "d", "e f/+"]
    for key in keys:
        s3.put_object(Bucket="default", Key=key, Body=key)
        s3.create_multipart_upload(Bucket="default", Key=key)
    for operation, field in (("list_objects", "Contents"), ("list_objects_v2", "Contents"),
                             ("list_multipart_uploads", "Uploads")):
        def list_names(**arguments):
            result = s3.get_paginator(operation).paginate(
                Bucket="default", PaginationConfig={"PageSize": 1}, **arguments
            ).build_full_result()
            return ([entry["Key"] for entry in result[field]],
                    [entry["Prefix"] for entry in result.get("CommonPrefixes", [])])

        assert list_names() == (keys, [])
        assert list_names(Delimiter="/") == (["b", "d"], ["a/", "c/", "e f/"])
        assert list_names(Prefix="c/", Delimiter="/") == (["c/1"], ["c/d/"])
    [entry] = s3.list_objects_v2(Bucket="default", StartAfter="d")["Contents"]
    assert (entry["Size"], entry["ETag"]) == (5, compute_etag(b"e f/+"))
    assert s3.list_objects_v2(Bucket="default", MaxKeys=0)["KeyCount"] == 0


def test_multipart_upload_across_gateways(cluster, s3):
    other_s3 = Gateway(cluster).create_client()
    contents = [os.urandom(5 * MIB + 1), os.urandom(5 * MIB), b"end"]
    s3.put_object(Bucket="default", Key="source", Body=b"-" + contents[1] + b"-")
    upload_id = s3.create_multipart_upload(**OBJECT, ContentType="video/mp4")["UploadId"]
    upload = {**OBJECT, "UploadId": upload_id}
    s3.upload_part(**upload, PartNumber=1, Body=b"replaced")
    other_s3.upload_part(**upload, PartNumber=1, Body=contents[0])
    s3.upload_part_copy(**upload, PartNumber=2, CopySource="default/source",
                        CopySourceRange=f"bytes=1-{5 * MIB}")
    reply = s3.upload_part(**upload, PartNumber=3, Body=contents[2], ChecksumAlgorithm="SHA256")
    s3.upload_part(**upload, PartNumber=4, Body=b"unused")

    pages = s3.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 3})
    parts = list(pages.search("Parts[].{PartNumber: PartNumber, ETag: ETag}"))
    assert [part["ETag"] for part in parts] == list(map(compute_etag, contents + [b"unused"]))
    for code, invalid_parts in (
        ("InvalidPartOrder", parts[::-1]),
        ("EntityTooSmall", parts),
        ("InvalidPart", [{**parts[0], "ETag": compute_etag(b"replaced")}]),
        ("InvalidPart", [{**parts[2], "ChecksumSHA256": "AAAA"}]),
    ):
        with expect_error(code):
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": invalid_parts})

    parts[2]["ChecksumSHA256"] = reply["ChecksumSHA256"]
    other_s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts[:3]})
    reply = s3.get_object(**OBJECT)
    assert reply["Body"].read() == b"".join(contents)
    digests = b"".join(md5(content).digest() for content in contents)
    assert (reply["ETag"], reply["ContentType"]) == (f'"{md5(digests).hexdigest()}-3"', "video/mp4")
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="default")


def test_aborted_upload_accepts_nothing(s3):
    upload = {**OBJECT, "UploadId": s3.create_multipart_upload(**OBJECT)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}]
    s3.abort_multipart_upload(**upload)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="default")
    with expect_error("NoSuchUpload"):
        s3.upload_part(**upload, PartNumber=2, Body=b"x")
    with expect_error("NoSuchUpload"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    with expect_error("NoSuchUpload"):
        s3.abort_multipart_upload(**OBJECT, UploadId="malformed")
