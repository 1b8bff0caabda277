"""Downloads whose clients are slow, stall or close early."""

import os
import socket
import ssl
import time
from contextlib import ExitStack
from http.client import HTTPResponse

import pytest

from harness.gateway import Gateway
from harness.processes import TIMEOUT_S, wait_until
from test_s3_connections import KIB, create_certificate, start_download
from test_s3_http import MIB, TARGET, format_head, read_response, start_put


def count_node_read_bytes(cluster):
    return sum(cluster.read_metric(node, 'object_bytes_total{operation="read"}')
               for node in cluster.nodes)


@pytest.mark.parametrize("size_bytes", [MIB + 5000, 5 * MIB, 40 * MIB])
def test_stalled_downloads_give_up_their_memory_and_resume(cluster, size_bytes):
    gateway = Gateway(cluster, "gateway.memory_limit=16MiB", "gateway.cache_size=0")
    content = os.urandom(size_bytes)
    for index in range(4):
        cluster.put_object(str(index), content)
    with ExitStack() as stack:
        downloads = []
        for index in range(200):
            offset = [0, 1, 4097][index % 3]
            headers = {"Range": f"bytes={offset}-"} if offset else {}
            head = format_head(gateway, "GET", f"/default/{index % 4}", headers)
            downloads.append((offset, stack.enter_context(start_download(gateway, head))))
        assert {response.status for _, response in downloads} == {200, 206}
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes") <= 4 * MIB, "the release")
        assert gateway.send_signed_request("GET", "/default/0").content == content
        for offset, response in downloads[:12] + downloads[-6:]:
            assert response.read() == content[offset:]


@pytest.mark.parametrize("has_other_user", [False, True])
def test_tls_download_resumes_after_each_stall(cluster, tmp_path, has_other_user):
    gateway = Gateway(cluster, *create_certificate(tmp_path, "-nodes"), "gateway.thread_count=1",
                      certificate_path=tmp_path / "chain.pem")
    content = os.urandom(40 * MIB)
    cluster.put_object("object", content)
    if has_other_user:
        # With two users, a body is written in steps.
        gateway.publish_bucket(cluster, "default")
    context = ssl.create_default_context(cafile=tmp_path / "chain.pem")
    with context.wrap_socket(socket.socket(), server_hostname="127.0.0.1") as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        connection.settimeout(TIMEOUT_S)
        connection.connect(("127.0.0.1", gateway.port))
        connection.sendall(format_head(gateway, "GET", TARGET, {}))
        response = HTTPResponse(connection)
        response.begin()
        received = b""
        for _ in range(3):
            received += response.read(10 * MIB + 1234)
            wait_until(lambda: not gateway.read_metric("gateway_reserved_bytes"), "the release")
        assert received + response.read() == content
    assert gateway.read_metric("gateway_download_buffers_released") >= 1


def test_stalled_downloads_of_small_objects_move_to_disk_and_keep_their_version(cluster, tmp_path):
    gateway = Gateway(cluster, "gateway.memory_limit=16MiB", f"gateway.spill_directory={tmp_path}")
    contents = [os.urandom([667_000, MIB][index % 2]) for index in range(90)]
    for index, content in enumerate(contents):
        gateway.send_signed_request("PUT", f"/default/{index}", content)
    with ExitStack() as stack:
        downloads = []
        for index, content in enumerate(contents):
            headers, expected = [({}, content), ({"Range": "bytes=4097-"}, content[4097:]),
                                 ({"Range": "bytes=-600000"}, content[-600_000:])][index % 3]
            head = format_head(gateway, "GET", f"/default/{index}", headers)
            downloads.append((expected, stack.enter_context(start_download(gateway, head))))
        assert {response.status for _, response in downloads} == {200, 206}
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes") <= 6 * MIB, "the spill")
        assert gateway.read_metric("gateway_spilled_bytes") > 16 * MIB
        for index in range(len(contents)):
            gateway.send_signed_request(["PUT", "DELETE"][index % 2], f"/default/{index}")
        for expected, response in downloads[:-10]:
            assert response.read() == expected
    wait_until(lambda: not gateway.read_metric("gateway_spilled_bytes"), "the space to be freed")


