"""Scenarios with more requests or connections than the nodes can take."""

import math
import signal
import time
from dataclasses import replace

from harness.cluster import Daemon
from harness.processes import run_command, wait_until
from .checked_load import WARM_UP_S, CheckedLoad
from .costs import run_steady_load
from .large_cluster import BASE_PORTS, LargeCluster, start_cluster
from .options import Options, Report
from .usage import UsageMeter, measure_footprint, read_cpu_seconds

PEAK_DURATION_S = 4
RECOVERY_DURATION_S = 7
# Keeps each bench process below the descriptor limit, with connections to the monitors too.
POOLS_PER_PROCESS = 4750
STARTUP_PROCESS_COUNT = 10
UNTIL_STOPPED_S = 3600
PROBE_RATE = 1000
# Leaves the load and the probe time to start and to preload their objects.
START_DELAY_S = 4


def measure_peak(cluster: LargeCluster, options: Options, arguments: list[str]) -> float:
    """Returns the highest goodput of a closed loop and of open loops at increasing rates."""
    peak, rate = 0.0, 0
    while peak >= 0.95 * rate:
        rate = round(1.5 * peak)
        trial = CheckedLoad(cluster, replace(options, rate=rate, duration_s=PEAK_DURATION_S),
                            *arguments, *([] if rate else ["--concurrency=4096"]),
                            has_final_read=False)
        peak = max(peak, trial.wait_and_check()["ops_per_s"])
    return peak


def measure_overload(options: Options, pool_count: int, workload: str) -> Report:
    """Goodput at twice the peak, and latency afterwards. --rate is the peak; 0 measures it."""
    arguments = [f"--connection-pools={pool_count}", f"--workload={workload}", "--threads=12"]
    with start_cluster(options) as cluster:
        peak = options.rate or measure_peak(cluster, options, arguments)
        meter = UsageMeter(cluster)
        start_time = time.time() + START_DELAY_S
        # A final read would load the cluster while the probe measures its recovery.
        load = CheckedLoad(cluster, replace(options, rate=round(2 * peak)), *arguments,
                           f"--start-time={start_time}", has_final_read=False)
        probe_options = replace(options, rate=PROBE_RATE, duration_s=RECOVERY_DURATION_S,
                                client_count=1, object_count=100)
        probe = CheckedLoad(cluster, probe_options,
                            f"--start-time={start_time + options.duration_s}")
        report = load.wait_and_check()
        probe.wait_and_check()
        min_goodput = min(second["ops_per_s"] for second in load.report["series"][WARM_UP_S:])
        return meter.get_report() | report | {
            "peak_ops_per_s": peak,
            "goodput_over_peak": round(report["ops_per_s"] / peak, 2),
            "worst_second_over_peak": round(min_goodput / peak, 2),
            "missed_seconds_after_overload": probe.list_missed_seconds(),
        }


