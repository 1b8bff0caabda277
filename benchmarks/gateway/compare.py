"""Runs the same S3 loads on each system in turn, on new clusters. Prints CSV.

Every process inherits this one's CPU affinity, so `taskset` gives all systems the same cores.
"""

import argparse
import os
import shlex
from dataclasses import replace

from benchmarks.data_path.measurement import CsvPrinter, Load, measure_load
from benchmarks.gateway.systems import Minio, RadosGateway, ReckonGateway, S3System, SeaweedFs
from harness.processes import RECKON

MIB = 2**20
LOADS = {
    "get-4k": Load("get", 256, object_count=10_000),
    "put-4k": Load("put", 256),
    "get-667k": Load("get", 64, 667_000, 2000, warm_up_s=2),
    "put-667k": Load("put", 64, 667_000),
    "get-1m": Load("get", 64, MIB, 600),
    "put-1m": Load("put", 64, MIB, duration_s=2),
}


def create_system(description: str, osd_size_mib: int) -> S3System:
    if description == "radosgw":
        return RadosGateway(osd_size_mib)
    if description == "minio":
        return Minio()
    if description == "seaweedfs":
        return SeaweedFs()
    if description == "reckon":
        return ReckonGateway(RECKON)
    return ReckonGateway(*shlex.split(description.partition("=")[2]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", default=["radosgw", "reckon"],
                        help="radosgw, minio, seaweedfs, reckon or "
                             "'NAME=PROGRAM [options of `gateway run`]'")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration", type=int, default=0, help="in seconds; 0 keeps each load's")
    parser.add_argument("--osd-size-mib", type=int, default=3072)
    arguments = parser.parse_args()

    printer = CsvPrinter()
    for description in arguments.systems * arguments.runs:
        # The removal of the previous cluster must not use the disk during this run.
        os.sync()
        with create_system(description, arguments.osd_size_mib) as system:
            system.start_cluster()
            for name in arguments.loads:
                duration_s = arguments.duration or LOADS[name].duration_s
                row = measure_load(system, replace(LOADS[name], duration_s=duration_s))
                row["gateway_cpu_us"] = row.pop("node_cpu_us")
                printer.print_row(row, system=description.partition("=")[0], load=name)


if __name__ == "__main__":
    main()
