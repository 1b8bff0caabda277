"""Formats where the time of a run went: on the cores of each role, and in the slowest machines."""

from collections import Counter
from collections.abc import Iterable
from statistics import fmean
from typing import Any

from benchmarks.multi_machine.machine_sampler import Sample

MB = 1e6


def compute_mean_sample(samples: list[Sample]) -> Sample:
    totals: Counter[str] = Counter()
    for sample in samples:
        totals.update(sample)
    return {name: total / len(samples) for name, total in totals.items()}


def compute_core_shares(mean: Sample) -> dict[str, float]:
    """Returns fractions of the cores, whose sum is 1."""
    times = {"user": mean["process_user_s"],
             "kernel": mean["process_cpu_s"] - mean["process_user_s"],
             "other": mean["machine_cpu_s"] - mean["process_cpu_s"], "steal": mean["steal_s"],
             "disk wait": mean["disk_wait_s"], "idle": mean["idle_s"]}
    return {name: time_s / sum(times.values()) for name, time_s in times.items()}


def format_quantiles(values: Iterable[float], digit_count: int = 0) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[min(int(len(ordered) * share), len(ordered) - 1)]:.{digit_count}f}"
                    for share in (0.5, 0.9, 1))


def format_role_shares(role: str, mean: Sample) -> str:
    shares = ", ".join(f"{name} {share:.0%}" for name, share in compute_core_shares(mean).items())
    loops = (f"loops ran {mean['loop_running_s']:.2f} s, waited {mean['loop_runnable_s']:.2f} s "
             f"for a core and woke {mean['loop_wakeups']:.0f} times; " if role != "client" else "")
    return (f"{role} cores: {shares}; each second, {loops}"
            f"{mean['received_bytes'] / MB:.0f} MB in, {mean['sent_bytes'] / MB:.0f} MB out")


def format_storage_work(mean: Sample) -> list[str]:
    requests = "".join(
        f"; {count:.0f} {operation} requests, {1000 * mean[f'{operation}_time_s'] / count:.2f} ms "
        "each in the node"
        for operation in ("read", "mutate") if (count := mean.get(f"{operation}_count")))
    return [f"storage disk: busy {mean['disk_busy_s']:.0%}; each second, {mean['disk_reads']:.0f} "
            f"reads of {mean['disk_read_bytes'] / MB:.0f} MB, {mean['disk_writes']:.0f} writes of "
            f"{mean['disk_written_bytes'] / MB:.0f} MB",
            f"storage nodes: each second, {mean.get('log_bytes', 0) / MB:.1f} MB of log, "
            f"{mean.get('cache_hits', 0):.0f} cache hits{requests}"]


def format_client_tail(windows: dict[str, Any], means: dict[str, Sample]) -> list[str]:
    lines = [f"{kind} ms of the median/90%/last client machine: " + ", ".join(
        f"{name} {format_quantiles((window[kind][f'{name}_ms'] for window in windows.values()), 1)}"
        for name in ("p50", "p99")) for kind in ("read", "write")]
    hosts = sorted(windows, key=lambda host: float(windows[host]["read"]["p99_ms"]))
    if split_index := len(hosts) * 9 // 10:
        first, last = (fmean(means[host]["steal_s"] for host in part)
                       for part in (hosts[:split_index], hosts[split_index:]))
        lines.append(f"cores stolen from the first 90%/the last 10% by read p99: "
                     f"{first:.2f}/{last:.2f}")
    return lines


def format_time_shares(role_hosts: dict[str, list[str]], samples: dict[str, list[Sample]],
                       client_windows: dict[str, Any]) -> list[str]:
    """`samples` and `client_windows` are by host. Figures are those of a role's mean machine."""
    means = {host: compute_mean_sample(host_samples) for host, host_samples in samples.items()}
    role_means = {role: compute_mean_sample([means[host] for host in hosts])
                  for role, hosts in role_hosts.items()}
    sent_mb = format_quantiles(means[host]["sent_bytes"] / MB for host in role_hosts["storage"])
    return [*(format_role_shares(role, mean) for role, mean in role_means.items()),
            *format_storage_work(role_means["storage"]),
            f"MB/s sent by the median/90%/busiest storage machine: {sent_mb}",
            *format_client_tail(client_windows, means)]
