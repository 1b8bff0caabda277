"""The resources that a cluster uses, from /proc, and the failures that its monitors log."""

import os
import re
import time
from collections import Counter
from pathlib import Path
from statistics import mean

from harness.cluster import Daemon
from harness.processes import read_process_field
from .large_cluster import LargeCluster
from .options import Report


def read_cpu_seconds(pid: int) -> float:
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def read_steal_seconds() -> float:
    """Returns the mean time that each virtual core has waited for the host."""
    steal_ticks = int(Path("/proc/stat").read_text().split()[8])
    return steal_ticks / os.sysconf("SC_CLK_TCK") / os.sysconf("SC_NPROCESSORS_ONLN")


def count_disk_writes(path: Path) -> int:
    """Returns the completed write requests of the device that holds `path`."""
    device = path.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(statistics.read_text().split()[4]) if statistics.exists() else 0


def measure_footprint(cluster: LargeCluster, daemons: list[Daemon]) -> Report:
    """Returns means over `daemons`. Proportional memory divides each shared page by its users."""
    def get_mean(file_name: str, field: str) -> float:
        return mean(read_process_field(cluster.get_pid(daemon), file_name, field)
                    for daemon in daemons)

    return {
        "resident_mib": round(get_mean("smaps_rollup", "Rss") / 1024, 1),
        "proportional_mib": round(get_mean("smaps_rollup", "Pss") / 1024, 1),
        "thread_count": round(get_mean("status", "Threads"), 1),
    }


def count_down_reasons(cluster: LargeCluster) -> Counter[str]:
    logs = "".join(cluster.get_log_path(monitor).read_text() for monitor in cluster.monitors)
    faulty_ids = {node.id for node in cluster.faulty_rack}
    return Counter(f"{'rack0' if int(node_id) in faulty_ids else 'other racks'}: {reason}"
                   for node_id, reason in re.findall(r"marking node (\d+) down: (.*)", logs))


class UsageMeter:
    """Measures from its construction. Omits the CPU time of processes that have exited."""

    def __init__(self, cluster: LargeCluster) -> None:
        self.cluster = cluster
        self.start_time = time.monotonic()
        self.initial_cpu_seconds = {process.pid: read_cpu_seconds(process.pid)
                                    for process in cluster.processes.values()}
        self.initial_steal_seconds = read_steal_seconds()
        self.initial_write_count = count_disk_writes(cluster.directory)
        self.initial_down_reasons = count_down_reasons(cluster)

    def get_cpu_percent(self, daemon: Daemon) -> float:
        if daemon not in self.cluster.processes:
            return 0
        pid = self.cluster.get_pid(daemon)
        cpu_seconds = read_cpu_seconds(pid) - self.initial_cpu_seconds.get(pid, 0)
        return 100 * cpu_seconds / (time.monotonic() - self.start_time)

    def get_report(self) -> Report:
        write_count = count_disk_writes(self.cluster.directory) - self.initial_write_count
        steal_seconds = read_steal_seconds() - self.initial_steal_seconds
        elapsed_seconds = time.monotonic() - self.start_time
        return {
            "steal_percent": round(100 * steal_seconds / elapsed_seconds),
            "disk_writes_per_s": round(write_count / elapsed_seconds),
            "monitor_cpu_percent": [round(self.get_cpu_percent(monitor), 1)
                                    for monitor in self.cluster.monitors],
            "node_cpu_percent": round(mean(map(self.get_cpu_percent, self.cluster.nodes)), 2),
            "marked_down": count_down_reasons(self.cluster) - self.initial_down_reasons,
        }
