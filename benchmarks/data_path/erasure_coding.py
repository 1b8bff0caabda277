"""Space and gets of `video-real` objects in a replicated pool and in an erasure-coded one.

Both pools are in one cluster, and their runs alternate. `*_cpu_us` and the disk counters are per
operation.
"""

import argparse
import time
from contextlib import nullcontext, suppress
from dataclasses import dataclass, replace

from benchmarks.data_path.measurement import (
    CsvPrinter, Load, Row, preload_objects, run_timed_phase, summarize_interval,
)
from benchmarks.data_path.systems import Reckon
from harness.local_cluster import LocalCluster
from harness.processes import wait_until

CODED_POOL = "coded"
YOUNG_SHARE = 0.05
# Below and above the time for which the garbage of a cold segment must be stable.
BUDGET_COMPACTION_S = 10
STABLE_DISK_USE_S = 25
CACHE_OPTIONS = ("store.object_cache_size", "store.large_object_cache_size",
                 "node.decoded_cache_size")


@dataclass(frozen=True)
class Layout:
    node_count: int
    start_arguments: tuple[str, ...]
    # What `reckon cluster kill` takes to end one failure domain.
    fault_arguments: tuple[str, ...]


LAYOUTS = {
    "8+3": Layout(15, ("--racks=15",), ("--node", "0")),
    "7+5": Layout(15, ("--racks=15", "--zones=3"), ("--zone=zone0",)),
}


