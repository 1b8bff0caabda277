"""Merges the results of one run, and formats them as a few lines of text."""

import argparse
import json
import subprocess
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.multi_machine.deployment import Deployment
from benchmarks.multi_machine.machine_sampler import Sample
from benchmarks.multi_machine.time_shares import format_quantiles, format_time_shares

INTERVAL_S = 5
MAX_LISTED_COUNT = 5


def merge_results(program: str, paths: Sequence[Path], *arguments: str) -> Any:
    """Returns the report. A wrong reply makes the command fail after it has printed one."""
    result = subprocess.run([program, "bench", "merge", *paths, "--json", *arguments],
                            capture_output=True, text=True)
    if not result.stdout:
        raise SystemExit(f"reckon bench merge failed: {result.stderr}")
    return json.loads(result.stdout)


def get_window_start(options: argparse.Namespace) -> int:
    """Returns the first second that the verdict covers."""
    return int(options.window_start) if options.window_start < options.duration else 0


def format_costs(label: str, report: Any) -> str:
    success_count = max(report["operation_count"] - report["error_count"], 1)
    # Release 0.2 does not count its sends.
    names = ["send"] * bool(report["send_count"]) + ["retry", "hedge", "handshake"]
    costs = ", ".join(f"{name} {report[f'{name}_count'] / success_count:.3f}" for name in names)
    return (f"{label}: {report['ops_per_s']:.0f} ops/s, {report['error_count']} failed, "
            f"{report['monitor_request_count']} monitor requests, "
            f"{report['exited_client_count']} replaced; per success: {costs}")


def format_machines(role: str, machines: list[list[Sample]]) -> str:
    def format_field(scale: float, *names: str) -> str:
        means = [scale * fmean(sum(sample[name] for name in names) for sample in samples)
                 for samples in machines]
        return f"{fmean(means):.0f}/{max(means):.0f}"

    return (f"{role:8}{format_field(100, 'machine_cpu_s'):>9}"
            f"{format_field(100, 'process_cpu_s'):>9}{format_field(100, 'steal_s'):>9}"
            f"{format_field(1, 'sent_packets', 'received_packets'):>15}"
            f"{format_field(1, 'retransmitted_packets'):>13}{format_field(1, 'sync_ms'):>9}")


def format_repair(machines: list[list[Sample]], health: str) -> str:
    """`machines` has each storage machine's samples from the second of the loss."""
    received = [[sample.get("copied_bytes", 0) + sample.get("shard_bytes", 0)
                 for sample in samples] for samples in machines]
    durations_s = [max(second + 1 for second, size in enumerate(sizes) if size)
                   for sizes in received if any(sizes)]
    if not durations_s:
        return f"repair: nothing was copied; health {health}"
    rates_mb = [sum(sizes) / 1e6 for sizes in zip(*received)]
    return (f"repair: {sum(rates_mb):.0f} MB, at most {max(rates_mb):.0f} MB/s; half/90%/all "
            f"machines done after {format_quantiles(durations_s)} s; health {health}")


