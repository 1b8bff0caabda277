"""Runs a load generator, and measures CPU time and disk traffic while the load is steady."""

import json
import os
import subprocess
import time
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from secrets import token_hex
from typing import Any

from benchmarks.data_path.systems import System
from harness.processes import start_process

Row = dict[str, float]

MIB = 2**20
SECTOR_SIZE = 512


@dataclass(frozen=True)
class Load:
    workload: str
    concurrency: int = 768
    # None leaves the sizes to the workload.
    size_bytes: int | None = 4096
    object_count: int = 0
    # If set, the load is open-loop.
    ops_per_s: int | None = None
    is_cached: bool = True
    warm_up_s: int = 1
    duration_s: int = 3
    # Each thread of the generator has its own connections.
    thread_count: int = 6
    extra_arguments: tuple[object, ...] = ()

    def get_command(self, system: System) -> list[object]:
        """Each call chooses a new key prefix."""
        return [
            *system.get_load_command(min(self.thread_count, self.concurrency)), "--json",
            "--workload", self.workload, "--prefix", token_hex(4), "--objects", self.object_count,
            *self.extra_arguments,
            *(("--size", self.size_bytes) if self.size_bytes is not None else ()),
            f"--rate={self.ops_per_s}" if self.ops_per_s else f"--concurrency={self.concurrency}",
        ]


def read_cpu_us(pid: int) -> float:
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return 1e6 * (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def read_machine_counters() -> Row:
    """These include the kernel's threads and interrupts, and all other programs."""
    words = Path("/proc/stat").read_text().split()
    user, nice, system, _, _, irq, softirq, steal = (
        1e6 * int(word) / os.sysconf("SC_CLK_TCK") for word in words[1:9])
    interfaces = Path("/proc/net/dev").read_text().split()
    return {
        "machine_cpu_us": user + nice + system + irq + softirq,
        "stolen_cpu_us": steal,
        "context_switches": int(words[words.index("ctxt") + 1]),
        "packets": int(interfaces[interfaces.index("lo:") + 2]),
    }


def read_disk_counters(directory: Path) -> Row:
    """Covers the whole device that holds `directory`. A file system in memory has no counters."""
    device = directory.stat().st_dev
    if os.major(device) == 0:
        return {}
    text = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
    fields = list(map(int, text.split()))
    return {
        "disk_reads": fields[0],
        "disk_read_bytes": fields[2] * SECTOR_SIZE,
        "disk_written_bytes": fields[6] * SECTOR_SIZE,
    }


def preload_objects(command: list[object]) -> None:
    subprocess.run([*map(str, command), "--duration=0s"], stdout=subprocess.DEVNULL, check=True)


def read_report(generator: subprocess.Popen[bytes]) -> Any:
    """Fails if the generator does, as after a wrong reply."""
    output = generator.communicate()[0]
    if generator.returncode != 0:
        raise subprocess.CalledProcessError(generator.returncode, generator.args)
    return json.loads(output)


def run_timed_phase(system: System, load: Load, command: list[object]) -> tuple[Any, Row]:
    """Returns the generator's report, and the increase of each counter after the warm-up."""
    node_pids = system.get_node_pids()
    start_time = time.time() + 0.3
    total_s = load.warm_up_s + load.duration_s
    with start_process(
        *command, "--skip-preload", "--start-time", start_time, f"--duration={total_s}s",
        f"--window-start={load.warm_up_s}s", stdout=subprocess.PIPE,
    ) as generator:

        def read_counters_at(offset_s: int) -> Row:
            time.sleep(start_time + offset_s - time.time())
            return {
                "node_cpu_us": sum(map(read_cpu_us, node_pids)),
                "client_cpu_us": read_cpu_us(generator.pid),
                **read_machine_counters(),
                **read_disk_counters(system.directory),
            }

        before, after = read_counters_at(load.warm_up_s), read_counters_at(total_s)
        return read_report(generator), {name: after[name] - before[name] for name in after}


def summarize_interval(interval: Any) -> Row:
    """`interval` is a report of `reckon bench`, its window or one of its seconds."""
    latencies = {
        f"{kind}_{name}": interval.get(kind, {}).get(name, 0)
        for kind in ("read", "write") for name in ("p50_ms", "p99_ms")
    }
    return {name: interval[name] for name in ("ops_per_s", "error_count", "p999_ms")} | latencies


def measure_load(system: System, load: Load) -> Row:
    """The CPU times and disk counters in the result are per operation."""
    with nullcontext(system) if load.is_cached else system.disable_data_cache() as cluster:
        command = load.get_command(cluster)
        preload_objects(command)
        report, counters = run_timed_phase(cluster, load, command)
    row = summarize_interval(report["window"])
    operation_count = row["ops_per_s"] * load.duration_s
    return row | {name: value / operation_count for name, value in counters.items()}


class CsvPrinter:
    """Prints a header before the first row, and whenever the columns change."""

    def __init__(self) -> None:
        self.columns: list[str] = []

    def print_row(self, row: Row, **labels: object) -> None:
        if self.columns != [*labels, *row]:
            self.columns = [*labels, *row]
            print(*self.columns, sep=",")
        values = (f"{value:.0f}" if value >= 100 else f"{round(value, 3):.3g}"
                  for value in row.values())
        print(*labels.values(), *values, sep=",", flush=True)
