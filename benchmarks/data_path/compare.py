"""Runs the same loads on each system in turn, on a new cluster for each run. Prints CSV.

A virtual disk's speed changes with time and with its history, so fio measures it directly after
each load that it bounds and for as long, and `disk_fraction` is the load's share of that rate. A
host's write cache absorbs the first seconds of a load, so `final_written_mib_per_s` is the disk's
rate in the last quarter. With TMPDIR on tmpfs, the disk's columns are absent. The last table
has the medians over the runs.
"""

import argparse
import os
import shlex
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from benchmarks.data_path.limits import FIO_OPTIONS, measure_disk
from benchmarks.data_path.measurement import (
    MIB, CsvPrinter, Load, Row, measure_load, read_disk_counters,
)
from benchmarks.data_path.systems import Ceph, Reckon, System, repeat_in_background

COMMON_LOADS = {
    "put-depth-1": Load("put", 1, duration_s=2),
    "get-depth-1": Load("get", 1, object_count=300, duration_s=2),
    "get-cached": Load("get", object_count=6000),
    "get-uncached": Load("get", object_count=150_000, is_cached=False),
    # The warm-up outlasts `store.page_cache_budget`, so that the rate is the sustained one.
    "put": Load("put", warm_up_s=3, duration_s=4),
    "get-1m-cached": Load("get", 96, MIB, 600, warm_up_s=2),
    "get-1m-uncached": Load("get", 96, MIB, 1500, is_cached=False),
    "put-1m": Load("put", 96, MIB),
}
# The fio load that bounds a load, and the operations that one of its requests corresponds to.
DISK_LIMITS = {
    "get-uncached": ("read-4k", 1),
    "put": ("durable-append-8m", 2048 / 3),
    "get-1m-uncached": ("read-1m", 1),
    "put-1m": ("durable-overwrite-8m", 8 / 3),
}


def make_unbatched_load(client_count: int) -> Load:
    """Each client has its own connection to each node. The warm-up opens them."""
    arguments = ("--clients", client_count, "--connection-pools", client_count)
    return Load("get", 256, object_count=6000, warm_up_s=4, thread_count=16,
                extra_arguments=arguments)


def make_video_load(ops_per_s: int) -> Load:
    return Load("video", size_bytes=None, object_count=200_000, ops_per_s=ops_per_s, warm_up_s=2,
                duration_s=10, thread_count=16, extra_arguments=("--clients", 20_000))


def make_independent_load(workload: str, ops_per_s: int, size_bytes: int | None = 4096) -> Load:
    """With `--nodes 24`, requests are datagrams, and most log writes have one put."""
    return Load(workload, size_bytes=size_bytes, object_count=30_000, ops_per_s=ops_per_s,
                warm_up_s=3, duration_s=4, thread_count=8,
                extra_arguments=("--clients", 2000, "--cold-start"))


RECKON_LOADS = {
    "independent-get": make_independent_load("get", 16_000),
    "independent-put": make_independent_load("put", 3000),
    "independent-video": make_independent_load("video", 24_000, size_bytes=None),
    # Three times the object caches of six nodes. The warm-up reads the objects into the page cache.
    "get-page-cached": Load("get", object_count=600_000, warm_up_s=14),
    # Twice the caches of six nodes for large objects.
    "get-1m-page-cached": Load("get", 96, MIB, 3000, warm_up_s=8),
    # For `--nodes 12`: twice the requests and generator threads.
    "get-cached-doubled": Load("get", 1536, object_count=6000, thread_count=12),
    "put-doubled": Load("put", 1536, warm_up_s=3, duration_s=4, thread_count=12),
    "put-1m-depth-1": Load("put", 1, MIB, duration_s=2),
    **{f"unbatched-{count}": make_unbatched_load(count) for count in (500, 2000)},
    **{f"video-{rate}k": make_video_load(1000 * rate) for rate in range(200, 1201, 100)},
}
LOADS = COMMON_LOADS | RECKON_LOADS


