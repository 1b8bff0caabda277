"""Puts and gets one large object through each interface, on new clusters. Prints CSV, in MiB/s."""

import argparse
import json
import os
import time
from collections.abc import Callable

import reckon
from benchmarks.data_path.measurement import MIB, CsvPrinter, Row
from benchmarks.gateway.large_objects import time_request
from benchmarks.gateway.systems import ReckonGateway
from harness.processes import BUILD_DIRECTORY, RECKON, run_command


def time_call(call: Callable[[], object]) -> float:
    """Returns the duration in milliseconds."""
    start_time = time.monotonic()
    call()
    return 1000 * (time.monotonic() - start_time)


def measure_cpp(system: ReckonGateway, data: bytes) -> Row:
    program = BUILD_DIRECTORY / "benchmarks/client/operation_benchmark"
    durations_ms = json.loads(run_command(program, system.config_path, len(data), 1).stdout)
    return {"put": durations_ms["conditional_put_ms"], "get": durations_ms["first_get_ms"]}


def measure_python(system: ReckonGateway, data: bytes) -> Row:
    results = []
    with reckon.Client(system.config_path) as client:
        row = {"put": time_call(lambda: client.put("default", "object", data)),
               "get": time_call(lambda: results.append(client.get("default", "object")))}
    assert results == [data]
    return row


def measure_cli(system: ReckonGateway, data: bytes) -> Row:
    def time_command(verb: str, file_name: str) -> float:
        arguments = (verb, "default/object", system.directory / file_name)
        return time_call(lambda: run_command(RECKON, *arguments, "--config", system.config_path))

    row = {"put": time_command("put", "input"), "get": time_command("get", "output")}
    assert (system.directory / "output").read_bytes() == data
    return row


def measure_s3(system: ReckonGateway, data: bytes) -> Row:
    unsigned = ("-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD")
    upload = ("--upload-file", system.directory / "input")
    return {"put": time_request(system, b"", *unsigned, *upload),
            "get": time_request(system, data, *unsigned)}


INTERFACES = {"cpp": measure_cpp, "python": measure_python, "cli": measure_cli, "s3": measure_s3}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES))
    parser.add_argument("--size-mib", type=int, default=1024)
    arguments = parser.parse_args()

    data = os.urandom(arguments.size_mib * MIB)
    printer = CsvPrinter()
    for interface in arguments.interfaces:
        with ReckonGateway(RECKON) as system:
            system.start_cluster()
            (system.directory / "input").write_bytes(data)
            durations_ms = INTERFACES[interface](system, data)
        rates = {verb: 1000 * arguments.size_mib / value for verb, value in durations_ms.items()}
        printer.print_row(rates, interface=interface)


if __name__ == "__main__":
    main()
