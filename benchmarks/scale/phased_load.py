"""A checked load whose latencies are reported for phases of unknown length."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from .checked_load import CheckedLoad
from .large_cluster import LargeCluster
from .options import Options, Report

MAX_DURATION_S = 3600
READ_OPERATIONS = ("get", "stat")


def get_time_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def summarize_records(records: list[Report]) -> Report:
    latencies_ms: dict[str, list[float]] = {"read": [], "write": []}
    for record in records:
        kind = "read" if record["op"] in READ_OPERATIONS else "write"
        latencies_ms[kind].append((record["end_ns"] - record["start_ns"]) / 1e6)
    return {**{f"{kind}_p99_ms": round(sorted(values)[len(values) * 99 // 100])
               for kind, values in latencies_ms.items() if values},
            "longest_ms": round(max(latencies_ms["read"] + latencies_ms["write"], default=0))}


class PhasedLoad:
    """Its construction ends after the preload and the warm-up."""

    def __init__(self, cluster: LargeCluster, options: Options) -> None:
        self.load = CheckedLoad(cluster, replace(options, duration_s=MAX_DURATION_S))
        self.load.wait_for_offset(0)
        self.phases: dict[str, tuple[range, Report]] = {}

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[Report]:
        """Yields the phase's report, to which stop_and_check() adds the latencies."""
        report: Report = {}
        start_ns = get_time_ns()
        yield report
        self.phases[name] = (range(start_ns, get_time_ns()), report)

    def stop_and_check(self) -> Report:
        self.load.process.terminate()
        with (self.load.directory / "history.jsonl").open() as history:
            summary = self.load.wait_and_check()
            records = list(map(json.loads, history))
        return {name: report | summarize_records([record for record in records
                                                  if record["start_ns"] in interval_ns])
                for name, (interval_ns, report) in self.phases.items()
                } | {name: summary[name] for name in ("error_count", "wrong_count", "history")}
