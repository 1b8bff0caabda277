"""Runs the same loads on each system in turn, on a new cluster for each run. Prints CSV."""

import argparse
import shlex
from pathlib import Path

from benchmarks.data_path.measurement import MIB, CsvPrinter, Load, measure_load
from benchmarks.data_path.systems import Ceph, Reckon, System

COMMON_LOADS = {
    "put-depth-1": Load("put", 1),
    "get-depth-1": Load("get", 1, object_count=300),
    "get-cached": Load("get", object_count=6000),
    "get-uncached": Load("get", object_count=300_000, is_cached=False),
    # The warm-up outlasts `store.page_cache_budget`, so that the rate is the sustained one.
    "put": Load("put", warm_up_s=3, duration_s=4),
    "get-1m-cached": Load("get", 96, MIB, 600),
    "get-1m-uncached": Load("get", 96, MIB, 2000, is_cached=False),
    "put-1m": Load("put", 96, MIB, duration_s=2),
}


def make_unbatched_load(client_count: int) -> Load:
    """Each client has its own connection to each node. The warm-up opens them."""
    arguments = ("--clients", client_count, "--connection-pools", client_count)
    return Load("get", 256, object_count=6000, warm_up_s=4, thread_count=16,
                extra_arguments=arguments)


def make_video_load(ops_per_s: int) -> Load:
    return Load("video", size_bytes=None, object_count=200_000, ops_per_s=ops_per_s, warm_up_s=2,
                duration_s=10, thread_count=16, extra_arguments=("--clients", 20_000))


RECKON_LOADS = {
    "put-1m-depth-1": Load("put", 1, MIB, duration_s=2),
    **{f"unbatched-{count}": make_unbatched_load(count) for count in (500, 2000)},
    **{f"video-{rate}k": make_video_load(1000 * rate) for rate in range(200, 1201, 100)},
}


def create_system(description: str, node_count: int, osd_size_mib: int) -> System:
    if description == "ceph":
        return Ceph(osd_size_mib)
    if description == "reckon":
        return Reckon("--nodes", node_count)
    program, *start_arguments = shlex.split(description.partition("=")[2])
    return Reckon("--nodes", node_count, *start_arguments, program=Path(program))


def main() -> None:
    loads = COMMON_LOADS | RECKON_LOADS
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", default=["ceph", "reckon"],
                        help="ceph, reckon or 'NAME=PROGRAM [options of `cluster start`]'")
    parser.add_argument("--loads", nargs="+", choices=loads, default=list(COMMON_LOADS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=6, help="of Reckon; Ceph always has 6")
    parser.add_argument("--osd-size-mib", type=int, default=5120)
    arguments = parser.parse_args()

    printer = CsvPrinter()
    for description in arguments.systems * arguments.runs:
        with create_system(description, arguments.nodes, arguments.osd_size_mib) as system:
            system.start_cluster()
            for name in arguments.loads:
                row = measure_load(system, loads[name])
                printer.print_row(row, system=description.partition("=")[0], load=name)


if __name__ == "__main__":
    main()
