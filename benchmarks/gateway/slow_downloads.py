"""Times downloads beside many slow ones, all from one address. Prints CSV.

The slow readers are anonymous, and each takes `--rate` bytes a second. The first `--objects` of
them read whole objects. The others read ranges, which share nothing, as distinct objects would.
"""

import argparse
import os
import resource
import socket
import statistics
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.data_path.measurement import MIB, CsvPrinter, Row
from benchmarks.gateway.systems import ReckonGateway
from harness.processes import RECKON

FAST_SIZES = {"fast_667k_ms": 667_000, "fast_64m_ms": 64 * MIB}
CONNECT_BATCH_SIZE = 100


def send_get(port: int, key: str, header: str = "", buffer_size: int = 0) -> socket.socket:
    connection = socket.socket()
    if buffer_size:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_size)
    connection.connect(("127.0.0.1", port))
    connection.sendall(f"GET /default/{key} HTTP/1.1\r\nHost: s3\r\n{header}\r\n".encode())
    return connection


def time_download(port: int, key: str, content: bytes) -> float:
    """Returns milliseconds, or infinity for a refusal."""
    start_time = time.monotonic()
    with send_get(port, key, "Range: bytes=1-\r\n") as connection:
        with connection.makefile("rb") as response:
            if b" 206 " not in response.readline():
                return float("inf")
            while response.readline() != b"\r\n":
                pass
            body = response.read(len(content) - 1)
    duration_ms = 1000 * (time.monotonic() - start_time)
    assert body == content[1:]
    return duration_ms


def measure_state(system: ReckonGateway, contents: dict[str, bytes]) -> Row:
    row: Row = {name: statistics.median(time_download(system.port, name, content) for _ in range(9))
                for name, content in contents.items()}
    status = Path(f"/proc/{system.gateway_pid}/status").read_text().split()
    return row | {f"{name}_mib": int(status[status.index(field) + 1]) / 1024
                  for name, field in (("resident", "VmRSS:"), ("peak", "VmHWM:"))}


def run_readers(system: ReckonGateway, arguments: argparse.Namespace,
                contents: dict[str, bytes]) -> Row:
    readers: list[socket.socket] = []
    with ExitStack() as stack:
        for first_index in range(0, arguments.readers, CONNECT_BATCH_SIZE):
            batch = [
                stack.enter_context(send_get(
                    system.port, str(index % arguments.objects),
                    "Range: bytes=1-\r\n" if index >= arguments.objects else "", 32 * 1024))
                for index in range(first_index, first_index + CONNECT_BATCH_SIZE)
            ]
            readers += [reader for reader in batch if b" 20" in reader.recv(12, socket.MSG_WAITALL)]
        for _ in range(arguments.duration):
            deadline = time.monotonic() + 1
            readers = [reader for reader in readers if reader.recv(arguments.rate)]
            time.sleep(max(0, deadline - time.monotonic()))
        row: Row = {"slow_count": len(readers), **measure_state(system, contents)}
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=RECKON, help="of the gateway")
    parser.add_argument("--readers", type=int, default=10_000)
    parser.add_argument("--objects", type=int, default=200)
    parser.add_argument("--size", type=int, default=4 * MIB, help="in bytes")
    parser.add_argument("--rate", type=int, default=8192)
    parser.add_argument("--duration", type=int, default=20, help="in seconds")
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    with ReckonGateway(arguments.program) as system:
        system.start_cluster()
        key = system.query_json("key", "create", "publisher", "--role=admin")
        s3 = system.create_client("publisher", key["secret_access_key"])
        s3.put_bucket_acl(Bucket="default", ACL="public-read")
        contents = {name: os.urandom(size) for name, size in FAST_SIZES.items()}
        slow_content = os.urandom(arguments.size)
        objects = contents | dict.fromkeys(map(str, range(arguments.objects)), slow_content)
        for name, content in objects.items():
            s3.put_object(Bucket="default", Key=name, Body=content)
        printer = CsvPrinter()
        printer.print_row({"slow_count": 0, **measure_state(system, contents)})
        printer.print_row(run_readers(system, arguments, contents))


if __name__ == "__main__":
    main()
