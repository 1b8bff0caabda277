"""Invalid input, limits and process behavior of the S3 gateway."""

import os
import signal
import socket
import time
from base64 import b64encode
from contextlib import ExitStack, suppress
from hashlib import md5, sha256
from http.client import HTTPResponse
from select import select

import pytest

from harness.gateway import Gateway, create_credentials, get_error_code
from harness.processes import TIMEOUT_S, read_memory_bytes, wait_until

MIB = 1 << 20
TARGET = "/default/object"


def connect_to(gateway):
    return socket.create_connection(("127.0.0.1", gateway.port), TIMEOUT_S)


def format_head(gateway, method, target, headers):
    headers = {"Host": gateway.address, **gateway.sign_headers(method, target, headers)}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode()


def start_put(gateway, size, target=TARGET):
    connection = connect_to(gateway)
    connection.sendall(format_head(gateway, "PUT", target, {"Content-Length": str(size)}))
    return connection


def read_response(connection):
    response = HTTPResponse(connection)
    response.begin()
    response.content = response.read()
    return response


def test_unsupported_features_are_refused(gateway):
    gateway.send_signed_request("PUT", TARGET, b"original")
    for method, target, headers in (
        ("PUT", TARGET + "?retention", {}),
        ("PUT", TARGET + "?legal-hold", {}),
        ("PUT", TARGET + "?partNumber=1", {}),
        ("PUT", TARGET + "?x-amz-grant-read=a", {}),
        ("PUT", TARGET, {"x-amz-server-side-encryption": "AES256"}),
        ("PUT", TARGET, {"x-amz-storage-class": "GLACIER"}),
        ("PUT", TARGET, {"x-amz-acl": "public-read"}),
        ("PUT", TARGET, {"Content-Range": "bytes 2-4/8"}),
        ("PUT", TARGET, {"If-None-Match": '"etag"'}),
        ("PUT", TARGET, {"If-Unmodified-Since": "Fri, 24 May 2013 00:00:00 GMT"}),
        ("DELETE", "/default?replication", {}),
        ("GET", TARGET + "?torrent", {}),
        ("PUT", "/default?versioning", {}),
        ("POST", "/default", {}),
    ):
        response = gateway.send_signed_request(method, target, b"new", headers)
        assert (response.status, get_error_code(response)) == (501, "NotImplemented"), target
    assert gateway.send_signed_request("GET", TARGET + "?cache-key=7").content == b"original"


def test_aws_chunked_encoding_alone_does_not_select_the_decoder(gateway):
    gateway.send_signed_request("PUT", TARGET, b"data", {"Content-Encoding": "gzip, aws-chunked"})
    response = gateway.send_signed_request("GET", TARGET)
    assert (response.content, response.headers["Content-Encoding"]) == (b"data", "gzip")


def test_damaged_uploads_store_nothing(gateway):
    gateway.send_signed_request("PUT", TARGET, b"original")
    for body in (b"new", bytes(3 * MIB)):
        for code, headers in (
            ("BadDigest", {"Content-MD5": b64encode(md5().digest()).decode()}),
            ("InvalidDigest", {"Content-MD5": "short"}),
            ("BadDigest", {"x-amz-checksum-crc32c": "AAAAAA=="}),
            ("XAmzContentSHA256Mismatch", {"x-amz-content-sha256": sha256().hexdigest()}),
        ):
            assert get_error_code(gateway.send_signed_request("PUT", TARGET, body, headers)) == code
        with start_put(gateway, len(body) + 1) as connection:
            connection.sendall(body)
            connection.shutdown(socket.SHUT_WR)
            assert get_error_code(read_response(connection)) == "IncompleteBody"
    assert gateway.send_signed_request("GET", TARGET).content == b"original"


