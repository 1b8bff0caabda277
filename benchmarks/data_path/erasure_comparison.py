"""Space, uncached gets and the repair of a destroyed rack in an 8+3 pool of Ceph or Reckon.

Both have 26 nodes in 13 racks, encryption, and objects of 1 MiB. `*_cpu_us` is per get. The repair
runs from the command that gives up the rack, without clients. `least_s` is the time in which the
shared disk reads k shards for each lost one and writes that one, at the rates that fio measures.
Reckon's page cache is evicted continually but can still serve gets; `disk_read_bytes` shows that.
"""

import argparse
import json
import os
import signal
import time
from abc import ABC, abstractmethod
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import ContextManager

from benchmarks.data_path.erasure_coding import CACHE_OPTIONS, CODED_POOL, CodingBenchmark
from benchmarks.data_path.limits import FIO_OPTIONS, measure_disk
from benchmarks.data_path.measurement import (
    MIB, CsvPrinter, Load, Row, preload_objects, read_cpu_us, run_timed_phase, summarize_interval,
)
from benchmarks.data_path.systems import PG_COUNT, Ceph, Reckon, System
from harness.local_cluster import LocalCluster
from harness.processes import wait_until

DATA_COUNT, PARITY_COUNT = 8, 3
NODE_COUNT, RACK_COUNT = 26, 13
LOST_IDS = range(0, NODE_COUNT, RACK_COUNT)
POLL_INTERVAL_S = 0.1


class CodedPool(ABC):
    system: System

    @abstractmethod
    def fill_pool(self, command: list[object]) -> Row:
        """Preloads with `command`, and returns `disk_bytes` once the space is stable."""

    @abstractmethod
    def disable_caches(self) -> ContextManager[object]: ...

    @abstractmethod
    def kill_rack(self) -> None:
        """Returns once the cluster has marked its nodes down."""

    @abstractmethod
    def start_repair(self) -> None: ...

    @abstractmethod
    def is_repaired(self) -> bool: ...


class CephPool(CodedPool):
    system: Ceph

    def __init__(self, osd_size_mib: int) -> None:
        self.system = Ceph(osd_size_mib, True, osd_count=NODE_COUNT, rack_count=RACK_COUNT)
        self.cluster = self.system.cluster

    def measure_used_bytes(self) -> int:
        """Sums BlueStore's own counters, since its block file is preallocated."""
        dumps = (json.loads(self.cluster.run_tool("ceph", "daemon", f"osd.{index}", "perf", "dump"))
                 for index in range(NODE_COUNT))
        return sum(dump["bluestore"]["bluestore_allocated"] for dump in dumps)

    def fill_pool(self, command: list[object]) -> Row:
        self.cluster.create()
        # With the defaults, each OSD backfills one pg at a time, and reports every 5 s.
        for name, value in (("osd_max_backfills", 16), ("mgr_stats_period", 1),
                            ("mgr_tick_period", 1)):
            self.cluster.run_tool("ceph", "config", "set", "global", name, value)
        self.cluster.create_coded_pool(CODED_POOL, PG_COUNT, DATA_COUNT, PARITY_COUNT)
        preload_objects(command)
        return {"disk_bytes": self.measure_used_bytes()}

    def disable_caches(self) -> ContextManager[object]:
        return self.system.disable_data_cache()

    def kill_rack(self) -> None:
        for index in reversed(LOST_IDS):
            os.kill(self.cluster.osd_pids.pop(index), signal.SIGKILL)
        wait_until(lambda: self.count_pgs_with_lost_osds() == 0, "the rack to be down")

    def count_pgs_with_lost_osds(self) -> int:
        return sum(not set(pg["acting"]).isdisjoint(LOST_IDS)
                   for pg in self.cluster.list_pgs(CODED_POOL))

    def start_repair(self) -> None:
        self.cluster.run_tool("ceph", "osd", "out", *LOST_IDS)

    def is_repaired(self) -> bool:
        return all(pg["state"].startswith("active+clean")
                   for pg in self.cluster.list_pgs(CODED_POOL))


