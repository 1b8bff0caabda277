"""Times each operation, from 0 bytes to 1 GiB, through the library and the CLI. Prints CSV."""

import json
import os
import statistics
import time
from collections import defaultdict

from benchmarks.data_path.measurement import MIB, CsvPrinter, Row
from benchmarks.data_path.systems import Reckon
from harness.processes import BUILD_DIRECTORY, run_command

REPETITIONS_BY_SIZE = {0: 21, 4096: 21, 65536: 11, MIB: 11, 16 * MIB: 5, 1024 * MIB: 1}


def measure_library(system: Reckon, size_bytes: int, repetition_count: int) -> Row:
    program = BUILD_DIRECTORY / "benchmarks/client/operation_benchmark"
    output = run_command(program, system.config_path, size_bytes, repetition_count).stdout
    return dict(json.loads(output))


def measure_cli(system: Reckon, size_bytes: int, repetition_count: int) -> Row:
    input_path = system.directory / "input"
    input_path.write_bytes(os.urandom(size_bytes))
    commands: dict[str, tuple[object, ...]] = {
        "conditional_put": ("put", "default/object", input_path, "--if-absent"),
        "put": ("put", "default/object", input_path),
        "first_get": ("get", "default/object", os.devnull),
        "get": ("get", "default/object", os.devnull),
        "range_get": ("get", "default/object", "-",
                      f"--range={size_bytes // 2}-{size_bytes // 2 + 4095}"),
        "stat": ("stat", "default/object"),
        "list": ("list", "default/listed/"),
        "delete": ("delete", "default/object"),
    }
    durations_ms = defaultdict(list)
    for name, arguments in list(commands.items()) * repetition_count:
        start_time = time.monotonic()
        run_command(system.program, *arguments, "--config", system.config_path)
        durations_ms[f"{name}_ms"].append(1000 * (time.monotonic() - start_time))
    return {name: statistics.median(values) for name, values in durations_ms.items()}


def main() -> None:
    printer = CsvPrinter()
    for interface, measure_interface in {"library": measure_library, "cli": measure_cli}.items():
        with Reckon() as system:
            system.start_cluster()
            run_command(*system.get_load_command(1), "--workload=get", "--prefix=listed",
                        "--objects=1000", "--duration=0s")
            for size_bytes, repetition_count in REPETITIONS_BY_SIZE.items():
                row = measure_interface(system, size_bytes, repetition_count)
                printer.print_row(row, interface=interface, size_bytes=size_bytes)


if __name__ == "__main__":
    main()
