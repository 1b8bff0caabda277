"""Connections and transfers that outlast a pause, a revocation, a limit or the gateway."""

import fcntl
import os
import signal
import socket
import ssl
import subprocess
import termios
import time
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPResponse, IncompleteRead
from xml.etree import ElementTree

import pytest

from harness.gateway import LONG_TIMEOUT_OPTIONS, Gateway, get_error_code
from harness.known_bugs import check_promise, mark_known_bug
from harness.processes import RECKON, TIMEOUT_S, run_command, wait_until
from test_s3_http import MIB, TARGET, connect_to, format_head, read_response, start_put

KIB = 1 << 10
THREAD_COUNT = 2


@contextmanager
def pause_gateway(gateway):
    gateway.process.send_signal(signal.SIGSTOP)
    os.waitpid(gateway.process.pid, os.WUNTRACED)
    try:
        yield
    finally:
        gateway.process.send_signal(signal.SIGCONT)


@contextmanager
def pause_nodes(cluster, nodes=None):
    pids = [cluster.get_pid(node) for node in nodes or cluster.nodes]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def wait_until_acknowledged(connection):
    """Afterwards, the gateway's kernel has all that was sent on `connection`."""
    wait_until(lambda: not any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))),
               "an empty send queue")


def wait_until_dispatched(gateway, connection):
    """Waits until a gateway of THREAD_COUNT threads has seen all that was sent on `connection`."""
    wait_until_acknowledged(connection)
    # Each connection goes to the next thread, which handles events in order. These need no node.
    for _ in range(THREAD_COUNT):
        assert gateway.send_request("PATCH", "/").status == 405


def create_certificate(directory, *key_options):
    """Returns the gateway's settings."""
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", *key_options, "-subj",
                "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1",
                "-out", directory / "chain.pem", "-keyout", directory / "key.pem")
    return f"tls.certificate={directory}/chain.pem", f"tls.private_key={directory}/key.pem"


def start_download(gateway, head):
    """Returns the response, of which the client's kernel buffers little."""
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        connection.settimeout(TIMEOUT_S)
        connection.connect(("127.0.0.1", gateway.port))
        connection.sendall(head)
        response = HTTPResponse(connection)
        response.begin()
        return response


@pytest.fixture
def format_upload(cluster):
    """Returns a function that formats a streaming upload of a key."""
    token = cluster.run_cli("gateway", "token", "default/", "--write").stdout.decode().strip()
    return lambda key, content=b"upload": (
        f"PUT /default/{key} HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer {token}\r\n"
        f"Transfer-Encoding: chunked\r\n\r\n{len(content):x}\r\n"
    ).encode() + content + b"\r\n0\r\n\r\n"


@pytest.mark.parametrize("split_index, padding_size", [(0, 0), (1, 0), (1, 40 * KIB)])
def test_pause_cancels_no_upload_of_an_unchanged_key(
        cluster, gateway, format_upload, split_index, padding_size):
    content = b"upload" + bytes(padding_size)
    upload = format_upload("object", content)
    with connect_to(gateway) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(upload)
        assert read_response(connection).status == 200
        with pause_gateway(gateway):
            cluster.run_cli("put", "default/object", "-", stdin=b"earlier")
            time.sleep(1)
            connection.sendall(upload[:split_index])
            connection.sendall(upload[split_index:])
            connection.close()
    count_name = 'request_duration_seconds_count{operation="PutObject"}'
    wait_until(lambda: gateway.read_metric(count_name) == 2, "the second upload")
    assert cluster.get_object("object") == content


@pytest.mark.parametrize("delay_s", [0.1, 0.6, 1.3])
def test_upload_dates_from_its_first_byte_in_a_pause(cluster, gateway, format_upload, delay_s):
    upload = format_upload("object", bytes(40 * KIB))
    with connect_to(gateway) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(upload)
        assert read_response(connection).status == 200
        with pause_gateway(gateway):
            time.sleep(delay_s)
            connection.sendall(upload[:1])
            cluster.run_cli("put", "default/object", "-", stdin=b"later")
            time.sleep(1)
            connection.sendall(upload[1:])
            connection.close()
    count_name = 'request_duration_seconds_count{operation="PutObject"}'
    wait_until(lambda: gateway.read_metric(count_name) == 2, "the second upload")
    assert cluster.get_object("object") == b"later"


