"""The `rebuild` scenario of lifecycle.py: recovery of a node, beside the limits of the disk."""

import argparse
import subprocess
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.data_path.limits import FIO_OPTIONS, measure_disk
from benchmarks.data_path.measurement import (
    MIB, CsvPrinter, Load, Row, preload_objects, read_cpu_us, read_report, summarize_interval,
)
from benchmarks.data_path.systems import Reckon, repeat_in_background
from harness.cluster import Daemon
from harness.local_cluster import LocalCluster
from harness.processes import start_process

LOADS = {
    "4KiB": Load(str(Path(__file__).with_name("overwrite.toml")), object_count=800_000,
                 ops_per_s=20_000),
    "667kB": Load(str(Path(__file__).with_name("real_sizes.toml")), size_bytes=None,
                  object_count=8000, ops_per_s=200),
}
CASES = ("idle", "idle-uncached", "loaded", "away")
SAMPLE_INTERVAL_S = 0.02
APPEND_SIZE_MIB = 8
ABSENCE_S = 10


def kill_node(cluster: LocalCluster, node: Daemon) -> None:
    # Damping would hold the node down after its second failure.
    cluster.run_cli("damping", "off")
    cluster.kill_daemons([node])
    cluster.wait_for_status(
        lambda status: status["nodes"]["up"] < len(cluster.nodes), "the node to be down"
    )
    # Lets the other nodes finish peering.
    time.sleep(1)


def measure_append_mib_per_s(writer_count: int) -> float:
    options = FIO_OPTIONS[f"durable-append-{APPEND_SIZE_MIB}m"] + f" --numjobs={writer_count}"
    with TemporaryDirectory() as directory:
        row = measure_disk(Path(directory), options)
    return APPEND_SIZE_MIB * row["ops_per_s"]


class Rebuild:
    def __init__(self, system: Reckon, node_count: int, load: Load) -> None:
        self.system = system
        self.cluster = LocalCluster(system.directory, 3, node_count)
        self.node = self.cluster.nodes[0]
        self.load_command = load.get_command(system)
        preload_objects(self.load_command)

    def measure_case(self, case: str) -> Row:
        kill_node(self.cluster, self.node)
        if case == "away":
            return self.measure_recovery_under_load(delay_s=ABSENCE_S)
        self.cluster.wipe_directories([self.node])
        if case == "idle-uncached":
            with self.system.disable_page_cache():
                return self.measure_recovery()
        self.cache_segments()
        return self.measure_recovery() if case == "idle" else self.measure_recovery_under_load(1)

    def cache_segments(self) -> None:
        """The page cache stands in for the disks that the other nodes would have of their own."""
        paths = "\n".join(map(str, self.system.directory.glob("node-*/segment-*")))
        # Compaction may remove a segment meanwhile.
        subprocess.run(["xargs", "-d", "\n", "-n", "8", "-P", "8", "cat"], input=paths.encode(),
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def measure_recovery_under_load(self, delay_s: int) -> Row:
        with start_process(*self.load_command, "--skip-preload", "--duration=1h",
                           f"--window-start={delay_s}s", stdout=subprocess.PIPE) as generator:
            time.sleep(delay_s)
            row = self.measure_recovery()
            generator.terminate()
            return row | summarize_interval(read_report(generator)["window"])

    def measure_recovery(self) -> Row:
        """`recovery_s` is from the start of the process to full health, and `copy_s` is from the
        first copied byte to the last."""
        start_time = time.monotonic()
        copied_bytes_by_time = {start_time: 0.0}

        def sample_progress() -> None:
            with suppress(OSError):
                byte_count = self.cluster.read_metric(self.node, "store_copied_bytes_total")
                copied_bytes_by_time[time.monotonic()] = byte_count

        with repeat_in_background(sample_progress, SAMPLE_INTERVAL_S):
            self.cluster.start_daemons([self.node])
            self.cluster.wait_until_healthy()
        sample_progress()
        samples = copied_bytes_by_time.items()
        copied_bytes = max(copied_bytes_by_time.values())
        copy_s = (min(sample_time for sample_time, count in samples if count == copied_bytes)
                  - max(sample_time for sample_time, count in samples if count == 0))
        return {
            "copied_mib": copied_bytes / MIB,
            "recovery_s": time.monotonic() - start_time,
            "copy_s": copy_s,
            "node_cpu_s": read_cpu_us(self.cluster.get_pid(self.node)) / 1e6,
            "copy_mib_per_s": copied_bytes / MIB / copy_s,
        }


def add_rebuild_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("rebuild, which otherwise takes only --nodes")
    group.add_argument("--sizes", nargs="+", choices=LOADS, default=LOADS)
    group.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    group.add_argument("--scale", type=float, default=1, help="multiplies the object counts")


def measure_rebuilds(options: argparse.Namespace) -> None:
    printer = CsvPrinter()
    for size in options.sizes:
        limit = measure_append_mib_per_s(writer_count=6)
        one_writer_limit = measure_append_mib_per_s(writer_count=1)
        printer.print_row({"disk_mib_per_s": limit, "one_writer_mib_per_s": one_writer_limit})
        load = replace(LOADS[size], object_count=int(LOADS[size].object_count * options.scale))
        with Reckon("--nodes", options.nodes) as system:
            system.start_cluster()
            rebuild = Rebuild(system, options.nodes, load)
            for case in options.cases:
                row = rebuild.measure_case(case)
                row["disk_share"] = row["copy_mib_per_s"] / limit
                printer.print_row(row, size=size, case=case)