def test_malformed_and_oversized_requests_are_refused(gateway):
    chunked_head = format_head(gateway, "PUT", TARGET, {"Transfer-Encoding": "chunked"})
    for code, request in (
        ("InvalidRequest", b"not http\r\n\r\n"),
        ("InvalidURI", b"GET /default/%zz HTTP/1.1\r\n\r\n"),
        ("InvalidRequest", chunked_head + b"not a size\r\n"),
        ("InvalidRequest", chunked_head[:-2] + b"Content-Length: 5\r\n\r\n0\r\n\r\n"),
        ("RequestHeaderSectionTooLarge", b"GET / HTTP/1.1\r\nName: " + b"x" * 100_000),
        ("RequestHeaderSectionTooLarge", chunked_head + b"0\r\nName: " + b"x" * 100_000),
        ("EntityTooLarge", format_head(gateway, "PUT", TARGET, {"Content-Length": str(6 << 30)})),
        ("MaxMessageLengthExceeded",
         format_head(gateway, "POST", "/default?delete", {"Content-Length": str(3 * MIB)})),
    ):
        with connect_to(gateway) as connection:
            connection.sendall(request)
            assert get_error_code(read_response(connection)) == code
    assert gateway.send_signed_request("GET", TARGET).status == 404


def test_requests_follow_rfc_9110_and_9112(cluster, gateway, s3):
    s3.put_object(Bucket="default", Key="object", Body=b"0123456789")
    gateway.publish_bucket(cluster, "default")
    head = f"GET {TARGET} HTTP/1.1\r\nHost: s3\r\n"
    for request, expected_status, expected_headers in (
        (f"GET HTTP://s3:80{TARGET} HTTP/1.1\r\nHost: other\r\n", 200, {}),
        (f"GET {TARGET} HTTP/1.0\r\n", 200, {}),
        (f"GET {TARGET} HTTP/1.1\r\n", 400, {}),
        (f"GET {TARGET} HTTP/1.1\r\nHost: a/b\r\n", 400, {}),
        (head + "Host: s3\r\n", 400, {}),
        ("\r\n\r\n" + head, 200, {}),
        (head + "If-Unmodified-Since: Sun Nov  6 08:49:37 1994\r\n", 412, {}),
        (head + "Range: bytes=0-1,4-5\r\n", 200, {"Content-Length": "10"}),
        (head + "Range: bytes=10-\r\n", 416, {"Content-Range": "bytes */10"}),
        ("PATCH / HTTP/1.1\r\nHost: s3\r\n", 405, {"Allow": "GET"}),
    ):
        with connect_to(gateway) as connection:
            connection.sendall(f"{request}\r\n".encode())
            response = read_response(connection)
        assert response.status == expected_status, request
        assert {name: response.headers[name] for name in expected_headers} == expected_headers

    put_head = format_head(gateway, "PUT", TARGET,
                           {"Content-Length": "1", "Expect": "100-continue"})
    with connect_to(gateway) as connection:
        connection.sendall(put_head.replace(b"HTTP/1.1", b"HTTP/1.0") + b"x")
        assert connection.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"


@pytest.mark.parametrize("method, operation", [("PUT", "put_object"), ("GET", "get_object")])
@pytest.mark.parametrize("limit", ["memory_limit=48MiB", "max_connection_count=60"])
def test_stalled_transfers_of_one_user_block_no_other_user(cluster, method, operation, limit):
    gateway = Gateway(cluster, f"gateway.{limit}", "gateway.cache_size=0", "gateway.thread_count=1")
    s3 = gateway.create_client()
    content = bytes(40 * MIB)
    s3.put_object(Bucket="default", Key="object", Body=content)
    slow_s3 = gateway.create_client(create_credentials(cluster, "slow", "--read=*", "--write=*"))
    url = slow_s3.generate_presigned_url(operation, {"Bucket": "default", "Key": "object"})
    ending = f"Content-Length: {len(content)}\r\n\r\nx" if method == "PUT" else "\r\n"

    def is_connection_accepted():
        with suppress(ConnectionError):
            return gateway.send_signed_request("HEAD", TARGET).status == 200

    with ExitStack() as stack:
        for _ in range(59):
            stack.enter_context(connect_to(gateway)).sendall(
                f"{method} {url} HTTP/1.1\r\nHost: {gateway.address}\r\n{ending}".encode())
        refusals = f'requests_total{{operation="{method.title()}Object",status="503"}}'
        if method == "GET" and limit.startswith("memory"):
            # A download is never refused for memory.
            wait_until(lambda: gateway.read_metric("gateway_download_buffers_released"), "a stall")
        else:
            wait_until(lambda: gateway.read_metric(refusals), "the slow user to exhaust its share")
        assert s3.get_object(Bucket="default", Key="object")["Body"].read() == content
        s3.put_object(Bucket="default", Key="other", Body=content)
        wait_until(is_connection_accepted, "a new connection to replace a refused one")


