"""Where the time of a run goes, in intervals of a few seconds."""

import re
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from threading import Event

from .checked_load import CheckedLoad
from .large_cluster import LargeCluster
from .options import Report
from .usage import count_disk_writes

INTERVAL_S = 5
# The columns of the nodes' counters, each as a rate.
METRICS_BY_COLUMN = {
    "log_writes": "reckon_store_log_writes_total",
    "map_saves": "node_map_saved",
    "store_splits": "pg_split",
    "peering_waits": "pg_request_waited_for_peering",
    "copied_pages": "pg_page_copied",
    "handshakes": "reckon_handshakes_total",
}


def read_core_ticks(cores: list[int]) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for line in Path("/proc/stat").read_text().splitlines():
        name, *fields = line.split()
        if name in (f"cpu{core}" for core in cores):
            user, nice, system, idle, disk_wait, irq, soft_irq, steal = map(int, fields[:8])
            ticks.update(user=user + nice, kernel=system + irq + soft_irq, disk_wait=disk_wait,
                         steal=steal, idle=idle)
    return ticks


def compute_percentages(counts: Counter[str]) -> dict[str, int]:
    return {name: round(100 * count / counts.total()) for name, count in counts.most_common()}


def sum_stage_times(cluster: LargeCluster, record_name: str) -> dict[str, int]:
    """Returns the percentage of each stage in the nodes' log records that have `record_name`."""
    times_ms: Counter[str] = Counter()
    for node in cluster.nodes:
        for record in re.findall(f"{record_name}.*", cluster.get_log_path(node).read_text()):
            for stage, time_ms in re.findall(r" (?!duration|total)(\w+)_ms=(\d+)", record):
                times_ms[stage] += int(time_ms)
    return compute_percentages(+times_ms)


class Timeline:
    """Omits the counters of the faulty rack, which restart with its nodes."""

    def __init__(self, cluster: LargeCluster, load: CheckedLoad) -> None:
        self.cluster = cluster
        self.load = load
        self.samples: list[tuple[Counter[str], Counter[str]]] = []

    @contextmanager
    def record_samples(self) -> Iterator[None]:
        stop_event = Event()
        with ThreadPoolExecutor() as executor:
            sampling = executor.submit(self.take_samples, stop_event)
            try:
                yield
            finally:
                stop_event.set()
            sampling.result()

    def take_samples(self, stop_event: Event) -> None:
        cluster = self.cluster
        while not stop_event.is_set():
            ticks = read_core_ticks(cluster.node_cores)
            counters = Counter(disk_writes=count_disk_writes(cluster.directory))
            counters.update(cluster.sum_metrics(
                [node for node in cluster.nodes if node not in cluster.faulty_rack]))
            self.samples.append((ticks, counters))
            stop_event.wait(self.load.get_start_time() + len(self.samples) * INTERVAL_S
                            - time.time())

    def build_report(self) -> Report:
        """Latencies are the p99 of the interval's worst second. Requires wait_and_check()."""
        rows = []
        for index, (first, last) in enumerate(pairwise(self.samples)):
            seconds = self.load.list_seconds()[index * INTERVAL_S:][:INTERVAL_S]
            if not seconds:
                break
            shares = Counter(compute_percentages(last[0] - first[0]))
            increases = last[1] - first[1]
            rows.append({
                "second": index * INTERVAL_S,
                "epoch": seconds[-1]["epoch"],
                "error_count": sum(second["error_count"] for second in seconds),
                **{f"{kind}_p99_ms": round(max(second[kind]["p99_ms"] for second in seconds))
                   for kind in ("read", "write")},
                **{f"{name}_percent": shares[name] for name in ("user", "kernel", "steal")},
                "disk_writes_per_s": increases["disk_writes"] // INTERVAL_S,
                **{f"{column}_per_s": increases[metric] // INTERVAL_S
                   for column, metric in METRICS_BY_COLUMN.items()},
            })
        return {"timeline": rows,
                "slow_request_percent": sum_stage_times(self.cluster, "slow request"),
                "slow_peering_percent": sum_stage_times(self.cluster, "slow peering")}