def create_system(description: str, node_count: int, osd_size_mib: int) -> System:
    if description in ("ceph", "ceph-secure"):
        return Ceph(osd_size_mib, is_secure=description == "ceph-secure")
    if description == "reckon":
        return Reckon("--nodes", node_count)
    program, *start_arguments = shlex.split(description.partition("=")[2])
    return Reckon("--nodes", node_count, *start_arguments, program=Path(program))


def measure_disk_limit(load_name: str, duration_s: int, fio_directory: Path) -> float:
    """Returns the operations per second that the disk allows now."""
    fio_name, operations_per_request = DISK_LIMITS[load_name]
    with TemporaryDirectory() as new_directory:
        # An append needs new files. The other loads reuse theirs.
        directory = Path(new_directory) if "append" in fio_name else fio_directory
        row = measure_disk(directory, FIO_OPTIONS[fio_name], duration_s)
    return operations_per_request * row["ops_per_s"]


def measure_with_final_write_rate(system: System, load: Load) -> Row:
    samples: list[tuple[float, float]] = []

    def record_sample() -> None:
        written_mib = read_disk_counters(system.directory)["disk_written_bytes"] / MIB
        samples.append((time.monotonic(), written_mib))

    with repeat_in_background(record_sample, interval_s=0.1):
        row = measure_load(system, load)
    end_time, end_mib = samples[-1]
    start_time, start_mib = max(sample for sample in samples
                                if sample[0] <= end_time - load.duration_s / 4)
    return row | {"final_written_mib_per_s": (end_mib - start_mib) / (end_time - start_time)}


def measure_with_limit(system: System, load_name: str, duration_s: int, fio_directory: Path) -> Row:
    duration_s = duration_s or LOADS[load_name].duration_s
    load = replace(LOADS[load_name], duration_s=duration_s)
    if not read_disk_counters(system.directory):
        return measure_load(system, load)
    row = measure_with_final_write_rate(system, load)
    is_disk_bound = load_name in DISK_LIMITS
    limit = measure_disk_limit(load_name, duration_s, fio_directory) if is_disk_bound else 0
    fraction = row["ops_per_s"] / limit if limit else 0
    return row | {"disk_limit_ops_per_s": limit, "disk_fraction": fraction}


def summarize_runs(rows: list[Row]) -> Row:
    rates = [row["ops_per_s"] for row in rows]
    medians = {name: median(row[name] for row in rows) for name in rows[0]}
    return {"min_ops_per_s": min(rates), "max_ops_per_s": max(rates)} | medians


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", default=["ceph", "reckon"],
                        help="ceph, ceph-secure, reckon or "
                             "'NAME=PROGRAM [options of `cluster start`]'")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(COMMON_LOADS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration", type=int, default=0, help="in seconds; 0 keeps each load's")
    parser.add_argument("--nodes", type=int, default=6, help="of Reckon; Ceph always has 6")
    parser.add_argument("--osd-size-mib", type=int, default=4608)
    arguments = parser.parse_args()

    printer = CsvPrinter()
    runs = defaultdict(list)
    with TemporaryDirectory() as fio_directory:
        for description in arguments.systems * arguments.runs:
            system_name = description.partition("=")[0]
            # The removal of the previous cluster must not use the disk during this run.
            os.sync()
            with create_system(description, arguments.nodes, arguments.osd_size_mib) as system:
                system.start_cluster()
                for load_name in arguments.loads:
                    row = measure_with_limit(system, load_name, arguments.duration,
                                             Path(fio_directory))
                    printer.print_row(row, system=system_name, load=load_name)
                    runs[load_name, system_name].append(row)
    if arguments.runs > 1:
        for (load_name, system_name), rows in sorted(runs.items()):
            printer.print_row(summarize_runs(rows), system=system_name, load=load_name)


if __name__ == "__main__":
    main()