@mark_known_bug("S3-2")
def test_pause_cancels_no_pipelined_upload_of_an_unchanged_key(cluster, gateway, format_upload):
    with connect_to(gateway) as connection:
        connection.sendall(format_upload("first"))
        assert read_response(connection).status == 200
        with pause_gateway(gateway):
            connection.sendall(format_upload("second"))
            cluster.run_cli("put", "default/object", "-", stdin=b"earlier")
            time.sleep(1)
            connection.sendall(format_upload("object", bytes(40 * KIB)))
            wait_until_acknowledged(connection)
            connection.close()
    count_name = 'request_duration_seconds_count{operation="PutObject"}'
    wait_until(lambda: gateway.read_metric(count_name) == 3, "the last upload")
    with check_promise():
        assert cluster.get_object("object") == bytes(40 * KIB)


def test_first_request_does_not_date_from_the_start_of_its_connection(cluster, gateway):
    with connect_to(gateway) as connection:
        time.sleep(1)
        cluster.run_cli("put", "default/object", "-", stdin=b"earlier")
        time.sleep(1)
        connection.sendall(format_head(gateway, "PUT", TARGET, {"Content-Length": str(MIB)}))
        connection.sendall(bytes(MIB))
        assert read_response(connection).status == 200
    assert cluster.get_object("object") == bytes(MIB)


def test_pipelined_upload_does_not_date_from_the_data_behind_it(cluster, gateway, format_upload):
    with connect_to(gateway) as connection:
        connection.sendall(format_upload("first"))
        assert read_response(connection).status == 200
        cluster.run_cli("put", "default/replaced", "-", stdin=b"earlier")
        # The margin for clock drift is 5% of the pause.
        time.sleep(2)
        with pause_gateway(gateway):
            connection.sendall(format_upload("kept"))
            cluster.run_cli("put", "default/kept", "-", stdin=b"later")
            time.sleep(1)
            connection.sendall(format_upload("replaced"))
            connection.close()
    wait_until(lambda: cluster.get_object("replaced") == b"upload", "the last upload")
    assert cluster.get_object("kept") == b"later"


def test_data_behind_an_upload_does_not_hide_its_close(cluster, gateway, format_upload):
    """The FIN waits in the client's kernel, behind the data that exceeds the receive window."""
    with pause_gateway(gateway):
        with connect_to(gateway) as connection:
            connection.sendall(format_upload("playlist") + format_upload("segment", bytes(MIB)))
        cluster.run_cli("put", "default/playlist", "-", stdin=b"later")
    count_name = 'request_duration_seconds_count{operation="PutObject"}'
    wait_until(lambda: gateway.read_metric(count_name), "the first upload")
    assert cluster.get_object("playlist") == b"later"


def test_data_behind_a_queued_upload_does_not_refuse_a_later_put(cluster, format_upload):
    """The upload counts from its own arrival, which precedes the put."""
    gateway = Gateway(cluster, f"gateway.thread_count={THREAD_COUNT}", options=LONG_TIMEOUT_OPTIONS)
    with connect_to(gateway) as uploads, connect_to(gateway) as connection:
        uploads.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        uploads.sendall(format_upload("first"))
        assert read_response(uploads).status == 200
        with pause_nodes(cluster):
            for sender, data in (
                    (uploads, format_upload("second")), (uploads, format_upload("object")),
                    (connection, format_head(gateway, "PUT", TARGET, {"Content-Length": "5"})),
                    (uploads, format_upload("last"))):
                sender.sendall(data)
                wait_until_dispatched(gateway, sender)
                time.sleep(0.5)
        wait_until(lambda: cluster.query_json("list", "default")["objects"][3:], "the uploads")
        connection.sendall(b"later")
        assert read_response(connection).status == 200
    assert cluster.get_object("object") == b"later"


