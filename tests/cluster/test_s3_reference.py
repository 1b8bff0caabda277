"""Compares each field of each supported operation with botocore's description of S3.

A request field either works or is refused with NotImplemented, so that none is silently ignored. A
response field is either returned, or listed here with the reason for its absence.
"""

import json
import re
from base64 import b64encode
from collections import defaultdict
from datetime import datetime, timezone
from hashlib import md5, sha1, sha256
from pathlib import Path
from zlib import crc32

import pytest
from botocore import xform_name
from botocore.exceptions import ClientError

from harness.gateway import create_credentials, expect_error, get_error_code

ROUTES_PATH = Path(__file__).parents[2] / "src/gateway/server/routes.cc"
CONTENT = b"123456789"
# Those of the CRCs are their published check values.
DIGESTS = {
    "CRC32": crc32(CONTENT).to_bytes(4), "CRC32C": bytes.fromhex("e3069283"),
    "CRC64NVME": bytes.fromhex("ae8b14860a799888"), "MD5": md5(CONTENT).digest(),
    "SHA1": sha1(CONTENT).digest(), "SHA256": sha256(CONTENT).digest(),
}
ETAG = f'"{md5(CONTENT).hexdigest()}"'
PAST, FUTURE = (datetime(year, 1, 1, tzinfo=timezone.utc) for year in (2000, 2100))
HEADERS = {"CacheControl": "max-age=1", "ContentDisposition": "inline", "ContentEncoding": "br",
           "ContentLanguage": "en", "ContentType": "video/mp2t", "Expires": FUTURE}
SETTINGS = {**HEADERS, "Metadata": {"team": "video"}, "Tagging": "live=1", "ACL": "public-read",
            "StorageClass": "STANDARD_IA", "WebsiteRedirectLocation": "/next"}
CONDITIONS = {"IfMatch": ETAG, "IfNoneMatch": '"other"', "IfModifiedSince": PAST,
              "IfUnmodifiedSince": FUTURE}
COPY_SOURCE = {"CopySource": "videos/a/clip", "ExpectedSourceBucketOwner": "owner",
               **{f"CopySource{name}": value for name, value in CONDITIONS.items()}}
# Each operation that has such a field gets it.
COMMON_FIELDS = {"Bucket": "videos", "Key": "a/clip", "VersionId": "null",
                 "ExpectedBucketOwner": "owner", "RequestPayer": "requester",
                 "OptionalObjectAttributes": ["RestoreStatus"]}
# Where S3 itself departs from botocore's description.
STATUSES = {"PutBucketPolicy": 204}

ABSENT_RESPONSE_FIELDS = {
    "encryption": "SSE|ServerSideEncryption|BucketKeyEnabled",
    "versioning": r"DeleteMarker|^\w+\.(CopySource)?VersionId$|^GetBucketVersioning\.",
    "object lock, archives and replication": "ObjectLock|Restore|ArchiveStatus|ReplicationStatus",
    "billing and accounts": "RequestCharged|EmailAddress",
    "other checksum algorithms": "ChecksumSHA512|ChecksumXXHASH",
    "directory buckets": r"BucketArn|\.BucketLocation|^PutObject\.Size",
    "listings read no metadata": r"\.(Contents|Versions|Uploads)\.Checksum",
    "a manifest has no checksums of parts": r"ObjectParts\.Parts\.Checksum",
    "only for metadata of other clients": "MissingMeta",
    "the bucket has no lifecycle rule": r"\.Expiration$|AbortDate|AbortRuleId",
}


def list_shape_paths(shape, path):
    if shape.type_name == "list":
        return list_shape_paths(shape.member, path)
    if shape.type_name != "structure":
        return {path}
    return set().union(*(list_shape_paths(member, f"{path}.{name}")
                         for name, member in shape.members.items()))


def list_value_paths(value, path):
    if isinstance(value, list):
        return set().union(*(list_value_paths(element, path) for element in value))
    fields = value.items() if isinstance(value, dict) else []
    return {path}.union(*(list_value_paths(field, f"{path}.{name}") for name, field in fields))


def make_sample_value(shape):
    if shape.type_name == "string":
        return shape.enum[-1] if shape.enum else "x" * 32
    return {"boolean": True, "integer": 1, "long": 1, "timestamp": FUTURE}[shape.type_name]


def assert_fields(response, **expected):
    """Skips the fields that the installed botocore does not know."""
    known = {name: value for name, value in expected.items() if name in response["KnownFields"]}
    assert {name: response.get(name) for name in known} == known