class CodingBenchmark:
    def __init__(self, system: Reckon, cluster: LocalCluster, code: str,
                 options: argparse.Namespace) -> None:
        self.system = system
        self.code = code
        self.options = options
        self.cluster = cluster
        self.printer = CsvPrinter()

    def make_load(self, pool: str) -> Load:
        return Load("video-real", size_bytes=None, object_count=self.options.objects,
                    concurrency=128, ops_per_s=self.options.rate,
                    duration_s=self.options.duration, extra_arguments=("--pool", pool))

    def sum_metric(self, name: str) -> float:
        return sum(self.cluster.read_metric(node, name) for node in self.cluster.nodes)

    def measure_disk_bytes(self) -> int:
        """Counts the blocks of every file in the nodes' directories."""
        total_bytes = 0
        for path in self.system.directory.glob("node-*/**/*"):
            with suppress(FileNotFoundError):
                total_bytes += 512 * path.stat().st_blocks
        return total_bytes

    def get_coded_pool(self) -> Row:
        pools = self.cluster.query_json("pool", "list")
        return dict(next(pool for pool in pools if pool["name"] == CODED_POOL))

    def convert_pool(self, command: list[object]) -> float:
        """Returns the seconds that the encoding took."""
        self.cluster.run_cli("pool", "create", CODED_POOL, "--pgs=256")
        preload_objects(command)
        self.cluster.run_cli("pool", "set", CODED_POOL, "--erasure-code", self.code,
                             "--encode-after=1s", "--min-coded-size", self.options.min_coded_size)
        start_time = time.monotonic()
        while not (pool := self.get_coded_pool())["coded_bytes"] or pool["pending_encode_bytes"]:
            time.sleep(0.2)
        return time.monotonic() - start_time

    def measure_space(self) -> Row:
        """`used_per_live` omits the spare segment files, which count as free space.
        `before_cold` is that ratio before any segment is cold."""
        time.sleep(BUDGET_COMPACTION_S)
        budget_bytes = self.sum_metric("reckon_store_used_bytes")
        self.wait_for_stable_disk_use()
        coded_pool = self.get_coded_pool()
        live_bytes = self.sum_metric("reckon_store_live_bytes")
        row = {"size_mib": coded_pool["size_bytes"] / 2**20,
               "disk_per_live": self.measure_disk_bytes() / live_bytes,
               "used_per_live": self.sum_metric("reckon_store_used_bytes") / live_bytes,
               "before_cold": budget_bytes / live_bytes,
               "live_per_byte": live_bytes / coded_pool["size_bytes"]}
        self.cluster.run_cli("pool", "set", CODED_POOL, "--encode-after=1d")
        young_count = round(self.options.objects * YOUNG_SHARE / (1 - YOUNG_SHARE))
        young_load = replace(self.make_load(CODED_POOL), object_count=young_count)
        preload_objects(young_load.get_command(self.system))
        wait_until(lambda: self.get_coded_pool()["object_count"]
                   == coded_pool["object_count"] + young_count, "the young objects")
        size_bytes = self.get_coded_pool()["size_bytes"]
        return row | {"young_share": 1 - coded_pool["size_bytes"] / size_bytes,
                      "with_young": self.sum_metric("reckon_store_live_bytes") / size_bytes}

    def wait_for_stable_disk_use(self) -> None:
        disk_bytes, change_time = self.measure_disk_bytes(), time.monotonic()
        while time.monotonic() < change_time + STABLE_DISK_USE_S:
            time.sleep(1)
            if abs((current_bytes := self.measure_disk_bytes()) - disk_bytes) > disk_bytes / 1000:
                disk_bytes, change_time = current_bytes, time.monotonic()

    def compare_gets(self, commands: dict[str, list[object]], case: str) -> None:
        with nullcontext() if self.options.cached else self.system.disable_page_cache():
            for pool in list(commands) * self.options.runs:
                load = self.make_load(pool)
                command = [self.options.workload if argument == load.workload else argument
                           for argument in commands[pool]]
                report, counters = run_timed_phase(self.system, load, command)
                row = summarize_interval(report["window"])
                get_count = row["ops_per_s"] * load.duration_s
                row = {name: value for name, value in row.items() if "write" not in name}
                row |= {name: value / get_count for name, value in counters.items()}
                self.printer.print_row(row, code=self.code, case=case, pool=pool)

    def run(self) -> None:
        commands = {pool: self.make_load(pool).get_command(self.system)
                    for pool in ("default", CODED_POOL)}
        row = {"encoding_s": self.convert_pool(commands[CODED_POOL])}
        self.printer.print_row(row | self.measure_space() if self.options.space else row,
                               code=self.code)
        if self.options.runs == 0:
            return
        preload_objects(commands["default"])
        self.compare_gets(commands, "healthy")
        if not self.options.fault:
            return
        self.system.run_launcher("kill", *LAYOUTS[self.code].fault_arguments)
        self.cluster.wait_for_status(
            lambda status: status["nodes"]["up"] < len(self.cluster.nodes)
            and not status["pgs"]["unavailable"], "the remaining nodes to serve")
        self.compare_gets(commands, "fault")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--code", choices=LAYOUTS, default="8+3")
    parser.add_argument("--workload", choices=("get", "video-real"), default="get",
                        help="uniform whole gets, or the skewed mix with writes and ranges")
    parser.add_argument("--objects", type=int, default=4000, help="in each pool")
    parser.add_argument("--rate", type=int, default=800, help="operations a second; 0 saturates")
    parser.add_argument("--min-coded-size", default="256KiB")
    parser.add_argument("--duration", type=int, default=4, help="seconds of each run")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cached", action="store_true", help="keep the nodes' caches")
    parser.add_argument("--space", action="store_true", help="wait for compaction, and report it")
    parser.add_argument("--fault", action="store_true", help="repeat without a rack or zone")
    options = parser.parse_args()
    layout = LAYOUTS[options.code]
    settings = [f"{name}=0B" for name in CACHE_OPTIONS if not options.cached]
    with Reckon("--nodes", layout.node_count, *layout.start_arguments,
                *(f"--set={setting}" for setting in settings)) as system:
        system.start_cluster()
        cluster = LocalCluster(system.directory, 3, layout.node_count)
        CodingBenchmark(system, cluster, options.code, options).run()


if __name__ == "__main__":
    main()
