"""Scenarios in which pools split, or are many."""

import json
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from statistics import mean
from typing import Any

from .checked_load import CheckedLoad
from .flap import set_fault
from .large_cluster import LargeCluster, start_cluster
from .options import Options, Report
from .timeline import Timeline
from .usage import UsageMeter

MAX_PHASE_S = 400
MAX_POOL_COUNT = 4096
FLAP_PERIOD_S = 10


def measure_wait(is_complete: Callable[[], object], description: str) -> float:
    """Returns the seconds until `is_complete` holds."""
    start_time = time.monotonic()
    while not is_complete():
        assert time.monotonic() - start_time < MAX_PHASE_S, f"timed out waiting for {description}"
        time.sleep(0.5)
    duration_s = round(time.monotonic() - start_time, 1)
    print(f"waited {duration_s} s for {description}", file=sys.stderr)
    return duration_s


def read_status(cluster: LargeCluster) -> Any:
    return json.loads(cluster.run_cli("status", "--json", expected_exit_code=None).stdout)


def get_pool(cluster: LargeCluster, name: str) -> Any:
    pools = cluster.query_json("map", "show")["pools"]
    return next(pool for pool in pools if pool["name"] == name)


def wait_until_moved(cluster: LargeCluster) -> float:
    def is_healthy() -> bool:
        status = read_status(cluster)
        return bool(status["nodes"]["up"] == len(cluster.nodes)
                    and status["pgs"]["healthy"] == status["pgs"]["total"])

    return measure_wait(is_healthy, "every pg to be healthy")


def preload_objects(cluster: LargeCluster, count: int, size: str) -> None:
    # In parts, because a command has a timeout.
    for first in range(0, count, 200_000):
        cluster.run_cli("bench", "--workload=get", f"--objects={min(200_000, count - first)}",
                        f"--size={size}", "--duration=0s", "--timeout=60s")


def measure_imbalance(cluster: LargeCluster) -> Report:
    """Returns the fullest node's share over the mean."""
    nodes = cluster.query_json("node", "list")
    pg_counts = [node["pg_count"] for node in nodes]
    object_counts = [node["usage"]["object_count"] for node in nodes]
    return {"pgs": round(max(pg_counts) / mean(pg_counts), 3),
            "objects": round(max(object_counts) / mean(object_counts), 3)}


def flap_rack(cluster: LargeCluster, stop_event: threading.Event) -> None:
    while not stop_event.wait(FLAP_PERIOD_S / 2):
        rack = [node for node in cluster.faulty_rack if node in cluster.nodes]
        set_fault(cluster, "kill", rack, True)
        stop_event.wait(FLAP_PERIOD_S / 2)
        set_fault(cluster, "kill", rack, False)


@contextmanager
def run_flapping_rack(cluster: LargeCluster, executor: ThreadPoolExecutor) -> Iterator[None]:
    stop_event = threading.Event()
    flapping = executor.submit(flap_rack, cluster, stop_event)
    try:
        yield
    finally:
        stop_event.set()
    flapping.result()


