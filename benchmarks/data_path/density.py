"""Costs of one node with many objects of 16 bytes, whose keys have about 70 bytes.

    PYTHONPATH=tests/cluster python3 -m benchmarks.data_path.density load DIRECTORY --objects N
    PYTHONPATH=tests/cluster python3 -m benchmarks.data_path.density measure DIRECTORY
    PYTHONPATH=tests/cluster python3 -m benchmarks.data_path.density scrub DIRECTORY
    PYTHONPATH=tests/cluster python3 -m benchmarks.data_path.density split DIRECTORY

Loading is separate, because it takes minutes, and 400 bytes of disk for each object. `split`
doubles the pgs, and works once for each load.
"""

import argparse
import os
import signal
import subprocess
import time
from contextlib import nullcontext, suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from benchmarks.data_path.measurement import (
    CsvPrinter, Load, Row, preload_objects, read_cpu_us, run_timed_phase,
)
from benchmarks.data_path.systems import Reckon, repeat_in_background
from harness.processes import RECKON, run_command, start_process

KEY_PREFIX = "videos/0001e0a50e27f8d7c917375b6c872f59/hls/1080p/main"
PG_COUNT = 128
# About 70% of a checkpoint interval of overwrites.
REPLAYED_BYTES = 20e6
CASES = ("get-uncached", "get", "overwrite-uncached", "video-uncached", "video", "restart")


