"""Buckets, credentials and rights in the S3 gateway."""

from botocore.credentials import Credentials

from harness.gateway import Gateway, create_credentials, expect_error, get_error_code
from harness.metrics import fetch_path
from harness.processes import ExitCode, wait_until

OBJECT = {"Bucket": "default", "Key": "object"}


def list_bucket_names(s3):
    return [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]]


def test_bucket_lifecycle(cluster, s3):
    other_s3 = Gateway(cluster).create_client()
    s3.create_bucket(Bucket="videos")
    other_s3.put_object(Bucket="videos", Key="clip", Body=b"data")
    assert cluster.run_cli("get", "videos/clip", "-").stdout == b"data"
    assert list_bucket_names(other_s3) == ["default", "videos"]
    with expect_error("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket="videos")
    with expect_error("InvalidBucketName"):
        s3.create_bucket(Bucket="Upper_Case")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket="videos")

    s3.delete_object(Bucket="videos", Key="clip")
    s3.create_multipart_upload(Bucket="videos", Key="unfinished")
    s3.delete_bucket(Bucket="videos")
    assert list_bucket_names(s3) == ["default"]
    with expect_error("NoSuchBucket"):
        s3.put_object(Bucket="videos", Key="clip")
    s3.create_bucket(Bucket="videos")
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="videos")

    cluster.run_cli("pool", "create", "native")
    s3.head_bucket(Bucket="native")


def test_put_that_outlasts_the_deletion_of_its_bucket_is_refused(gateway, s3):
    s3.create_bucket(Bucket="videos")

    def generate_body():
        yield b"started "
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes"), "the put to start")
        s3.delete_bucket(Bucket="videos")
        yield b"earlier"

    response = gateway.send_signed_request("PUT", "/videos/clip", generate_body())
    assert get_error_code(response) == "NoSuchBucket"
    assert list_bucket_names(s3) == ["default"]


def test_pool_rights_and_revocation_apply(cluster, gateway, s3):
    s3.create_bucket(Bucket="other")
    s3.put_object(**OBJECT, Body=b"data")
    reader = gateway.create_client(create_credentials(cluster, "reader", "--read=default"))
    writer = gateway.create_client(create_credentials(cluster, "writer", "--write=default"))
    assert reader.get_object(**OBJECT)["Body"].read() == b"data"
    assert list_bucket_names(reader) == ["default"]
    writer.put_object(Bucket="default", Key="new")

    for operation, arguments in (
        (reader.put_object, OBJECT),
        (reader.delete_object, OBJECT),
        (reader.create_multipart_upload, OBJECT),
        (reader.delete_objects, {"Bucket": "default", "Delete": {"Objects": [{"Key": "object"}]}}),
        (reader.create_bucket, {"Bucket": "new"}),
        (reader.delete_bucket, {"Bucket": "default"}),
        (reader.list_objects_v2, {"Bucket": "other"}),
        (writer.get_object, OBJECT),
        (writer.copy_object, {"Bucket": "default", "Key": "copy", "CopySource": OBJECT}),
        (writer.put_bucket_acl, {"Bucket": "default", "ACL": "public-read"}),
    ):
        with expect_error("AccessDenied"):
            operation(**arguments)

    cluster.run_cli("key", "revoke", "reader")
    with expect_error("InvalidAccessKeyId"):
        reader.get_object(**OBJECT)


def test_upload_in_progress_ends_with_its_key(cluster, gateway):
    def generate_body():
        yield b"started "
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes"), "the put to start")
        cluster.run_cli("key", "revoke", gateway.credentials.access_key)
        yield b"earlier"

    assert gateway.send_signed_request("PUT", "/default/object", generate_body()).status == 403
    cluster.run_cli("stat", "default/object", expected_exit_code=ExitCode.NOT_FOUND)


def test_each_secret_serves_one_purpose(cluster, gateway):
    key = cluster.query_json("key", "create", "user", "--read=*")
    with expect_error("SignatureDoesNotMatch"):
        gateway.create_client(Credentials("user", key["secret"])).list_buckets()

    [gateway_config_path] = cluster.directory.glob("gateway-*.toml")
    cluster.run_cli("key", "list", config_path=gateway_config_path,
                    expected_exit_code=ExitCode.DENIED)
    client_config_path = cluster.directory / "client.toml"
    cluster.run_cli("key", "create", "client", "--read=*", "--output", client_config_path)
    cluster.run_cli("gateway", "run", "--listen", cluster.spare_address,
                    config_path=client_config_path, expected_exit_code=ExitCode.DENIED)