class Verdict:
    def __init__(self, deployment: Deployment, options: argparse.Namespace,
                 result_path: Path) -> None:
        self.deployment = deployment
        self.options = options
        self.result_path = result_path
        self.slo_name = "flapping" if options.flap or options.zone_fault else "steady"
        self.slo_field = f"meets_{self.slo_name}_slo"

    def get_window(self, start_s: int, end_s: int = 0) -> Any:
        return merge_results(self.deployment.program, [self.result_path],
                             f"--window-start={start_s}s",
                             f"--window-end={end_s or self.options.duration}s")["window"]

    def format_intervals(self) -> list[str]:
        lines = ["second  offered  goodput  read p99  write p99    failed"]
        rates = [stage.rate for stage in self.options.stages for _ in range(stage.duration_s)]
        for start_s in range(0, len(rates), INTERVAL_S):
            end_s = min(start_s + INTERVAL_S, len(rates))
            window = self.get_window(start_s, end_s)
            lines.append(f"{start_s:6}{fmean(rates[start_s:end_s]):9.0f}{window['ops_per_s']:9.0f}"
                         f"{window['read']['p99_ms']:10.0f}{window['write']['p99_ms']:11.0f}"
                         f"{window['error_count']:10}")
        return lines

    def format_slo(self, start_s: int) -> str:
        window = self.get_window(start_s)
        return (f"{self.slo_name} SLO from second {start_s}: "
                f"{'met' if window[self.slo_field] else 'MISSED'}; {window['ops_per_s']:.0f} ops/s,"
                f" read p99 {window['read']['p99_ms']:.0f}, write p99 "
                f"{window['write']['p99_ms']:.0f}, p99.9 {window['p999_ms']:.0f}, max "
                f"{window['longest_stall_ms']:.0f} ms")

    def format_recovery(self, series: list[Any], event: str, event_s: int) -> str:
        """Finds the first second that meets the SLO both alone and with all later seconds."""
        for second in range(event_s, self.options.duration):
            if series[second][self.slo_field] and self.get_window(second)[self.slo_field]:
                return f"SLO met again {second - event_s} s after the {event} at second {event_s}"
        return f"SLO NOT met again after the {event} at second {event_s}"

    def format_down_events(self, events: list[tuple[int, str]], faulty_node_ids: list[int]) -> str:
        healthy_events = [(node_id, reason) for node_id, reason in events
                          if node_id not in faulty_node_ids]
        reasons = Counter(reason for _, reason in healthy_events)
        hosts = Counter(self.deployment.get_node_host(node_id) for node_id, _ in healthy_events)
        details = "".join(f"; {name}: {count}" for counter in (reasons, hosts)
                          for name, count in counter.most_common(MAX_LISTED_COUNT))
        return (f"marked down: {len(events) - len(healthy_events)} faulty, "
                f"{len(healthy_events)} healthy{details}")

    def format_report(self, report: Any) -> str:
        options, deployment = self.options, self.deployment
        window_start_s = get_window_start(options)
        lines = [f"run {options.name}: {options.clients} clients, lifetime "
                 f"{options.client_lifetime}, flap {options.flap or 'none'}, "
                 f"{deployment.node_count} nodes{', uncached' if deployment.uncached else ''}",
                 *self.format_intervals(), self.format_slo(window_start_s),
                 f"from second 0: {report['error_count']} failed of {report['operation_count']} "
                 f"{report['errors']}, {report['wrong_count']} wrong, "
                 f"{report['epoch_count']} epochs"]
        if len(options.stages) > 1:
            lines.append(self.format_recovery(report["series"], "rate change",
                                              options.stages[-1].start_s))
        if options.cut_off_at is not None:
            lines.append(self.format_recovery(report["series"], "end of the cut-off",
                                              options.cut_off_at + options.cut_off_duration))
        if options.zone_fault:
            stall_ms = self.get_window(options.zone_fault_at)["longest_stall_ms"]
            lines.append(self.format_recovery(report["series"], f"zone {options.zone_fault}",
                                              options.zone_fault_at)
                         + f"; longest stall {stall_ms:.0f} ms")
        if options.rack_loss_at is not None:
            lines.append(format_repair([report["machines"][host][options.rack_loss_at:]
                                        for host in deployment.storage_hosts],
                                       report["final_status"].get("health", "unknown")))
        lines += [format_costs(label, part) for label, part in report["programs"].items()]
        lines.append(self.format_down_events(report["down_events"], report["faulty_node_ids"]))
        lines.append(f"marked slow: {report['slow_event_count']}")
        lines.append("mean/max    CPU % reckon %  steal %      packets/s    retrans/s  sync ms")
        role_hosts = {role: getattr(deployment, f"{role}_hosts")
                      for role in ("client", "storage", "monitor")}
        samples = {host: values[window_start_s:] for host, values in report["machines"].items()}
        lines += [format_machines(role, [samples[host] for host in hosts])
                  for role, hosts in role_hosts.items()]
        lines += format_time_shares(role_hosts, samples, report["client_machines"])
        if problems := report["problems"]:
            lines += [f"{len(problems)} PROBLEMS:", *problems[:MAX_LISTED_COUNT]]
        return "\n".join(lines) + "\n"