def start_separate_clients(cluster: LargeCluster, options: Options) -> list[CheckedLoad]:
    """Starts all clients at once, each with its own connections."""
    process_count = -(-options.client_count // POOLS_PER_PROCESS)
    share = replace(options, client_count=options.client_count // process_count,
                    rate=options.rate // process_count)
    return [CheckedLoad(cluster, share, f"--connection-pools={share.client_count}",
                        "--threads=4", "--timeout=60s") for _ in range(process_count)]


def count_handshakes(cluster: LargeCluster, daemons: list[Daemon]) -> int:
    return cluster.sum_metrics(daemons)["reckon_handshakes_total"]


def measure_client_startup(options: Options) -> Report:
    """The latency and the monitors' work while independent clients start at once, with no map."""
    with start_cluster(options) as cluster:
        start_time = time.time() + 2 * START_DELAY_S
        share = replace(options, client_count=options.client_count // STARTUP_PROCESS_COUNT,
                        rate=options.rate // STARTUP_PROCESS_COUNT)
        loads = [CheckedLoad(cluster, share, "--cold-start", f"--start-time={start_time}",
                             "--threads=2", has_final_read=False)
                 for _ in range(STARTUP_PROCESS_COUNT)]
        time.sleep(start_time - time.time() - 1.2)
        initial_count = count_handshakes(cluster, cluster.monitors)
        meter = UsageMeter(cluster)

        def measure_monitor_cpu(duration_s: float) -> float:
            pids = [cluster.get_pid(monitor) for monitor in cluster.monitors]
            initial_s = sum(map(read_cpu_seconds, pids))
            time.sleep(duration_s)
            return sum(map(read_cpu_seconds, pids)) - initial_s

        idle_cpu_s = measure_monitor_cpu(1) * WARM_UP_S
        start_cpu_s = measure_monitor_cpu(WARM_UP_S) - idle_cpu_s
        for load in loads:
            load.wait_and_check()
        reads = [load.report["read"] for load in loads]
        return {
            "marked_down": meter.get_report()["marked_down"],
            "monitor_cpu_us_per_client": round(1e6 * start_cpu_s / options.client_count),
            "error_count": sum(load.report["error_count"] for load in loads),
            "monitor_handshake_count": count_handshakes(cluster, cluster.monitors) - initial_count,
            "read_p99_ms": max(read["p99_ms"] for read in reads),
            "read_max_ms": max(read["max_ms"] for read in reads),
        }


def reset_connections(cluster: LargeCluster, loads: list[CheckedLoad], pause_s: float) -> float:
    """Resets every connection while `loads` are paused, and returns the time of their resumption.

    The operations that became due in the pause are then sent at once.
    """
    for load in loads:
        load.process.send_signal(signal.SIGSTOP)
    resume_time = time.time() + pause_s
    run_command(*cluster.get_command_prefix("load"), "ss", "--kill", "--tcp", "--numeric",
                f"dport = :{BASE_PORTS['node']}")
    time.sleep(max(0, resume_time - time.time()))
    for load in loads:
        load.process.send_signal(signal.SIGCONT)
    return time.time()


def measure_reconnect(options: Options) -> Report:
    """One node whose clients, each with its own connection, are all disconnected at once."""
    with start_cluster(options) as cluster:
        meter = UsageMeter(cluster)
        # The probe runs beside the node, so its connection is the only one that survives.
        probe_options = replace(options, rate=PROBE_RATE, client_count=1,
                                duration_s=UNTIL_STOPPED_S)
        probe = CheckedLoad(cluster, probe_options, host=cluster.nodes[0])
        loads = start_separate_clients(cluster, replace(options, duration_s=UNTIL_STOPPED_S))
        for load in loads:
            load.wait_for_offset(0)
        before = cluster.sum_metrics(cluster.nodes)
        footprint = measure_footprint(cluster, cluster.nodes)

        # In this time, an operation becomes due for every client.
        start_time = reset_connections(cluster, loads, pause_s=options.client_count / options.rate)
        expected_count = before["reckon_handshakes_total"] + 0.99 * options.client_count
        wait_until(lambda: count_handshakes(cluster, cluster.nodes) >= expected_count,
                   "99% of the clients to reconnect")
        reconnect_s = time.time() - start_time
        time.sleep(options.duration_s)
        second_count = math.ceil(time.time() - start_time)
        for load in [*loads, probe]:
            load.process.terminate()
        reports = [load.wait_and_check() for load in [*loads, probe]]
        return {
            "connection_count": before["reckon_connections"],
            "node": footprint,
            "startup_s": max(load.report["startup_s"] for load in loads),
            "reconnect_s": round(reconnect_s, 1),
            "error_count": sum(report["error_count"] for report in reports),
            "longest_read_ms": max(report["read"]["max_ms"] for report in reports),
            "monitor_request_count": sum(report["monitor_request_count"] for report in reports),
            "eviction_count": cluster.sum_metrics(cluster.nodes)["net_connection_evicted"],
            "marked_down": meter.get_report()["marked_down"],
            "connected_client_read_p99_ms_by_second":
                [second["read"]["p99_ms"] for second in probe.report["series"][-second_count:]],
        }


def measure_cold_connection(options: Options) -> Report:
    """Operations that nearly always open a connection, beside the same on open connections."""
    with start_cluster(options) as cluster:
        return {name: run_steady_load(cluster, options, f"--connection-pools={pool_count}")
                for name, pool_count in [("warm", 1), ("cold", options.client_count)]}