class RecordingClient:
    def __init__(self, s3):
        self.s3 = s3
        self.model = s3.meta.service_model
        self.requests = defaultdict(list)
        self.response_paths = set()

    def send_request(self, operation_name, **fields):
        """Omits the fields that the operation lacks in the installed botocore."""
        operation = self.model.operation_model(operation_name)
        request = {name: value for name, value in (COMMON_FIELDS | fields).items()
                   if name in getattr(operation.input_shape, "members", [])}
        response = getattr(self.s3, xform_name(operation_name))(**request)
        status = response["ResponseMetadata"]["HTTPStatusCode"]
        described_status = operation.http.get("responseCode", 200)
        assert status in (STATUSES.get(operation_name, described_status), 206), operation_name
        self.requests[operation_name].append(request)
        self.response_paths |= list_value_paths(response, operation_name)
        return response | {"KnownFields": getattr(operation.output_shape, "members", [])}


def exercise_buckets(send):
    response = send("CreateBucket", ACL="public-read", ObjectOwnership="ObjectWriter",
                    ObjectLockEnabledForBucket=False,
                    CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    assert_fields(response, Location="/videos")
    assert_fields(send("HeadBucket"), BucketRegion="us-east-1", AccessPointAlias=False)
    assert_fields(send("GetBucketLocation"), LocationConstraint=None)
    send("GetBucketVersioning")
    token = send("ListBuckets", MaxBuckets=1).get("ContinuationToken")
    response = send("ListBuckets", ContinuationToken=token, Prefix="v", BucketRegion="us-east-1")
    assert_fields(response, Prefix="v")
    assert response["Buckets"][-1]["Name"] == "videos"
    rules = [{"ID": "player", "AllowedHeaders": ["range"], "AllowedMethods": ["GET"],
              "AllowedOrigins": ["*"], "ExposeHeaders": ["ETag"], "MaxAgeSeconds": 1}]
    send("PutBucketCors", CORSConfiguration={"CORSRules": rules}, ChecksumAlgorithm="SHA1")
    assert_fields(send("GetBucketCors"), CORSRules=rules)
    send("DeleteBucketCors")
    policy = {"Version": "2012-10-17", "Statement": [{
        "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::videos/free/*"}]}
    # A policy can only grant access, so the confirmation is never needed.
    send("PutBucketPolicy", Policy=json.dumps(policy), ChecksumAlgorithm="SHA1",
         ConfirmRemoveSelfBucketAccess=True)
    assert json.loads(send("GetBucketPolicy")["Policy"]) == policy
    send("DeleteBucketPolicy")


def exercise_objects(send):
    send("PutObject", Body=CONTENT, IfNoneMatch="*", ContentLength=len(CONTENT))
    assert_fields(send("PutObject", Body=CONTENT, IfMatch=ETAG, **SETTINGS), ETag=ETAG)
    overrides = {name: PAST if name == "Expires" else "other" for name in HEADERS}
    for name in ("GetObject", "HeadObject"):
        assert_fields(send(name, Range="bytes=1-2", **CONDITIONS), **HEADERS, ETag=ETAG,
                      Metadata=SETTINGS["Metadata"], TagCount=1, AcceptRanges="bytes",
                      ContentLength=2, ContentRange="bytes 1-2/9")
    parameters = {f"Response{name}": value for name, value in overrides.items()}
    assert_fields(send("GetObject", **parameters), **overrides)
    send("HeadObject", **parameters)

    send("CopyObject", Key="a/copy", IfNoneMatch="*", **COPY_SOURCE)
    send("CopyObject", Key="a/copy", IfMatch=ETAG, MetadataDirective="REPLACE",
         TaggingDirective="REPLACE", **COPY_SOURCE, **SETTINGS | overrides)
    assert_fields(send("HeadObject", Key="a/copy"), ETag=ETAG, **overrides)

    tags = [{"Key": "team", "Value": "video"}]
    send("PutObjectTagging", Tagging={"TagSet": tags}, ChecksumAlgorithm="SHA1")
    assert_fields(send("GetObjectTagging"), TagSet=tags)
    send("DeleteObjectTagging")
    for resource in ("Bucket", "Object"):
        send(f"Put{resource}Acl", ACL="public-read")
        response = send(f"Get{resource}Acl")
        policy = {name: response[name] for name in ("Owner", "Grants")}
        send(f"Put{resource}Acl", AccessControlPolicy=policy, ChecksumAlgorithm="SHA1")
        assert_fields(send(f"Get{resource}Acl"), **policy)


def exercise_checksum(send, algorithm):
    name = f"Checksum{algorithm}"
    checksum = {name: b64encode(DIGESTS[algorithm]).decode()}
    assert_fields(send("PutObject", Body=CONTENT, **checksum), **checksum)
    for operation_name in ("GetObject", "HeadObject"):
        assert_fields(send(operation_name, ChecksumMode="ENABLED"), ChecksumType="FULL_OBJECT",
                      **checksum)
    response = send("CopyObject", Key="a/copy", ChecksumAlgorithm=algorithm, **COPY_SOURCE)
    assert response["CopyObjectResult"][name] == checksum[name]
    [entry] = send("ListObjectsV2", Prefix="a/copy")["Contents"]
    assert response["CopyObjectResult"]["LastModified"] == entry["LastModified"]

    checksum_type = "FULL_OBJECT" if algorithm == "CRC64NVME" else "COMPOSITE"
    upload = {"Key": f"a/parts/{algorithm}", "ChecksumType": checksum_type}
    response = send("CreateMultipartUpload", ChecksumAlgorithm=algorithm, **upload, **SETTINGS)
    assert_fields(response, Bucket="videos", ChecksumAlgorithm=algorithm, **upload)
    upload["UploadId"] = response["UploadId"]
    assert_fields(send("UploadPart", PartNumber=1, Body=CONTENT, ContentLength=len(CONTENT),
                       **upload, **checksum), ETag=ETAG, **checksum)
    send("UploadPartCopy", PartNumber=2, CopySourceRange="bytes=0-8", **upload, **COPY_SOURCE)
    response = send("ListParts", MaxParts=1, PartNumberMarker=1, **upload)
    assert_fields(response, IsTruncated=False, NextPartNumberMarker=2, **upload)
    part = {"PartNumber": 2, "ETag": ETAG, **checksum}
    assert part.items() <= response["Parts"][0].items()
    send("PutObject", Body=CONTENT, Key="a/parts/SHA1")
    condition = {"IfMatch": "*"} if algorithm == "SHA1" else {"IfNoneMatch": "*"}
    completion = {"MultipartUpload": {"Parts": [part]}, "MpuObjectSize": 9, **condition, **upload}
    object_checksum = {name: send("CompleteMultipartUpload", **completion)[name]}
    response = send("GetObjectAttributes", MaxParts=1, PartNumberMarker=0, **upload,
                    ObjectAttributes=["ETag", "Checksum", "ObjectParts", "StorageClass",
                                      "ObjectSize"])
    assert object_checksum.items() <= response["Checksum"].items()
    for operation_name in ("GetObject", "HeadObject"):
        assert_fields(send(operation_name, PartNumber=1, **upload), PartsCount=1)

    upload = {"Key": "a/verified", "ChecksumType": checksum_type}
    upload |= {"UploadId": send("CreateMultipartUpload", ChecksumAlgorithm=algorithm,
                                **upload)["UploadId"]}
    send("UploadPartCopy", PartNumber=2, **upload, **COPY_SOURCE)
    send("CompleteMultipartUpload", MultipartUpload={"Parts": [part]}, **upload, **object_checksum)


def exercise_listings_and_deletions(send):
    query = {"Prefix": "a/", "Delimiter": "/", "EncodingType": "url", "MaxKeys": 2, "MaxUploads": 2}
    page = {"IsTruncated": True, "CommonPrefixes": [{"Prefix": "a/parts/"}], **query}
    assert_fields(send("ListObjects", Marker="a/clip", **query), NextMarker="a/parts/", **page)
    assert_fields(send("ListObjectVersions", KeyMarker="a/clip", VersionIdMarker="null", **query),
                  NextKeyMarker="a/parts/", **page)
    response = send("ListObjectsV2", StartAfter="a/clip", FetchOwner=True, **query)
    assert_fields(response, KeyCount=2, Name="videos", **page)
    token = response["NextContinuationToken"]
    assert_fields(send("ListObjectsV2", ContinuationToken=token, **query), KeyCount=1)

    for key in ("a/parts/open", "a/verified", "a/clip"):
        upload_id = send("CreateMultipartUpload", Key=key, ChecksumAlgorithm="SHA1")["UploadId"]
    # Without KeyMarker, UploadIdMarker has no effect.
    assert_fields(send("ListMultipartUploads", KeyMarker="", UploadIdMarker=upload_id, **query),
                  **page)
    send("PutObject", Body=CONTENT, ChecksumAlgorithm="SHA1")
    send("UploadPart", UploadId=upload_id, PartNumber=1, Body=CONTENT, ChecksumAlgorithm="SHA1")
    send("AbortMultipartUpload", UploadId=upload_id)

    send("DeleteObject", IfMatch=ETAG)
    keys = [entry["Key"] for entry in send("ListObjectsV2")["Contents"]]
    entries = [{"Key": key, "VersionId": "null"} for key in keys]
    response = send("DeleteObjects", ChecksumAlgorithm="SHA1",
                    Delete={"Objects": [*entries, {"Key": "x" * 1025, "VersionId": "null"}]})
    assert_fields(response, Deleted=entries)
    send("DeleteBucket")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(monitor_count=1, node_count=3)


def test_every_field_works_or_is_refused(cluster, gateway):
    s3 = gateway.create_client(create_credentials(cluster, "owner", "--role=admin"))
    client = RecordingClient(s3)
    exercise_buckets(client.send_request)
    exercise_objects(client.send_request)
    for algorithm in sorted(DIGESTS.keys() & client.model.shape_for("ChecksumAlgorithm").enum):
        exercise_checksum(client.send_request, algorithm)
    exercise_listings_and_deletions(client.send_request)
    routed_names = set(re.findall(r'^    \{"(\w+)", "[A-Z]+"', ROUTES_PATH.read_text(), re.M))
    assert client.requests.keys() == {name for name in routed_names if "Lifecycle" not in name}

    s3.create_bucket(Bucket="videos")
    departures = []
    for operation_name, requests in client.requests.items():
        operation = client.model.operation_model(operation_name)
        if operation.output_shape:
            paths = list_shape_paths(operation.output_shape, operation_name)
            departures += [f"{path} is never returned" for path in paths - client.response_paths
                           if not re.search("|".join(ABSENT_RESPONSE_FIELDS.values()), path)]
        for name, shape in getattr(operation.input_shape, "members", {}).items():
            if any(name in request for request in requests):
                continue
            try:
                call = getattr(s3, xform_name(operation_name))
                response = call(**requests[-1], **{name: make_sample_value(shape)})
            except ClientError as error:
                response = error.response
            # The response to a HEAD request has only a status.
            codes = ["InvalidDigest"] if name == "ContentMD5" else ["NotImplemented", "501"]
            if response.get("Error", {}).get("Code") not in codes:
                departures.append(f"{operation_name}.{name} gives {response.get('Error')}")
    assert not departures, "\n".join(sorted(departures))


def test_unexpected_owner_and_unsupported_bucket_settings_are_refused(s3):
    s3.put_object(Bucket="default", Key="clip", Body=CONTENT)
    with expect_error("AccessDenied"):
        s3.delete_object(Bucket="default", Key="clip", ExpectedBucketOwner="other")
    with expect_error("AccessDenied"):
        s3.copy_object(Bucket="default", Key="copy", CopySource="default/clip",
                       ExpectedSourceBucketOwner="other")
    for setting in ({"ObjectLockEnabledForBucket": True},
                    {"ObjectOwnership": "BucketOwnerEnforced"}):
        with expect_error("NotImplemented"):
            s3.create_bucket(Bucket="videos", **setting)
    for name in ("two..dots", "192.0.2.1"):
        with expect_error("InvalidBucketName"):
            s3.create_bucket(Bucket=name)


def test_fields_that_debians_botocore_lacks(gateway):
    send = gateway.send_signed_request
    assert send("HEAD", "/default").getheader("x-amz-bucket-region") == "us-east-1"
    listing = send("GET", "/?bucket-region=us-east-1&prefix=d").content
    assert b"<Prefix>d</Prefix>" in listing and b"<BucketRegion>us-east-1<" in listing
    assert b"<Bucket>" not in send("GET", "/?bucket-region=eu-west-1").content
    assert get_error_code(send("GET", "/?max-buckets=10001")) == "InvalidArgument"
    checksum = {"x-amz-checksum-md5": b64encode(DIGESTS["MD5"]).decode()}
    assert get_error_code(send("PUT", "/default/clip", b"other", checksum)) == "BadDigest"
    assert send("PUT", "/default/clip", CONTENT, checksum).status == 200
    response = send("HEAD", "/default/clip?response-content-language=de")
    assert response.getheader("content-language") == "de"
    copy = send("PUT", "/default/copy", b"", {"x-amz-copy-source": "default/clip"}).content
    assert b"<ChecksumMD5>" in copy and b"<ChecksumType>FULL_OBJECT<" in copy
    assert b"<Resource>/default/absent</Resource>" in send("GET", "/default/absent").content
