"""Lifecycle rules through boto3. The simulator tests their deletions, which take days."""

from datetime import datetime, timedelta
from email.utils import format_datetime

from harness.gateway import Gateway, create_credentials, expect_error, get_error_code
from test_format_fixtures import RestoredCluster

LIVE_RULE = {"ID": 'live "é"', "Filter": {"Prefix": "live/"}, "Status": "Enabled",
             "Expiration": {"Days": 3}}


def put_rules(s3, *rules):
    s3.put_bucket_lifecycle_configuration(
        Bucket="default", LifecycleConfiguration={"Rules": list(rules)})


def get_rules(s3):
    return s3.get_bucket_lifecycle_configuration(Bucket="default")["Rules"]


def format_expiration(time, rule_id):
    return f'expiry-date="{format_datetime(time, usegmt=True)}", rule-id="{rule_id}"'


def test_rules_are_stored_replaced_and_deleted(cluster, gateway, s3):
    with expect_error("NoSuchLifecycleConfiguration"):
        get_rules(s3)
    upload_rule = {"Prefix": " <&>", "Status": "Disabled",
                   "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2}}
    put_rules(s3, LIVE_RULE, upload_rule, upload_rule | {"ID": "rule-1"})
    cluster.kill_daemons(cluster.daemons)
    cluster.run_launcher("start")
    gateway = Gateway(cluster)
    s3 = gateway.create_client()
    assert get_rules(s3) == [LIVE_RULE, upload_rule | {"ID": "rule-2"},
                             upload_rule | {"ID": "rule-1"}]
    put_rules(s3, LIVE_RULE)
    assert get_rules(s3) == [LIVE_RULE]

    for right in ("read", "write"):
        client = gateway.create_client(create_credentials(cluster, right, f"--{right}=default"))
        with expect_error("AccessDenied"):
            put_rules(client, upload_rule)
    for _ in range(2):
        s3.delete_bucket_lifecycle(Bucket="default")
    with expect_error("NoSuchLifecycleConfiguration"):
        get_rules(s3)


def test_responses_name_the_earliest_expiration(cluster, s3):
    def read_time(key, field):
        return datetime.fromisoformat(cluster.query_json("stat", f"default/{key}")[field])

    def get_expected_header(key):
        day = read_time(key, "modified_time").replace(hour=0, minute=0, second=0, microsecond=0)
        return format_expiration(day + timedelta(days=4), "live%20%22%C3%A9%22")

    put_rules(s3, LIVE_RULE | {"ID": "later", "Expiration": {"Days": 30}}, LIVE_RULE,
              LIVE_RULE | {"ID": "disabled", "Status": "Disabled", "Expiration": {"Days": 1}})
    assert "Expiration" not in s3.put_object(Bucket="default", Key="archive")
    assert "Expiration" not in s3.head_object(Bucket="default", Key="archive")

    target = {"Bucket": "default", "Key": "live/1"}
    upload = target | {"UploadId": s3.create_multipart_upload(**target)["UploadId"]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}
    writes = [s3.put_object(**target), s3.copy_object(**target, CopySource="default/archive"),
              s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})]
    # These differ only if the test runs across midnight.
    expected_headers = {get_expected_header("archive"), get_expected_header("live/1")}
    assert {response["Expiration"] for response in writes} <= expected_headers
    for response in (s3.head_object(**target), s3.get_object(**target)):
        assert response["Expiration"] == get_expected_header("live/1")

    cluster.run_cli("put", "default/live/1", "-", "--expires-in", "1h")
    assert s3.head_object(**target)["Expiration"] == format_expiration(
        read_time("live/1", "expiry_time"), "expires-in")


def test_unsupported_and_malformed_rules_change_nothing(gateway, s3):
    put_rules(s3, LIVE_RULE)
    tag = {"Key": "a", "Value": "b"}
    for code, change in (
        ("NotImplemented", {"Filter": {"Tag": tag}}),
        ("NotImplemented", {"Filter": {"And": {"Prefix": "live/", "Tags": [tag]}}}),
        ("NotImplemented", {"Filter": {"ObjectSizeGreaterThan": 1}}),
        ("NotImplemented", {"Expiration": {"Date": datetime(2100, 1, 1)}}),
        ("NotImplemented", {"Expiration": {"ExpiredObjectDeleteMarker": True}}),
        ("NotImplemented", {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}),
        ("NotImplemented", {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}}),
        ("InvalidArgument", {"Expiration": {}}),
        ("InvalidArgument", {"Expiration": {"Days": 0}}),
        ("InvalidArgument", {"Expiration": {"Days": -1}}),
        ("InvalidArgument", {"Expiration": {"Days": 2**32 + 1}}),
        ("InvalidArgument", {"ID": "x" * 256}),
        ("InvalidArgument", {"ID": LIVE_RULE["ID"]}),
        ("InvalidArgument", {"Filter": {"Prefix": "x" * 9000}}),
        ("MalformedXML", {"Status": "enabled"}),
        ("MalformedXML", {"Prefix": "other/"}),
    ):
        with expect_error(code):
            put_rules(s3, LIVE_RULE, LIVE_RULE | {"ID": "second"} | change)
    with expect_error("InvalidRequest"):
        put_rules(s3, {"Filter": {}, "Status": "Enabled"})
    with expect_error("MalformedXML"):
        put_rules(s3)

    # A lenient parser would read each of these as the whole bucket.
    for code, selector in (("MalformedXML", ""), ("MalformedXML", "<Filter>live/</Filter>"),
                           ("MalformedXML", "<Filter><Prefix/><Prefix>live/</Prefix></Filter>"),
                           ("NotImplemented", "<Prefix><Value>live/</Value></Prefix>")):
        document = (f"<LifecycleConfiguration><Rule>{selector}<Status>Enabled</Status>"
                    "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
        response = gateway.send_signed_request("PUT", "/default?lifecycle", document)
        assert get_error_code(response) == code, selector
    assert get_rules(s3) == [LIVE_RULE]


def test_stopped_cluster_of_release_0_2_takes_rules_before_it_is_finalized(start_cluster):
    cluster = start_cluster("0.2.0.tar.xz", cluster_type=RestoredCluster, monitor_count=1,
                            node_count=1)
    s3 = Gateway(cluster).create_client()
    put_rules(s3, LIVE_RULE)
    assert get_rules(s3) == [LIVE_RULE]
