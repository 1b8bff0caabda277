"""Times one access key's requests while another key saturates a new cluster. Prints CSV."""

import argparse
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from benchmarks.data_path.measurement import CsvPrinter, Row, preload_objects, read_report
from benchmarks.data_path.systems import Reckon
from benchmarks.gateway.systems import ReckonGateway
from harness.processes import RECKON, start_process

Command = list[object]

WARM_UP_S = 3
# Leaves the generators time to start their clients.
START_DELAY_S = 2
REAL_SIZE_BYTES = 667_000
# The options of `reckon bench` for both keys, for the saturating key, and for the other key.
NATIVE_CASES = {
    "small-tcp": ("--workload=video --datagrams=off",
                  "--clients=300 --connection-pools=300 --concurrency=6000", "--rate=1000"),
    "small-datagrams": ("--workload=video",
                        "--clients=3000 --connection-pools=3000 --concurrency=6000",
                        "--clients=50 --connection-pools=50 --rate=1000"),
    "real-tcp": ("--workload=video-real --objects=500 --datagrams=off",
                 "--clients=100 --connection-pools=100 --concurrency=1000", "--rate=200"),
    "real-datagrams": ("--workload=video-real --objects=500",
                       "--clients=100 --connection-pools=100 --concurrency=1000",
                       "--clients=50 --connection-pools=50 --rate=200"),
}
# The object size, and the saturating key's connections for gets and for puts. The other key has one
# connection for each.
GATEWAY_CASES = {
    "small-gateway": (4096, 2700, 300),
    "real-gateway": (REAL_SIZE_BYTES, 400, 400),
}


@contextmanager
def restrict_cpus(cpus: list[int]) -> Iterator[None]:
    """Applies to the processes that start in the context."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def create_key(system: Reckon, name: str) -> Any:
    return system.query_json("key", "create", name, "--read=*", "--write=*",
                             "--output", system.directory / f"{name}.toml")


def create_native_loads(system: Reckon, case: str, thread_count: int) -> dict[str, Command]:
    common_options, *key_options = NATIVE_CASES[case]
    loads = {}
    for name, options, count in zip(("heavy", "light"), key_options, (thread_count, 1)):
        create_key(system, name)
        loads[name] = [RECKON, "bench", "--config", system.directory / f"{name}.toml",
                       "--threads", count, *common_options.split(), *options.split()]
    return loads


def create_gateway_loads(system: ReckonGateway, case: str) -> dict[str, Command]:
    size_bytes, *heavy_counts = GATEWAY_CASES[case]
    loads = {}
    for name, counts in (("heavy", heavy_counts), ("light", [1, 1])):
        system.access_key_id, system.secret = name, create_key(system, name)["secret_access_key"]
        for workload, count in zip(("get", "put"), counts):
            loads[f"{name}_{workload}"] = [
                *system.get_load_command(1), "--workload", workload, "--size", size_bytes,
                "--objects", 500 if workload == "get" else 0, "--concurrency", count,
            ]
    return loads


def run_loads(loads: dict[str, Command], duration_s: int, cpus: dict[bool, list[int]]) -> Row:
    """`cpus` is indexed by whether the load is that of the saturating key."""
    timing = ("--skip-preload", "--start-time", time.time() + START_DELAY_S,
              f"--duration={WARM_UP_S + duration_s}s", f"--window-start={WARM_UP_S}s")
    row: Row = {}
    with ExitStack() as stack:
        generators = {}
        for name, command in loads.items():
            with restrict_cpus(cpus[name.startswith("heavy")]):
                generators[name] = stack.enter_context(
                    start_process(*command, *timing, stdout=subprocess.PIPE))
        for name, generator in generators.items():
            window = read_report(generator)["window"]
            key_name = name.split("_")[0]
            for field in ("ops_per_s", "error_count"):
                row[f"{key_name}_{field}"] = row.get(f"{key_name}_{field}", 0) + window[field]
            for kind in ("read", "write"):
                if key_name == "light" and kind in window:
                    row |= {f"{kind}_{item}": window[kind][item] for item in ("p50_ms", "p99_ms")}
    return row


def measure_case(case: str, arguments: argparse.Namespace) -> Row:
    all_cpus = sorted(os.sched_getaffinity(0))
    server_cpus, load_cpus = all_cpus[:arguments.server_cpus], all_cpus[arguments.server_cpus:]
    cpus = {False: load_cpus[:1], True: load_cpus[1:]}
    with Reckon() if case in NATIVE_CASES else ReckonGateway(RECKON) as system:
        system.start_arguments = ("--nodes", arguments.nodes)
        with restrict_cpus(server_cpus):
            system.start_cluster()
        loads = (create_gateway_loads(system, case) if isinstance(system, ReckonGateway)
                 else create_native_loads(system, case, min(len(cpus[True]), 16)))
        for name, command in loads.items():
            command += ["--json", "--prefix", name]
            preload_objects(command)
        if arguments.alone:
            loads = {name: load for name, load in loads.items() if name.startswith("light")}
        row = run_loads(loads, arguments.duration, cpus)
    return row


def main() -> None:
    cases = [*NATIVE_CASES, *GATEWAY_CASES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--server-cpus", type=int, default=6,
                        help="for the cluster and the gateway; the generators get the others")
    parser.add_argument("--duration", type=int, default=10, help="of each case, in seconds")
    parser.add_argument("--alone", action="store_true", help="omit the saturating key")
    arguments = parser.parse_args()

    printer = CsvPrinter()
    for case in arguments.cases:
        printer.print_row(measure_case(case, arguments), case=case)


if __name__ == "__main__":
    main()
