"""What a run does with the directories of this machine's storage nodes."""

import os
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from benchmarks.multi_machine.machine_sampler import Sample, sleep_until

EVICTION_INTERVAL_S = 0.25
# The nodes of one machine are read in turn, and a paused one does not answer.
METRICS_TIMEOUT_S = 0.2
SAMPLE_NAMES = {
    "reckon_store_log_bytes_total": "log_bytes",
    "reckon_store_copied_bytes_total": "copied_bytes",
    'reckon_node_shard_bytes_total{operation="write"}': "shard_bytes",
    "reckon_store_object_cache_hits_total": "cache_hits",
} | {f'reckon_node_request_duration_seconds_{suffix}{{operation="{operation}"}}':
     f"{operation}_{name}" for operation in ("read", "mutate")
     for suffix, name in (("sum", "time_s"), ("count", "count"))}


def evict_page_cache(directory: Path, end_time: float) -> None:
    while time.time() < end_time:
        for parent, _, names in (entry for node in directory.glob("node-*/")
                                 for entry in os.walk(node)):
            for name in names:
                with suppress(FileNotFoundError), open(Path(parent, name), "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(EVICTION_INTERVAL_S)


def read_node_counters(directory: Path) -> dict[str, Sample]:
    """Returns the counters of each process that answers, by its pid."""
    counters = {}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path in directory.glob("node-*/metrics-address"):
        with suppress(OSError, HTTPException):
            pid = path.with_name("pid").read_text()
            with opener.open(f"http://{path.read_text().strip()}/metrics",
                             timeout=METRICS_TIMEOUT_S) as response:
                rows = (line.rpartition(" ") for line in response.read().decode().splitlines())
                counters[pid] = {SAMPLE_NAMES[name]: float(value) for name, _, value in rows
                                 if name in SAMPLE_NAMES}
    return counters


def sample_nodes(directory: Path, start_time: float, duration_s: int) -> list[Sample]:
    """Returns the totals of the nodes for each second, without a process's first answer."""
    samples: list[Sample] = []
    last_counters: dict[str, Sample] = {}
    for second in range(duration_s + 1):
        sleep_until(start_time + second)
        totals: Counter[str] = Counter()
        for pid, counters in read_node_counters(directory).items():
            totals.update(counters)
            totals.subtract(last_counters.get(pid, counters))
            last_counters[pid] = counters
        samples.append(dict(totals))
    return samples[1:]
