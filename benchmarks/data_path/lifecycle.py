"""Measures compaction, the restart of a large node and the rebuild of a lost one. Prints CSV."""

import argparse
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from benchmarks.data_path.measurement import (
    CsvPrinter, Load, preload_objects, run_timed_phase, summarize_interval,
)
from benchmarks.data_path.rebuild import add_rebuild_arguments, kill_node, measure_rebuilds
from benchmarks.data_path.systems import Reckon, repeat_in_background
from harness.local_cluster import LocalCluster
from harness.processes import read_process_field

OVERWRITE_WORKLOAD = str(Path(__file__).with_name("overwrite.toml"))
MIXED_WORKLOAD = str(Path(__file__).with_name("mixed.toml"))
DISK_SAMPLE_INTERVAL_S = 0.2
# This many objects of 4 KiB exceed the default `store.object_cache_size`.
CACHE_FILL_OBJECTS_PER_NODE = 40_000


def count_allocated_bytes(directory: Path) -> int:
    block_count = 0
    for path in directory.glob("node-*/**/*"):
        with suppress(FileNotFoundError):
            block_count += path.stat().st_blocks
    return 512 * block_count


class Scenarios:
    def __init__(self, system: Reckon, options: argparse.Namespace) -> None:
        self.system = system
        self.cluster = LocalCluster(system.directory, 3, options.nodes)
        self.node = self.cluster.nodes[0]
        self.load = Load(OVERWRITE_WORKLOAD, size_bytes=options.size, object_count=options.objects,
                         ops_per_s=options.rate, duration_s=options.duration)
        if options.mixed:
            self.load = replace(self.load, workload=MIXED_WORKLOAD, size_bytes=None)
        self.load_command = self.load.get_command(system)
        self.printer = CsvPrinter()
        preload_objects(self.load_command)

    def measure_overwrite(self) -> None:
        """Prints each second and then the whole run. `disk_ratio` is peak disk use over data."""
        ratios: defaultdict[int, float] = defaultdict(float)
        start_time = time.monotonic()

        def sample_ratio() -> None:
            data_bytes = sum(self.cluster.read_metric(node, "store_data_bytes")
                             for node in self.cluster.nodes)
            ratio = count_allocated_bytes(self.system.directory) / data_bytes
            second = int(time.monotonic() - start_time)
            ratios[second] = max(ratios[second], ratio)

        with repeat_in_background(sample_ratio, DISK_SAMPLE_INTERVAL_S):
            report, counters = run_timed_phase(self.system, self.load, self.load_command)
        for interval in report["series"]:
            row = summarize_interval(interval) | {"disk_ratio": ratios[interval["second"]]}
            self.printer.print_row(row, second=interval["second"])
        write_count = report["window"]["write"]["count"]
        self.printer.print_row(summarize_interval(report["window"]) | {
            "overwrites_per_object": write_count / self.load.object_count,
            "max_disk_ratio": max(ratios.values()),
            "disk_bytes_per_write": counters["disk_written_bytes"] / write_count,
            "checkpoints_per_node": self.cluster.read_metric(self.node, "store_checkpoints_total"),
        })

    def measure_restart(self) -> None:
        """Loads the cluster, kills a node and times it until every pg serves with it again."""
        # Uniform reads of many objects leave the object cache empty, which understates memory use.
        fill_load = Load("get", object_count=CACHE_FILL_OBJECTS_PER_NODE * len(self.cluster.nodes))
        fill_command = fill_load.get_command(self.system)
        preload_objects(fill_command)
        for run in range(3):
            run_timed_phase(self.system, fill_load, fill_command)
            report, _ = run_timed_phase(self.system, self.load, self.load_command)
            peak_kib = read_process_field(self.cluster.get_pid(self.node), "status", "VmHWM")
            kill_node(self.cluster, self.node)
            start_time = time.monotonic()
            self.cluster.start_daemons([self.node])
            self.cluster.wait_for_up_count(len(self.cluster.nodes))
            self.printer.print_row({
                "restart_s": time.monotonic() - start_time,
                "peak_resident_mib": peak_kib / 1024,
                "object_count": self.cluster.read_metric(self.node, "reckon_store_objects"),
            } | summarize_interval(report["window"]), run=run)
            self.cluster.wait_until_healthy()


def main() -> None:
    scenarios = {
        "overwrite": Scenarios.measure_overwrite,
        "restart": Scenarios.measure_restart,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=[*scenarios, "rebuild"])
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--objects", type=int, default=100_000)
    parser.add_argument("--size", type=int, default=4096, help="of each object, in bytes")
    parser.add_argument("--mixed", action="store_true", help="use the sizes and keys of mixed.toml")
    parser.add_argument("--rate", type=int, help="operations per second; by default a closed loop")
    parser.add_argument("--duration", type=int, default=50, help="of each load, in seconds")
    add_rebuild_arguments(parser)
    options = parser.parse_args()
    if options.scenario == "rebuild":
        return measure_rebuilds(options)
    with Reckon("--nodes", options.nodes) as system:
        system.start_cluster()
        scenarios[options.scenario](Scenarios(system, options))


if __name__ == "__main__":
    main()