def test_large_bodies_take_turns_once_two_keys_compete(cluster):
    gateway = Gateway(cluster, "gateway.thread_count=1")
    content = os.urandom(3 * MIB)
    gateway.create_client().put_object(Bucket="default", Key="object", Body=content)
    assert not gateway.read_metric("gateway_body_step_scheduled")
    other_s3 = gateway.create_client(create_credentials(cluster, "other", "--read=*"))
    assert other_s3.get_object(Bucket="default", Key="object")["Body"].read() == content
    assert gateway.read_metric("gateway_body_step_scheduled") >= 12


def test_slow_clients_time_out(cluster):
    gateway = Gateway(cluster, "gateway.client_timeout=1s")
    with connect_to(gateway) as idle, start_put(gateway, MIB) as slow:
        while not select([slow], [], [], 0.1)[0]:
            slow.sendall(b"x")
        assert get_error_code(read_response(slow)) == "RequestTimeout"
        assert idle.recv(1) == b""


def test_memory_and_connections_are_limited(cluster):
    gateway = Gateway(cluster, "gateway.memory_limit=10MiB", "gateway.cache_size=0",
                      "gateway.max_connection_count=2")

    def wait_for_metric(name, expected):
        wait_until(lambda: gateway.read_metric(name) == expected, f"{name} to be {expected}")

    with start_put(gateway, 100 * MIB) as first:
        first.sendall(bytes(20 * MIB))
        wait_for_metric("gateway_reserved_bytes", 10 * MIB)
        assert gateway.send_signed_request("PUT", TARGET, b"small").status == 200
        wait_for_metric("gateway_connections", 1)
        with start_put(gateway, 100 * MIB) as second, connect_to(gateway) as third:
            assert get_error_code(read_response(second)) == "SlowDown"
            assert read_response(third).status == 503
    wait_for_metric("gateway_reserved_bytes", 0)


def test_large_objects_are_streamed(gateway, s3):
    piece_count = 200
    response = gateway.send_signed_request("PUT", TARGET, (bytes(MIB) for _ in range(piece_count)))
    digest = md5()
    for piece in s3.get_object(Bucket="default", Key="object")["Body"].iter_chunks(MIB):
        digest.update(piece)
    assert response.headers["ETag"] == f'"{digest.hexdigest()}"'
    assert read_memory_bytes(gateway.process.pid, "VmHWM") < piece_count * MIB / 2


def test_streaming_uploads_survive_the_exit_of_the_client(cluster, gateway, s3):
    """As ffmpeg sends them: pipelined segments, each followed by a new version of the playlist."""
    token = cluster.run_cli("gateway", "token", "default/", "--write").stdout.decode().strip()
    with connect_to(gateway) as connection:
        connection.sendall("".join(
            f"PUT /default/{key} HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer {token}\r\n"
            f"Transfer-Encoding: chunked\r\n\r\n1\r\n{index}\r\n0\r\n\r\n"
            for index in range(10) for key in (index, "playlist")
        ).encode())
    wait_until(lambda: s3.list_objects_v2(Bucket="default")["KeyCount"] == 11, "every upload")
    wait_until(lambda: cluster.get_object("playlist") == b"9", "the last playlist")