def join_nodes(cluster: LargeCluster, options: Options, is_autoscaled: bool) -> Report:
    start_time = time.monotonic()
    if is_autoscaled:
        cluster.run_cli("pool", "set", "default", "--autoscale=on")
    while len(cluster.nodes) < options.node_count:
        cluster.add_nodes(options.node_count // 30)
    return {"join_s": round(time.monotonic() - start_time)}


def split_pool(cluster: LargeCluster, options: Options, is_autoscaled: bool) -> Report:
    if not is_autoscaled:
        cluster.run_cli("pool", "set", "default", "--pgs", options.pg_count)
    return {"split_s": measure_wait(
        lambda: get_pool(cluster, "default")["pg_count"] == options.pg_count, "the splits")}


def balance_cluster(cluster: LargeCluster) -> Report:
    report: Report = {"settle_s": wait_until_moved(cluster),
                      "fullest_node_before_balance": measure_imbalance(cluster)}
    cluster.run_cli("map", "balance", "--timeout=100s")
    return report | {"balance_s": wait_until_moved(cluster)}


def measure_growth(options: Options, is_autoscaled: bool, small_object_count: int,
                   is_join_only: bool) -> Report:
    """Grows a tenth of the nodes to all, and 1/32 of the pgs to all, while a rack flaps."""
    # A process is killed when the thread that started it ends, so the executor ends last.
    with (ThreadPoolExecutor() as executor,
          start_cluster(replace(options, pg_count=options.pg_count // 32),
                        started_node_count=options.node_count // 10) as cluster):
        preload_objects(cluster, small_object_count, "256B")
        load = CheckedLoad(cluster, replace(options, duration_s=3 * MAX_PHASE_S))
        load.wait_for_offset(0)
        timeline = Timeline(cluster, load)
        with timeline.record_samples():
            with run_flapping_rack(cluster, executor):
                report = join_nodes(cluster, options, is_autoscaled)
                if is_join_only:
                    time.sleep(FLAP_PERIOD_S / 2)
                else:
                    report |= split_pool(cluster, options, is_autoscaled)
            if not is_join_only:
                report |= balance_cluster(cluster)
        load.process.terminate()
        report |= load.wait_and_check() | timeline.build_report()
        return report | {"fullest_node": measure_imbalance(cluster),
                         "longest_stall_ms_by_minute": load.list_longest_stalls(),
                         "missed_second_count": len(load.list_missed_seconds())}


def measure_doubling(options: Options) -> Report:
    """The share of an idle pool that one doubling copies."""
    with start_cluster(options) as cluster:
        preload_objects(cluster, options.object_count, "16KiB")
        before = cluster.sum_metrics(cluster.nodes)
        cluster.run_cli("pool", "set", "default", "--pgs", 2 * options.pg_count)
        split_s = measure_wait(
            lambda: get_pool(cluster, "default")["pg_count"] == 2 * options.pg_count, "the splits")
        settle_s = wait_until_moved(cluster)
        copied_bytes = (cluster.sum_metrics(cluster.nodes) - before)[
            "reckon_store_copied_bytes_total"]
        return {"split_s": split_s, "settle_s": settle_s,
                "copied_share": round(copied_bytes / before["reckon_store_data_bytes"], 3)}


def measure_bulk_load(options: Options, size: str) -> Report:
    """How soon puts into a new pool reach every node."""
    with start_cluster(options) as cluster:
        cluster.run_cli("pool", "create", "bulk")
        load = CheckedLoad(cluster, replace(options, object_count=1), "--pool=bulk",
                           "--workload=put", f"--size={size}", has_final_read=False)
        samples: dict[int, Report] = {}
        timeline = Timeline(cluster, load)
        load.wait_for_offset(0)
        with timeline.record_samples():
            for offset_s in range(0, options.duration_s, 5):
                load.wait_for_offset(offset_s)
                nodes = cluster.query_json("node", "list")
                samples[offset_s] = {
                    "pg_count": read_status(cluster)["pgs"]["total"] - options.pg_count,
                    "used_node_count": sum(node["usage"]["object_count"] > 0 for node in nodes),
                }
            load.wait_for_offset(options.duration_s + 1)
        return load.wait_and_check() | timeline.build_report() | {"samples_by_second": samples}


def measure_rack_failure(cluster: LargeCluster, options: Options) -> Report:
    load = CheckedLoad(cluster, options)
    load.wait_for_offset(0)
    set_fault(cluster, "kill", cluster.faulty_rack, True)
    meter = UsageMeter(cluster)
    load.wait_for_offset(options.duration_s)
    usage = meter.get_report()
    report = load.wait_and_check()
    set_fault(cluster, "kill", cluster.faulty_rack, False)
    wait_until_moved(cluster)
    return {field: report[field] for field in ("read", "write", "error_count")} | {
        "missed_seconds": load.list_missed_seconds(),
        "node_cpu_percent": usage["node_cpu_percent"]}


def measure_many_pools(options: Options) -> Report:
    """A rack failure before and after the creation of the maximum of default pools."""
    with start_cluster(options) as cluster:
        cluster.run_cli("damping", "off")
        report = {"one_pool": measure_rack_failure(cluster, options)}
        first_epoch = read_status(cluster)["epoch"]
        start_time = time.monotonic()
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(
                lambda index: cluster.run_cli("pool", "create", f"bucket{index}", "--timeout=60s"),
                range(1, MAX_POOL_COUNT)))
        creation: Report = {"seconds": round(time.monotonic() - start_time)}
        creation["settle_s"] = wait_until_moved(cluster)
        status = read_status(cluster)
        creation |= {"pg_count": status["pgs"]["total"],
                     "epoch_count": status["epoch"] - first_epoch}
        return report | {"creation": creation, "all_pools": measure_rack_failure(cluster, options)}
