"""Compares real client processes with the load generator's independent clients. Prints CSV."""

import argparse
import json
import math
import os
import resource
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.data_path.measurement import CsvPrinter, Row, read_cpu_us, summarize_interval
from benchmarks.data_path.systems import Reckon, repeat_in_background
from harness.processes import BUILD_DIRECTORY, RECKON, run_command

PROGRAM_DIRECTORY = BUILD_DIRECTORY / "benchmarks/client"
NODE_DESCRIPTOR_LIMIT = 20_000
PAIRS_PER_GENERATOR = 15_000
WINDOW_OPTION = "--window-start=3s"
PREFIX_OPTION = "--prefix=processes"
STARTUP_RUN_COUNT = 200


def merge_results(directory: Path) -> Any:
    return json.loads(run_command(RECKON, "bench", "merge", "--json", WINDOW_OPTION,
                                  *directory.iterdir()).stdout)


def run_generator(system: Reckon, arguments: argparse.Namespace) -> Any:
    """Uses enough processes for a descriptor for each pair of a client and a node."""
    process_count = math.ceil(arguments.clients * arguments.nodes / PAIRS_PER_GENERATOR)
    (directory := system.directory / "generator-results").mkdir()
    start_time = time.time() + 1

    def run_process(index: int) -> None:
        system.query_json(
            "bench", PREFIX_OPTION, "--skip-preload", "--cold-start", "--start-time", start_time,
            "--clients", (arguments.clients + index) // process_count,
            "--rate", arguments.rate / process_count, f"--duration={arguments.duration}s",
            "--save", directory / str(index))

    with ThreadPoolExecutor(process_count) as executor:
        list(executor.map(run_process, range(process_count)))
    return merge_results(directory)


def run_processes(system: Reckon, arguments: argparse.Namespace) -> Any:
    output_directory = system.directory / "results"
    run_command(PROGRAM_DIRECTORY / "client_process_benchmark", "--config", system.config_path,
                PREFIX_OPTION, "--processes", arguments.clients, "--rate", arguments.rate,
                "--duration-s", arguments.duration, "--output-directory", output_directory)
    return merge_results(output_directory)


def measure_clients(system: Reckon, run_load: Callable[[], Any]) -> Row:
    """The latencies omit the cold start. The counts and the CPU times include it."""
    pids = system.get_node_pids()
    descriptor_counts: list[int] = []
    initial_cpu_us = sum(map(read_cpu_us, pids))
    with repeat_in_background(
        lambda: descriptor_counts.extend(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids), 1
    ):
        report = run_load()
    operation_count = sum(second["ops_per_s"] for second in report["series"])
    return summarize_interval(report["window"]) | {
        "error_count": report["error_count"],
        "first_second_read_p99_ms": report["series"][0]["read"]["p99_ms"],
        "node_cpu_us": (sum(map(read_cpu_us, pids)) - initial_cpu_us) / operation_count,
        "max_node_descriptors": max(descriptor_counts),
    }


def measure_process_duration(command: list[object], expected_output: bytes) -> Row:
    durations_ms = []
    for _ in range(STARTUP_RUN_COUNT):
        start_time = time.perf_counter()
        assert run_command(*command).stdout == expected_output
        durations_ms.append(1000 * (time.perf_counter() - start_time))
    return {"p50_ms": statistics.median(durations_ms), "max_ms": max(durations_ms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--base-port", type=int, default=14_000)
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--duration", type=int, default=15, help="of each load, in seconds")
    arguments = parser.parse_args()

    printer = CsvPrinter()
    with Reckon() as system:
        system.callback(system.run_launcher, "stop")
        system.run_launcher("start", "--nodes", arguments.nodes, "--base-port", arguments.base_port)
        for pid in system.get_node_pids():
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (NODE_DESCRIPTOR_LIMIT,) * 2)
        system.query_json("bench", PREFIX_OPTION, "--duration=0s")
        for name, run_load in (("generator", run_generator), ("processes", run_processes)):
            printer.print_row(measure_clients(system, lambda: run_load(system, arguments)),
                              clients=name)

        data = os.urandom(4096)
        config_option = f"--config={system.config_path}"
        run_command(RECKON, "put", "default/startup", "-", config_option, stdin=data)
        commands: dict[str, list[object]] = {
            "library": [PROGRAM_DIRECTORY / "get_one_object", system.config_path, "default",
                        "startup"],
            "command line": [RECKON, "get", "default/startup", "-", config_option],
        }
        for name, command in commands.items():
            printer.print_row(measure_process_duration(command, data), process=name)
        printer.print_row(measure_process_duration(["true"], b""), process="empty program")


if __name__ == "__main__":
    main()