@pytest.mark.parametrize(
    "setting", ["spill_limit=0", "spill_limit=1KiB", "spill_directory=/nonexistent"])
def test_small_objects_stay_in_memory_without_space_on_disk(cluster, setting):
    gateway = Gateway(cluster, "gateway.memory_limit=4MiB", "gateway.cache_size=0",
                      f"gateway.{setting}")
    content = os.urandom(MIB)
    with ExitStack() as stack:
        responses = []
        for index in range(5):
            cluster.put_object(str(index), content)
            head = format_head(gateway, "GET", f"/default/{index}", {})
            responses.append(stack.enter_context(start_download(gateway, head)))
        assert (responses[0].status, responses[-1].status) == (200, 503)
        # A download counts as stalled after 1 s.
        time.sleep(2.5)
        for index, response in enumerate(responses):
            cluster.put_object(str(index), bytes(MIB))
            assert response.status == 503 or response.read() == content


def test_cache_gives_its_memory_to_transfers(cluster):
    gateway = Gateway(cluster, "gateway.memory_limit=64MiB")
    for index in range(40):
        gateway.send_signed_request("PUT", f"/default/{index}", bytes(MIB))
        gateway.send_signed_request("GET", f"/default/{index}")
    assert 28 * MIB <= gateway.read_metric("gateway_reserved_bytes") <= 33 * MIB
    # One key may take 3/4 of what the cache leaves, which must become more than 40 MiB.
    with ExitStack() as stack:
        # Overlapping puts of one key get 503 if their first reads take over 100 ms.
        uploads = [stack.enter_context(start_put(gateway, 12 * MIB, f"/default/upload{index}"))
                   for index in range(4)]
        for size_bytes in (11 * MIB, MIB):
            for upload in uploads:
                upload.sendall(bytes(size_bytes))
        assert [read_response(upload).status for upload in uploads] == [200] * 4
    assert gateway.read_metric("gateway_reserved_bytes") <= 8 * MIB


@pytest.mark.parametrize("size_bytes", [16 * MIB, 64 * MIB])
def test_closed_range_fetches_little_more_than_was_sent(cluster, gateway, size_bytes):
    cluster.put_object("object", bytes(size_bytes))
    head = format_head(gateway, "GET", TARGET, {"Range": "bytes=0-"})
    with start_download(gateway, head) as response:
        assert len(response.read(64 * KIB)) == 64 * KIB
        time.sleep(0.2)
    count_name = 'request_duration_seconds_count{operation="GetObject"}'
    wait_until(lambda: gateway.read_metric(count_name), "the end of the request")
    assert 64 * KIB <= count_node_read_bytes(cluster) <= 3 * MIB // 2


def test_reader_may_pause_while_it_empties_its_buffer(cluster):
    gateway = Gateway(cluster, "gateway.client_timeout=1s")
    cluster.put_object("object", bytes(40 * MIB))
    with start_download(gateway, format_head(gateway, "GET", TARGET, {})) as response:
        size = len(response.read(MIB))
        time.sleep(4)
        assert size + len(response.read(MIB)) == 2 * MIB
        assert not gateway.read_metric("http_client_timeout")
        wait_until(lambda: gateway.read_metric("http_client_timeout"), "the timeout")


def test_downloads_finish_the_version_that_they_began(cluster):
    gateway = Gateway(cluster, "gateway.memory_limit=16MiB", "gateway.cache_size=0")
    # The first is shared until its download stalls.
    contents = {"replaced": os.urandom(6 * MIB), "deleted": os.urandom(40 * MIB)}
    with ExitStack() as stack:
        downloads = {}
        for key, content in contents.items():
            cluster.put_object(key, content)
            head = format_head(gateway, "GET", f"/default/{key}", {})
            downloads[key] = stack.enter_context(start_download(gateway, head))
        cluster.put_object("replaced", bytes(6 * MIB))
        cluster.run_cli("delete", "default/deleted")
        wait_until(lambda: sum(cluster.read_metric(node, "pg_chunks_retained_for_reader")
                               for node in cluster.nodes) >= 2, "the end of the grace period")
        assert not gateway.read_metric("gateway_reserved_bytes")
        for key, content in contents.items():
            assert downloads[key].read() == content