class DenseNode(Reckon):
    """A cluster of one node, whose directory outlives it."""

    def __init__(self, directory: Path, program: Path) -> None:
        super().__init__("--monitors", 1, "--nodes", 1, "--racks", 1, program=program)
        self.directory = directory
        self.config_path = directory / "admin.toml"
        self.node_directory = directory / "node-0"
        self.count_path = directory / "object-count"

    def start_cluster(self) -> None:
        if not self.count_path.exists():
            return super().start_cluster()
        self.callback(self.run_launcher, "stop")
        self.run_launcher("start")
        self.wait_for_location_table()

    def make_command(self, workload: str, concurrency: int) -> list[object]:
        if workload != "video":
            path = self.directory / f"{workload}.toml"
            path.write_text(f'[mix]\n{workload} = 1\n[size]\nmin = "16B"\n')
            workload = str(path)
        return [*self.get_load_command(thread_count=4), "--json", "--pool", "dense", "--prefix",
                KEY_PREFIX, "--workload", workload, "--size", "16B", "--concurrency", concurrency,
                "--objects", self.count_path.read_text(), "--timeout", "60s"]

    def load_objects(self, object_count: int) -> None:
        run_command(self.program, "pool", "create", "dense", "--replicas", 1, "--pgs", PG_COUNT,
                    "--config", self.config_path)
        self.count_path.write_text(str(object_count))
        preload_objects(self.make_command("get", concurrency=2048))

    def read_metric(self, name: str, default: float = 0) -> float:
        address = (self.node_directory / "metrics-address").read_text().strip()
        with build_opener(ProxyHandler({})).open(f"http://{address}/metrics") as reply:
            lines = reply.read().decode().splitlines()
        values = (line.split()[1] for line in lines if line.startswith(f"reckon_{name} "))
        return float(next(values, default))

    def wait_for_location_table(self) -> None:
        while self.read_metric("store_location_table_complete", default=1) == 0:
            time.sleep(0.05)

    def read_resident_mib(self) -> float:
        page_count = Path(f"/proc/{self.get_node_pids()[0]}/statm").read_text().split()[1]
        return int(page_count) * os.sysconf("SC_PAGE_SIZE") / 2**20

    def list_store_files(self) -> list[Path]:
        return [*self.node_directory.glob("segment-*"), *self.node_directory.glob("index/*.sst")]

    def evict_store_files(self) -> None:
        for path in self.list_store_files():
            with suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def cache_store_files(self) -> None:
        subprocess.run(["xargs", "-d", "\n", "-n", "2", "-P", "8", "cat"], check=False,
                       input="\n".join(map(str, self.list_store_files())).encode(),
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def measure_workload(self, workload: str, load: Load) -> Row:
        if load.is_cached:
            self.cache_store_files()
        else:
            self.evict_store_files()
        with nullcontext() if load.is_cached else repeat_in_background(self.evict_store_files, 0.1):
            report, counters = run_timed_phase(
                self, load, self.make_command(workload, load.concurrency))
        ops_per_s = report["window"]["ops_per_s"]
        row = {name: counters[name] / (ops_per_s * load.duration_s)
               for name in ("node_cpu_us", "disk_reads")}
        return {"ops_per_s": ops_per_s, **row, "resident_mib": self.read_resident_mib()}

    def kill_node_before_checkpoint(self) -> None:
        command = self.make_command("overwrite", concurrency=512)
        with start_process(*command, "--skip-preload", "--duration=5m") as generator:
            checkpoint_count = self.read_metric("store_checkpoints_total")
            while self.read_metric("store_checkpoints_total") == checkpoint_count:
                time.sleep(0.02)
            final_bytes = self.read_metric("store_log_bytes_total") + REPLAYED_BYTES
            while self.read_metric("store_log_bytes_total") < final_bytes:
                time.sleep(0.02)
            os.kill(self.get_node_pids()[0], signal.SIGKILL)
            generator.kill()

    def measure_restart(self) -> Row:
        """`serving_s` ends when every pg serves, and `table_s` when the table is complete too."""
        self.kill_node_before_checkpoint()
        time.sleep(1)
        os.sync()
        self.evict_store_files()
        start_time = time.monotonic()
        self.run_launcher("start")
        serving_s = time.monotonic() - start_time
        self.wait_for_location_table()
        return {"serving_s": serving_s, "table_s": time.monotonic() - start_time,
                "resident_mib": self.read_resident_mib()}

    def measure_scrub(self) -> Row:
        metric_name = 'events_total{event="store_scrub_completed"}'
        scrub_count, pid = self.read_metric(metric_name), self.get_node_pids()[0]
        start_time, start_cpu_us = time.monotonic(), read_cpu_us(pid)
        run_command(self.program, "scrub", "start", "--config", self.config_path)
        while self.read_metric(metric_name) == scrub_count:
            time.sleep(0.1)
        object_count = int(self.count_path.read_text())
        return {"objects_per_s": object_count / (time.monotonic() - start_time),
                "node_cpu_us": (read_cpu_us(pid) - start_cpu_us) / object_count}

    def measure_read_latency(self) -> Row:
        command = self.make_command("video", concurrency=1)
        option_index = command.index("--concurrency")
        command[option_index:option_index + 2] = ["--rate=2000"]
        reads = run_timed_phase(self, Load("video", duration_s=8), command)[0]["window"]["read"]
        return {name: reads[name] for name in ("p99_ms", "max_ms")}

    def measure_split(self, printer: CsvPrinter) -> None:
        printer.print_row(self.measure_read_latency(), case="before")
        pid, start_time = self.get_node_pids()[0], time.monotonic()
        start_cpu_us = read_cpu_us(pid)
        run_command(self.program, "pool", "set", "dense", "--pgs", 2 * PG_COUNT,
                    "--config", self.config_path)
        printer.print_row(self.measure_read_latency(), case="splitting")
        printer.print_row(self.measure_read_latency(), case="migrating")
        while self.read_metric('events_total{event="store_pg_migrated"}') < PG_COUNT:
            time.sleep(0.1)
        row_count = self.read_metric('events_total{event="store_row_migrated"}')
        printer.print_row({"rows_per_s": row_count / (time.monotonic() - start_time),
                           "node_cpu_us": (read_cpu_us(pid) - start_cpu_us) / row_count})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=("load", "measure", "scrub", "split"))
    parser.add_argument("directory", type=Path)
    parser.add_argument("--program", type=Path, default=RECKON)
    parser.add_argument("--objects", type=int, default=1_500_000)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--warm-up-s", type=int, default=3)
    options = parser.parse_args()
    printer = CsvPrinter()
    with DenseNode(options.directory.absolute(), options.program.absolute()) as node:
        node.start_cluster()
        if options.action == "load":
            start_time = time.monotonic()
            node.load_objects(options.objects)
            return printer.print_row({
                "puts_per_s": options.objects / (time.monotonic() - start_time),
                "resident_mib": node.read_resident_mib(),
            })
        if options.action == "scrub":
            return printer.print_row(node.measure_scrub())
        if options.action == "split":
            return node.measure_split(printer)
        for case in options.cases:
            workload, _, suffix = case.partition("-")
            load = Load(workload, concurrency=256, is_cached=not suffix,
                        warm_up_s=options.warm_up_s)
            row = (node.measure_restart() if case == "restart"
                   else node.measure_workload(workload, load))
            printer.print_row(row, case=case)


if __name__ == "__main__":
    main()