@pytest.mark.parametrize("timeout_s", [0, 1])
def test_chunked_upload_replaces_only_writes_from_before_its_close(cluster, gateway, timeout_s):
    token = cluster.run_cli("gateway", "token", "default/", "--write").stdout.decode().strip()
    cluster.run_cli("put", "default/replaced", "-", stdin=b"earlier")
    # The margin for clock drift is 5% of the pause.
    time.sleep(1)
    gateway.process.send_signal(signal.SIGSTOP)
    os.waitpid(gateway.process.pid, os.WUNTRACED)
    # The end of the large body stays in the client's kernel until the gateway resumes.
    bodies = {"abandoned": b"old", "buffered": bytes(MIB), "created": b"old", "replaced": b"old"}
    for key, body in bodies.items():
        with connect_to(gateway) as connection:
            connection.sendall(
                f"PUT /default/{key} HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer {token}\r\n"
                f"Transfer-Encoding: chunked\r\n\r\n{len(body):x}\r\n".encode()
                + body + b"\r\n0\r\n\r\n")
            select([connection], [], [], timeout_s if key == "abandoned" else 0)
    for key in ("abandoned", "buffered"):
        cluster.run_cli("put", f"default/{key}", "-", stdin=b"new")
    gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: gateway.read_metric("gateway_request_abandoned") == 2, "the cancellations")
    for key in ("created", "replaced"):
        wait_until(lambda: gateway.send_signed_request("GET", f"/default/{key}").content == b"old",
                   "the streaming upload")
    assert cluster.get_object("abandoned") == cluster.get_object("buffered") == b"new"


def test_writes_that_a_paused_gateway_received_before_the_close_are_cancelled(cluster, gateway, s3):
    s3.put_object(Bucket="default", Key="source", Body=bytes(3 * MIB))
    requests = [
        format_head(gateway, "PUT", TARGET, {"Content-Length": "3"}) + b"old",
        format_head(gateway, "PUT", TARGET, {"x-amz-copy-source": "default/source"}),
        format_head(gateway, "DELETE", TARGET, {}),
        format_head(gateway, "DELETE", TARGET + "?tagging=", {}),
    ]
    gateway.process.send_signal(signal.SIGSTOP)
    os.waitpid(gateway.process.pid, os.WUNTRACED)
    for request in requests:
        with connect_to(gateway) as connection:
            connection.sendall(request)
    cluster.run_cli("put", "default/object", "-", "--metadata=x-amz-tagging=a=b", stdin=b"new")
    expected_stat = cluster.query_json("stat", "default/object")
    gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: gateway.read_metric("gateway_request_abandoned") == len(requests),
               "the cancellations")
    assert cluster.query_json("stat", "default/object") == expected_stat


def test_sigterm_finishes_requests_in_progress(cluster, gateway):
    def is_listening():
        with suppress(ConnectionError), connect_to(gateway):
            return True

    with start_put(gateway, MIB) as connection:
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes"), "the put to start")
        gateway.process.terminate()
        wait_until(lambda: not is_listening(), "the listener to close")
        connection.sendall(bytes(MIB))
        assert read_response(connection).status == 200
    assert gateway.process.wait(TIMEOUT_S) == 0
    assert cluster.get_object("object") == bytes(MIB)


def test_requests_are_counted_and_logged_as_text(cluster):
    gateway = Gateway(cluster, "log.level=debug")
    assert gateway.send_request("GET", "/default/a%0Ab%1B").status == 403
    wait_until(lambda: r'path="/default/a\nb\x1b"' in gateway.log_path.read_text(), "the log line")
    assert gateway.read_metric('requests_total{operation="GetObject",status="403"}') == 1


def test_new_bucket_has_the_configured_pg_and_replica_counts(cluster):
    gateway = Gateway(cluster, "gateway.bucket_pg_count=4", "gateway.bucket_replica_count=2")
    assert gateway.send_signed_request("PUT", "/two-replicas").status == 200
    [pool] = [pool for pool in cluster.query_json("pool", "list") if pool["name"] == "two-replicas"]
    assert (pool["pg_count"], pool["replica_count"]) == (4, 2)


def test_host_name_selects_the_bucket(cluster):
    gateway = Gateway(cluster, "gateway.domain=s3.test")
    headers = {"Host": "default.s3.test:9000"}
    assert gateway.send_signed_request("PUT", "/a/b", b"data", headers).status == 200
    assert gateway.send_signed_request("GET", "/default/a/b").content == b"data"
