"""Scenarios with more requests or connections than the nodes can take."""

import time
from dataclasses import replace

from harness.processes import run_command, wait_until
from .checked_load import WARM_UP_S, CheckedLoad
from .costs import run_steady_load
from .large_cluster import BASE_PORTS, start_cluster
from .options import Options, Report
from .usage import UsageMeter, measure_footprint

PEAK_DURATION_S = 7
RECOVERY_DURATION_S = 20
# Keeps each bench process below the descriptor limit, with connections to the monitors too.
POOLS_PER_PROCESS = 4750
UNTIL_STOPPED_S = 3600
PROBE_RATE = 1000
# Leaves the probe time to preload its objects during the overload.
PROBE_LEAD_S = 15


def measure_overload(options: Options, pool_count: int, workload: str) -> Report:
    """Goodput at twice the peak, and the time until latency is normal afterwards."""
    arguments = [f"--connection-pools={pool_count}", f"--workload={workload}", "--threads=12"]
    with start_cluster(options) as cluster:
        trial = replace(options, rate=0, duration_s=PEAK_DURATION_S)
        peak = run_steady_load(cluster, trial, "--concurrency=1024", *arguments)["ops_per_s"]
        # A closed loop can understate the peak.
        trial = replace(trial, rate=round(2 * peak))
        peak = max(peak, run_steady_load(cluster, trial, *arguments)["ops_per_s"])
        meter = UsageMeter(cluster)
        # A final read would load the cluster while the probe measures its recovery.
        load = CheckedLoad(cluster, replace(options, rate=round(2 * peak)), *arguments,
                           has_final_read=False)
        load.wait_for_offset(options.duration_s - WARM_UP_S - PROBE_LEAD_S)
        probe_options = replace(options, rate=PROBE_RATE, duration_s=RECOVERY_DURATION_S,
                                client_count=1, object_count=100)
        probe = CheckedLoad(cluster, probe_options, f"--start-time={time.time() + PROBE_LEAD_S}")
        probe.wait_and_check()
        report = meter.get_report() | load.wait_and_check()
        return report | {"peak_ops_per_s": peak,
                         "goodput_over_peak": round(report["ops_per_s"] / peak, 2),
                         "missed_seconds_after_overload": probe.list_missed_seconds()}


def measure_reconnect(options: Options) -> Report:
    """One node whose clients, each with its own connection, are all disconnected at once."""
    with start_cluster(options) as cluster:
        node = cluster.nodes[0]
        process_count = -(-options.client_count // POOLS_PER_PROCESS)
        share = replace(options, client_count=options.client_count // process_count,
                        rate=options.rate // process_count, duration_s=UNTIL_STOPPED_S)
        loads = [CheckedLoad(cluster, share, f"--connection-pools={share.client_count}",
                             "--threads=4", "--timeout=60s") for _ in range(process_count)]
        for load in loads:
            load.wait_for_offset(0)
        before = cluster.sum_metrics([node])
        footprint = measure_footprint(cluster, [node])

        # The probe runs beside the node, so its connection is the only one that survives.
        probe_options = replace(options, rate=PROBE_RATE, client_count=1)
        probe = CheckedLoad(cluster, probe_options, host=node)
        probe.wait_for_offset(0)
        start_time = time.monotonic()
        run_command(*cluster.get_command_prefix("load"), "ss", "--kill", "--tcp", "--numeric",
                    f"dport = :{BASE_PORTS['node']}")
        expected_count = before["reckon_handshakes_total"] + 0.99 * options.client_count
        wait_until(lambda: cluster.sum_metrics([node])["reckon_handshakes_total"] >= expected_count,
                   "99% of the clients to reconnect")
        reconnect_s = time.monotonic() - start_time
        probe_report = probe.wait_and_check()
        for load in loads:
            load.process.terminate()
        reports = [load.wait_and_check() for load in loads]
        return {
            "connection_count": before["reckon_connections"],
            "node": footprint,
            "reconnect_s": round(reconnect_s, 1),
            "error_count": sum(report["error_count"] for report in reports),
            "longest_read_ms": max(report["read"]["max_ms"] for report in reports),
            "eviction_count": cluster.sum_metrics([node])["net_connection_evicted"],
            "connected_client": probe_report,
        }


def measure_cold_connection(options: Options) -> Report:
    """Operations that nearly always open a connection, beside the same on open connections."""
    with start_cluster(options) as cluster:
        return {name: run_steady_load(cluster, options, f"--connection-pools={pool_count}")
                for name, pool_count in [("warm", 1), ("cold", options.client_count)]}
