"""Scenarios in which a rack fails and returns repeatedly."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from harness.cluster import Daemon
from .checked_load import CheckedLoad
from .large_cluster import ANY_HOST, LargeCluster, start_cluster
from .options import Options, Report
from .usage import UsageMeter, measure_footprint

FAULTS = ["kill", "pause", "link"]


def set_fault(cluster: LargeCluster, fault: str, daemons: list[Daemon], is_active: bool) -> None:
    if fault == "kill":
        (cluster.kill_daemons if is_active else cluster.start_daemons)(daemons)
    elif fault == "pause":
        cluster.signal_daemons(daemons, signal.SIGSTOP if is_active else signal.SIGCONT)
    else:
        links = [link for daemon in daemons for link in [(daemon, ANY_HOST), (ANY_HOST, daemon)]]
        (cluster.network.block_links if is_active else cluster.network.unblock_links)(links)


def plan_outages(period_s: float, duration_s: float, start_s: float) -> list[tuple[float, bool]]:
    """Returns (offset, is_active) pairs. The fault is active for about half of each period."""
    changes: list[tuple[float, bool]] = []
    while start_s < duration_s:
        end_s = min(duration_s, start_s + period_s * random.uniform(0.4, 0.6))
        changes += [(start_s, True), (end_s, False)]
        start_s = end_s + period_s * random.uniform(0.4, 0.6)
    return changes


def pad_epoch_rate(load: CheckedLoad, min_epochs_per_minute: int) -> int:
    """Toggles a map setting whenever the epoch rate is too low, and returns how often it did.

    Nodes that fail together share an epoch, so a whole rack causes only a few in each period.
    """
    def read_epoch() -> int:
        return load.cluster.sum_metrics(load.cluster.monitors[:1])["reckon_monitor_epoch"]

    first_epoch = read_epoch()
    toggle_count = 0
    for index in range(min_epochs_per_minute * load.options.duration_s // 60):
        load.wait_for_offset(60 * index / min_epochs_per_minute)
        if read_epoch() <= first_epoch + index:
            load.cluster.run_cli("maintenance", "off" if toggle_count % 2 else "on")
            toggle_count += 1
    return toggle_count


def flap_groups(cluster: LargeCluster, options: Options, groups: list[list[Daemon]], fault: str,
                period_s: float, min_epochs_per_minute: int = 0) -> Report:
    """Flaps each of `groups` on its own schedule, throughout the measured window."""
    changes = sorted(
        (offset_s, is_active, group)
        for index, group in enumerate(groups)
        for offset_s, is_active in plan_outages(period_s, options.duration_s,
                                                start_s=period_s * index / len(groups))
    )
    load = CheckedLoad(cluster, options)
    load.wait_for_offset(0)
    meter = UsageMeter(cluster)
    with ThreadPoolExecutor() as executor:
        padding = executor.submit(pad_epoch_rate, load, min_epochs_per_minute)
        for offset_s, is_active, group in changes:
            load.wait_for_offset(offset_s)
            set_fault(cluster, fault, group, is_active)
    load.wait_for_offset(options.duration_s)
    report = meter.get_report() | load.wait_and_check()
    return report | {"epochs_per_minute": round(60 * report["epoch_count"] / options.duration_s),
                     "padding_epoch_count": padding.result(),
                     "longest_stall_ms_by_minute": load.list_longest_stalls()}


def measure_flap(options: Options, fault: str, is_independent: bool, damping: str,
                 period_s: float, min_epochs_per_minute: int) -> Report:
    """Latency, map traffic and CPU use while a rack flaps."""
    with start_cluster(options) as cluster:
        cluster.run_cli("damping", damping)
        rack = cluster.faulty_rack
        groups = [[node] for node in rack] if is_independent else [rack]
        return flap_groups(cluster, options, groups, fault, period_s, min_epochs_per_minute)


def measure_churn(options: Options, epoch_count: int, period_s: float) -> Report:
    """Memory and monitor disk over many epochs with a node down, and an idle client's catch-up."""
    with start_cluster(options) as cluster:
        cluster.run_cli("damping", "off")
        cluster.run_cli("maintenance", "on")
        absent_node, *stable_nodes = sorted(set(cluster.nodes) - set(cluster.faulty_rack))
        cluster.kill_daemons([absent_node])
        put_object = cluster.start_interactive_client()
        before_idle = put_object("key", "before")

        samples: list[Report] = []
        groups = [[node] for node in cluster.faulty_rack]
        while not samples or samples[-1]["epoch"] < before_idle["epoch"] + epoch_count:
            flap_groups(cluster, replace(options, object_count=1000), groups, "kill", period_s)
            status = cluster.wait_for_up_count(len(cluster.nodes) - 1)
            monitor_files = cluster.get_data_directory(cluster.monitors[0]).iterdir()
            samples.append({
                "epoch": status["epoch"],
                "node_mib": measure_footprint(cluster, stable_nodes)["resident_mib"],
                "monitor_mib": measure_footprint(cluster, cluster.monitors)["resident_mib"],
                "monitor_disk_mib": sum(path.stat().st_size for path in monitor_files) >> 20,
            })
        after_idle = put_object("key", "after")
        return {
            "samples": {field: [sample[field] for sample in samples] for field in samples[0]},
            "idle_client": {field: after_idle[field] - before_idle[field] for field in after_idle},
        }
