"""Counts the packets and wake-ups of one small operation on mostly idle connections."""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from harness.processes import read_process_field
from .checked_load import CheckedLoad
from .costs import SETTLE_S
from .large_cluster import LargeCluster, start_cluster
from .options import Options, Report


def read_tcp_counters(pid: int) -> dict[str, int]:
    """Returns the counters of the network namespace of `pid`."""
    lines = Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))


def read_thread_counters(pid: int) -> Iterator[tuple[int, int, int]]:
    """Yields the id, wake-up count and CPU time in microseconds of each thread of `pid`."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            yield (int(task.name),
                   read_process_field(pid, f"task/{task.name}/status", "voluntary_ctxt_switches"),
                   int((task / "schedstat").read_text().split()[0]) // 1000)


def read_counters(cluster: LargeCluster, client_pids: list[int]) -> Counter[tuple[str, int]]:
    """Each key has the id of a thread or namespace, so a thread that exits lowers no total."""
    counters: Counter[tuple[str, int]] = Counter()
    for pid in map(cluster.get_pid, cluster.nodes):
        namespace, tcp = Path(f"/proc/{pid}/ns/net").stat().st_ino, read_tcp_counters(pid)
        counters["packets", namespace] = tcp["InSegs"]
        counters["connections", namespace] = tcp["ActiveOpens"]
        for thread_id, wakeup_count, cpu_us in read_thread_counters(pid):
            name = "node_loop_wakeups" if thread_id == pid else "node_worker_wakeups"
            counters[name, thread_id] = wakeup_count
            counters["node_cpu_us", thread_id] = cpu_us
    for pid in client_pids:
        for thread_id, _, cpu_us in read_thread_counters(pid):
            counters["client_cpu_us", thread_id] = cpu_us
    return counters


def count_during(cluster: LargeCluster, client_pids: list[int], duration_s: int) -> Counter[str]:
    initial_counters = read_counters(cluster, client_pids)
    time.sleep(duration_s)
    totals: Counter[str] = Counter()
    for (name, _), increase in (read_counters(cluster, client_pids) - initial_counters).items():
        totals[name] += increase
    return totals


def measure_operation_cost(options: Options, workload: str) -> Report:
    """Packets, wake-ups and CPU time for each operation, above those of the idle cluster.

    With thousands of --clients, nearly every operation opens a connection.
    """
    sample_s = options.duration_s - 1
    with start_cluster(options) as cluster:
        time.sleep(SETTLE_S)
        idle = count_during(cluster, [], sample_s)
        load = CheckedLoad(cluster, options, f"--workload={workload}", "--size=4KiB", "--threads=1",
                           f"--connection-pools={options.client_count}")
        load.wait_for_offset(0)
        loaded = count_during(cluster, [load.process.pid], sample_s)
        report = load.wait_and_check()
        return {name: round((total - idle[name]) / (report["ops_per_s"] * sample_s), 2)
                for name, total in loaded.items()} | {"error_count": report["error_count"]}
