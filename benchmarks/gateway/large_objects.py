"""Times single S3 requests for one large object, with curl, on a new cluster. Prints CSV."""

import argparse
import base64
import hashlib
import os
import statistics
import zlib
from collections import defaultdict
from pathlib import Path

from benchmarks.data_path.measurement import MIB, CsvPrinter, Row
from benchmarks.gateway.systems import ReckonGateway
from harness.processes import RECKON, run_command

RANGE_SIZES = {"range_4k": 4096, "range_8m": 8 * MIB}


def time_request(system: ReckonGateway, expected_body: bytes, *curl_arguments: object) -> float:
    """Returns the duration in milliseconds."""
    output_path = system.directory / "output"
    output_path.write_bytes(b"")
    result = run_command(
        "curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
        "--user", f"{system.access_key_id}:{system.secret}", "--write-out", "%{time_total}",
        "--output", output_path, *curl_arguments, f"http://127.0.0.1:{system.port}/default/object",
    )
    assert output_path.read_bytes() == expected_body
    return 1000 * float(result.stdout)


def measure_requests(system: ReckonGateway, size_bytes: int, run_count: int) -> Row:
    data = os.urandom(size_bytes)
    input_path = system.directory / "input"
    input_path.write_bytes(data)
    unsigned = ("-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD")
    crc32 = base64.b64encode(zlib.crc32(data).to_bytes(4, "big")).decode()
    checksums = ("-H", f"x-amz-content-sha256: {hashlib.sha256(data).hexdigest()}",
                 "-H", f"x-amz-checksum-crc32: {crc32}")
    # The expected body and the arguments of each request.
    requests: dict[str, tuple[bytes, tuple[object, ...]]] = {
        "put": (b"", (*unsigned, "--upload-file", input_path)),
        "put_with_checksums": (b"", (*checksums, "--upload-file", input_path)),
        "first_get": (data, unsigned),
        "get": (data, unsigned),
    }
    for name, range_size in RANGE_SIZES.items():
        start, end = size_bytes // 3, size_bytes // 3 + range_size
        requests[name] = (data[start:end], (*unsigned, "-H", f"Range: bytes={start}-{end - 1}"))
    durations_ms = defaultdict(list)
    for name, (expected_body, arguments) in list(requests.items()) * run_count:
        durations_ms[f"{name}_ms"].append(time_request(system, expected_body, *arguments))
    return {name: statistics.median(values) for name, values in durations_ms.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=RECKON)
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with ReckonGateway(arguments.program) as system:
        system.program = arguments.program
        system.start_cluster()
        CsvPrinter().print_row(measure_requests(system, arguments.size_mib * MIB, arguments.runs))


if __name__ == "__main__":
    main()