class ReckonPool(CodedPool):
    system: Reckon

    def __init__(self) -> None:
        self.system = Reckon("--nodes", NODE_COUNT, "--racks", RACK_COUNT,
                             *(f"--set={name}=0B" for name in CACHE_OPTIONS))
        self.cluster = LocalCluster(self.system.directory, 3, NODE_COUNT)

    def fill_pool(self, command: list[object]) -> Row:
        self.system.start_cluster()
        options = argparse.Namespace(min_coded_size="256KiB")
        benchmark = CodingBenchmark(self.system, self.cluster, f"{DATA_COUNT}+{PARITY_COUNT}",
                                    options)
        encoding_s = benchmark.convert_pool(command)
        benchmark.wait_for_stable_disk_use()
        disk_bytes = benchmark.measure_disk_bytes()
        return {"disk_bytes": disk_bytes, "encoding_s": encoding_s,
                "disk_per_live": disk_bytes / benchmark.sum_metric("reckon_store_live_bytes")}

    def disable_caches(self) -> ContextManager[object]:
        return self.system.disable_page_cache()

    def kill_rack(self) -> None:
        self.system.run_launcher("kill", "--node", *LOST_IDS)
        self.cluster.wait_for_status(
            lambda status: status["nodes"]["up"] == NODE_COUNT - len(LOST_IDS)
            and not status["pgs"]["unavailable"], "the rack to be down")

    def start_repair(self) -> None:
        self.cluster.run_cli("node", "lost", *LOST_IDS)

    def is_repaired(self) -> bool:
        pgs = self.system.query_json("status")["pgs"]
        return bool(pgs["min_spare_shard_count"] == PARITY_COUNT)


def measure_gets(system: System, load: Load, command: list[object]) -> Row:
    command = [*command[:-1], f"--concurrency={load.concurrency}"]
    report, counters = run_timed_phase(system, load, command)
    row = summarize_interval(report["window"])
    get_count = row["ops_per_s"] * load.duration_s
    return ({name: row[name] for name in ("ops_per_s", "error_count", "read_p50_ms", "read_p99_ms")}
            | {name: counters[name] / get_count
               for name in ("node_cpu_us", "stolen_cpu_us", "disk_read_bytes")})


def measure_repair(pool: CodedPool, size_bytes: int) -> Row:
    pids = pool.system.get_node_pids()
    start_time, start_cpu_us = time.monotonic(), sum(map(read_cpu_us, pids))
    pool.start_repair()
    while not pool.is_repaired():
        time.sleep(POLL_INTERVAL_S)
    row = {"repair_s": time.monotonic() - start_time,
           "node_cpu_s": (sum(map(read_cpu_us, pids)) - start_cpu_us) / 1e6}
    with TemporaryDirectory() as directory:
        write_mib_per_s, read_mib_per_s = (
            block_mib * measure_disk(Path(directory), FIO_OPTIONS[name])["ops_per_s"]
            for name, block_mib in (("durable-append-8m", 8), ("read-1m", 1)))
    lost_mib = size_bytes / MIB * (DATA_COUNT + PARITY_COUNT) / DATA_COUNT / RACK_COUNT
    return row | {"lost_mib": lost_mib,
                  "least_s": lost_mib * (DATA_COUNT / read_mib_per_s + 1 / write_mib_per_s)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=("ceph", "reckon"))
    parser.add_argument("--objects", type=int, default=8000)
    options = parser.parse_args()
    size_bytes = options.objects * MIB
    # An OSD also needs room for its database, and for the shards of the lost rack.
    osd_size_mib = 512 + 2 * options.objects // NODE_COUNT
    pool = CephPool(osd_size_mib) if options.system == "ceph" else ReckonPool()
    printer = CsvPrinter()
    with pool.system as system:
        load = Load("get", concurrency=64, size_bytes=MIB, object_count=options.objects,
                    extra_arguments=("--pool", CODED_POOL))
        command = load.get_command(system)
        row = pool.fill_pool(command)
        printer.print_row({"disk_per_byte": row.pop("disk_bytes") / size_bytes} | row,
                          system=options.system)
        with pool.disable_caches():
            for concurrency in (4, load.concurrency):
                row = measure_gets(system, replace(load, concurrency=concurrency), command)
                printer.print_row(row, case=f"{concurrency} gets")
            pool.kill_rack()
            printer.print_row(measure_gets(system, load, command), case="rack down")
            printer.print_row(measure_repair(pool, size_bytes))


if __name__ == "__main__":
    main()