@pytest.mark.parametrize("target, headers, is_successful", [
    (TARGET, {}, True), (TARGET, {"If-None-Match": "*"}, False),
    ("/default/source", {"x-amz-checksum-algorithm": "CRC32"}, True)])
def test_slow_copy_sends_its_status_early(cluster, target, headers, is_successful):
    """A client's read timeout would cancel a copy that sends nothing."""
    gateway = Gateway(cluster, "gateway.client_timeout=3s", f"gateway.thread_count={THREAD_COUNT}",
                      options=LONG_TIMEOUT_OPTIONS)
    s3 = gateway.create_client()
    s3.put_bucket_cors(Bucket="default", CORSConfiguration={
        "CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["PUT"]}]})
    content = os.urandom(3 * MIB)
    s3.put_object(Bucket="default", Key="source", Body=content)
    s3.put_object(Bucket="default", Key="object", Body=b"old")
    # The copy must find both versions older than itself, despite the margin for clock drift.
    time.sleep(1)
    headers = {**headers, "x-amz-copy-source": "default/source", "Origin": "http://site"}
    with connect_to(gateway) as connection:
        with pause_nodes(cluster):
            connection.sendall(format_head(gateway, "PUT", target, headers))
            wait_until_dispatched(gateway, connection)
            time.sleep(2)
        response = HTTPResponse(connection)
        response.begin()
        assert (response.status, response.chunked) == (200, True)
        assert response.headers["Access-Control-Allow-Origin"] == "*"
        if is_successful:
            assert ElementTree.fromstring(response.read()).tag.endswith("CopyObjectResult")
            connection.sendall(format_head(gateway, "GET", target, {}))
            assert read_response(connection).content == content
        else:
            with pytest.raises(IncompleteRead) as caught:
                response.read()
            assert ElementTree.fromstring(caught.value.partial)[0].text == "PreconditionFailed"
            assert cluster.get_object("object") == b"old"


def test_last_chunk_of_a_delete_does_not_count_as_a_close(cluster, gateway, format_upload):
    put = format_head(gateway, "PUT", TARGET, {"Content-Length": "1"}) + b"x"
    upload = format_upload("object")
    delete_head = upload[:upload.index(b"\r\n\r\n") + 4].replace(b"PUT", b"DELETE", 1)
    with connect_to(gateway) as connection, connection.makefile("rb") as responses:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        assert gateway.send_signed_request("PUT", "/default/other", b"").status == 200
        # The put cannot commit before the last chunk has arrived.
        with pause_nodes(cluster, cluster.locate_replicas("object")[1:2]):
            connection.sendall(put + delete_head)
            time.sleep(0.2)
            connection.sendall(b"0\r\n\r\n")
        statuses = (line.split()[1] for line in responses if line.startswith(b"HTTP/1.1"))
        assert (next(statuses), next(statuses)) == (b"200", b"204")


def test_pipelined_upload_replaces_the_plain_put_before_it(cluster, gateway, format_upload):
    put = format_head(gateway, "PUT", TARGET, {"Content-Length": "1"}) + b"x"
    uploads = format_upload("object") + format_upload("end", bytes(40 * KIB))
    # Under load the first put can lack a start time, and then follows no other write anyway.
    second_statuses = set()
    for _ in range(10):
        with connect_to(gateway) as connection, connection.makefile("rb") as responses:
            connection.sendall(put + uploads)
            statuses = (line.split()[1] for line in responses if line.startswith(b"HTTP/1.1"))
            assert next(statuses) == b"200"
            second_statuses.add(next(statuses))
        time.sleep(0.1)
    assert second_statuses == {b"200"}


def test_chunked_delete_keeps_its_connection(gateway):
    with connect_to(gateway) as connection:
        head = format_head(gateway, "DELETE", TARGET, {"Transfer-Encoding": "chunked"})
        connection.sendall(head + b"0\r\n\r\n")
        response = read_response(connection)
    assert (response.status, response.headers["Connection"]) == (204, "keep-alive")


def test_write_on_an_open_connection_does_not_replace_a_later_one(cluster, gateway):
    """A proxy keeps its connection open after the client has closed its own."""
    with start_put(gateway, 3 * MIB) as connection:
        connection.sendall(bytes(3 * MIB - 1))
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes") == 3 * MIB, "two pieces")
        time.sleep(1)
        cluster.run_cli("put", "default/object", "-", stdin=b"later")
        connection.sendall(b"x")
        assert read_response(connection).status == 200
    assert cluster.get_object("object") == b"later"

    with pause_gateway(gateway):
        connection = start_put(gateway, 0)
        time.sleep(1)
        cluster.run_cli("put", "default/object", "-", stdin=b"latest")
    with connection:
        assert get_error_code(read_response(connection)) == "ServiceUnavailable"
    assert cluster.get_object("object") == b"latest"


def test_tls_handshake_leaves_nothing_for_the_client_to_read(cluster, tmp_path):
    """Unread input would turn the close of a streaming upload into a reset."""
    gateway = Gateway(cluster, *create_certificate(tmp_path, "-nodes"))
    context = ssl.create_default_context(cafile=tmp_path / "chain.pem")
    with context.wrap_socket(connect_to(gateway), server_hostname="127.0.0.1") as connection:
        connection.sendall(format_head(gateway, "GET", TARGET, {}))
        assert read_response(connection).status == 404
        assert connection.version() == "TLSv1.3" and not connection.session.has_ticket


def test_close_notify_without_a_fin_abandons_a_write(cluster, tmp_path):
    for key in "ab":
        cluster.run_cli("put", f"default/{key}", "-", stdin=b"data")
    body = b"<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"
    gateway = Gateway(cluster, *create_certificate(tmp_path, "-nodes"))
    context = ssl.create_default_context(cafile=tmp_path / "chain.pem")
    with context.wrap_socket(connect_to(gateway), server_hostname="127.0.0.1") as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with pause_gateway(gateway), pytest.raises(ssl.SSLWantReadError):
            headers = {"Content-Length": str(len(body))}
            connection.sendall(format_head(gateway, "POST", "/default?delete=", headers) + body)
            connection.setblocking(False)
            connection.unwrap()
        wait_until(lambda: gateway.read_metric("gateway_request_abandoned") == 2, "cancellations")
    assert len(cluster.query_json("list", "default")["objects"]) == 2


def test_request_behind_a_put_does_not_hide_a_close_notify(cluster, tmp_path):
    gateway = Gateway(cluster, *create_certificate(tmp_path, "-nodes"))
    context = ssl.create_default_context(cafile=tmp_path / "chain.pem")
    with context.wrap_socket(connect_to(gateway), server_hostname="127.0.0.1") as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with pause_gateway(gateway):
            connection.sendall(format_head(gateway, "PUT", TARGET, {"Content-Length": "1"}) + b"x")
            connection.sendall(format_head(gateway, "HEAD", TARGET, {}))
            connection.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                connection.unwrap()
            cluster.run_cli("put", "default/object", "-", stdin=b"later")
        count_name = 'request_duration_seconds_count{operation="PutObject"}'
        wait_until(lambda: gateway.read_metric(count_name), "the put")
    assert cluster.get_object("object") == b"later"


def test_encrypted_private_key_is_an_error_and_no_prompt(cluster, tmp_path):
    settings = create_certificate(tmp_path, "-passout", "pass:passphrase")
    command = [RECKON, "gateway", "run", "--config", cluster.config_path, "--listen=127.0.0.1:1",
               *(f"--set={setting}" for setting in settings)]
    # The gateway loads the key before it listens.
    result = subprocess.run(command, input="wrong\n", capture_output=True, text=True,
                            start_new_session=True, timeout=TIMEOUT_S)
    assert "cannot load the certificate" in result.stderr and "Enter PEM" not in result.stderr


def test_refusal_without_100_continue_closes_the_connection(gateway):
    headers = {"Expect": "100-continue"}
    for target, expected in ((TARGET, "keep-alive"), ("/absent/object", "close")):
        response = gateway.send_signed_request("PUT", target, b"", headers)
        assert response.headers["Connection"] == expected


def test_steady_slow_download_is_complete(cluster):
    gateway = Gateway(cluster, "gateway.client_timeout=3s")
    content = bytes(16 * MIB)
    cluster.run_cli("put", "default/object", "-", stdin=content)
    with start_download(gateway, format_head(gateway, "GET", TARGET, {})) as response:
        size = len(response.read(8 * MIB))
        for _ in range(40):
            time.sleep(0.1)
            size += len(response.read(20 * KIB))
        assert size + len(response.read()) == len(content)


def test_sigterm_closes_idle_connections_and_waits_for_a_slow_upload(cluster):
    gateway = Gateway(cluster, "gateway.client_timeout=3s", "gateway.thread_count=2")
    piece_count = 40
    with start_put(gateway, piece_count * 64 * KIB) as upload, connect_to(gateway) as idle:
        idle.sendall(format_head(gateway, "GET", TARGET, {}))
        assert read_response(idle).status == 404
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes"), "the put to start")
        gateway.process.terminate()
        for _ in range(piece_count - 1):
            upload.sendall(bytes(64 * KIB))
            time.sleep(0.1)
        idle.setblocking(False)
        assert idle.recv(1) == b""
        upload.sendall(bytes(64 * KIB))
        assert read_response(upload).status == 200
    assert gateway.process.wait(TIMEOUT_S) == 0


def test_downloads_end_with_their_access(cluster, gateway, s3):
    s3.put_object(Bucket="default", Key="object", Body=bytes(24 * MIB))
    gateway.publish_bucket(cluster, "default")
    anonymous = start_download(gateway, f"GET {TARGET} HTTP/1.1\r\nHost: s3\r\n\r\n".encode())
    signed = start_download(gateway, format_head(gateway, "GET", TARGET, {}))
    assert anonymous.status == signed.status == 200
    s3.put_bucket_acl(Bucket="default", ACL="private")
    with anonymous, pytest.raises(IncompleteRead):
        anonymous.read()
    assert len(signed.read(8 * MIB)) == 8 * MIB
    cluster.run_cli("key", "revoke", gateway.credentials.access_key)
    with signed, pytest.raises(IncompleteRead):
        signed.read()


def test_busy_keep_alive_connections_lock_out_no_other_user(cluster):
    gateway = Gateway(cluster, "gateway.max_connection_count=20", "gateway.thread_count=2")
    with ExitStack() as stack:
        for _ in range(20):
            connection = stack.enter_context(connect_to(gateway))
            connection.sendall(f"GET {TARGET} HTTP/1.1\r\nHost: s3\r\n\r\n".encode())
            assert read_response(connection).status == 403
        assert gateway.send_signed_request("PUT", TARGET, b"data").status == 200


def test_body_is_not_buffered_beyond_its_declared_size(gateway):
    headers = {"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
               "x-amz-decoded-content-length": "1", "Content-Length": str(8 * MIB)}
    with connect_to(gateway) as connection:
        with suppress(ConnectionError):
            connection.sendall(
                format_head(gateway, "PUT", TARGET, headers) + b"700000\r\n" + bytes(64 * KIB))
        assert get_error_code(read_response(connection)) == "IncompleteBody"


def test_shared_objects_count_toward_the_share_of_their_reader(cluster):
    gateway = Gateway(cluster, "gateway.memory_limit=64MiB", "gateway.cache_size=0")
    for index in range(5):
        assert gateway.send_signed_request("PUT", f"/default/{index}", bytes(7 * MIB)).status == 200
    with ExitStack() as stack:
        for index in range(10):
            headers = {"Range": "bytes=1-"} if index >= 5 else {}
            head = format_head(gateway, "GET", f"/default/{index % 5}", headers)
            assert stack.enter_context(start_download(gateway, head)).status in (200, 206)
            assert gateway.read_metric("gateway_reserved_bytes") <= 48 * MIB