def test_anonymous_users_can_only_read_public_buckets(cluster, gateway, s3):
    s3.put_object(**OBJECT, Body=b"data")
    assert gateway.send_request("GET", "/default/object").status == 403
    for operation, bucket in ((s3.put_bucket_acl, "default"), (s3.create_bucket, "new")):
        with expect_error("AccessDenied"):
            operation(Bucket=bucket, ACL="public-read")
    assert gateway.send_signed_request("PUT", "/default?acl&x-amz-acl=public-read").status == 403
    gateway.publish_bucket(cluster, "default")
    assert s3.get_bucket_acl(Bucket="default")["Grants"][1]["Permission"] == "READ"
    assert gateway.send_request("GET", "/default/object").content == b"data"
    for method, target in (("PUT", "/default/object"), ("DELETE", "/default/object"), ("GET", "/"),
                           ("GET", "/default?uploads"), ("GET", "/default?acl"), ("PUT", "/new")):
        assert gateway.send_request(method, target).status == 403
    s3.put_bucket_acl(Bucket="default", ACL="private")
    assert gateway.send_request("GET", "/default/object").status == 403


def test_presigned_urls_permit_one_request(gateway, s3):
    parameters = {"Bucket": "default", "Key": "a b+c"}
    put_url = s3.generate_presigned_url("put_object", parameters)
    get_url = s3.generate_presigned_url("get_object", parameters)
    assert gateway.send_request("PUT", put_url, b"data").status == 200
    assert gateway.send_request("GET", get_url).content == b"data"
    for method, url in (("DELETE", get_url), ("GET", get_url.replace("/a%20", "/b%20"))):
        assert get_error_code(gateway.send_request(method, url)) == "SignatureDoesNotMatch"
    response = gateway.send_request("PUT", put_url, headers={"x-amz-copy-source": "default/other"})
    assert get_error_code(response) == "AccessDenied"

    url = get_url.replace("X-Amz-Expires=3600", "X-Amz-Expires=0")
    assert get_error_code(gateway.send_request("GET", url)) == "AuthorizationQueryParametersError"
    expiring_url = s3.generate_presigned_url("get_object", parameters, ExpiresIn=1)
    wait_until(lambda: b"expired" in gateway.send_request("GET", expiring_url).content, "expiry")


def test_tokens_are_limited_by_scope_expiry_and_key(cluster, gateway):
    config_path = cluster.directory / "encoder.toml"
    cluster.run_cli("key", "create", "encoder", "--write=default", "--output", config_path)

    def create_token(*options):
        result = cluster.run_cli("gateway", "token", *options, config_path=config_path)
        return result.stdout.decode().strip()

    def send_with_token(token, method, target):
        response = gateway.send_request(method, target, b"", {"Authorization": f"Bearer {token}"})
        return get_error_code(response)

    token = create_token("default/live/", "--read", "--write")
    assert send_with_token(token, "PUT", "/default/live/1.ts") is None
    for method, target in (("PUT", "/default/archive/1.ts"), ("GET", "/default/live/1.ts"),
                           ("POST", "/default?delete"), ("DELETE", "/default")):
        assert send_with_token(token, method, target) == "AccessDenied"

    for method in ("PUT", "DELETE"):
        headers = {"Authorization": f"Bearer {token}", "If-Match": '"guess"'}
        assert gateway.send_request(method, "/default/live/1.ts", b"", headers).status == 403

    for code, invalid_token in (
        ("AccessDenied", create_token("default/live/", "--read")),
        ("AccessDenied", create_token("other", "--write")),
        ("ExpiredToken", create_token("default", "--write", "--expires=1ms")),
        ("SignatureDoesNotMatch", token.replace(b"live".hex(), b"LIVE".hex())),
        ("InvalidToken", "malformed"),
    ):
        assert send_with_token(invalid_token, "PUT", "/default/live/1.ts") == code
    cluster.run_cli("key", "revoke", "encoder")
    assert send_with_token(token, "PUT", "/default/live/1.ts") == "InvalidAccessKeyId"


def test_gateway_serves_without_monitors_but_not_without_nodes(cluster, gateway, s3):
    def get_health_status():
        return fetch_path(gateway.metrics_address, "/health")[0]

    s3.put_object(**OBJECT, Body=b"before")
    cluster.kill_daemons(cluster.monitors)
    wait_until(lambda: "cannot fetch the keys" in gateway.log_path.read_text(), "a failed poll")
    s3.put_object(**OBJECT, Body=b"after")
    # Each connection goes to the next thread.
    for _ in range(8):
        assert gateway.send_signed_request("GET", "/default/object").content == b"after"
    wait_until(lambda: get_health_status() == 503, "the gateway to report its unconfirmed keys")
    assert gateway.send_signed_request("GET", "/default/object").content == b"after"

    cluster.kill_daemons(cluster.daemons)
    wait_until(lambda: "refused" in fetch_path(gateway.metrics_address, "/health")[1], "expiry")
    cluster.start_daemons(cluster.daemons)
    cluster.wait_until_healthy()
    wait_until(lambda: get_health_status() == 200, "the gateway to recover")
    assert s3.get_object(**OBJECT)["Body"].read() == b"after"
