"""Scenarios without faults that measure what a cluster of a given size costs."""

import shutil
import time
from dataclasses import replace

from harness.processes import RECKON, run_command
from .checked_load import CheckedLoad
from .large_cluster import SHARED_HOST, LargeCluster, create_network, start_cluster
from .options import Options, Report
from .usage import UsageMeter, measure_footprint

# Longer than the kernel keeps an idle io_uring worker thread.
SETTLE_S = 6


def measure_startup(options: Options) -> Report:
    """The time that `reckon cluster start` takes until every pg serves, on all cores."""
    with create_network() as network:
        network.add_host(SHARED_HOST)
        launcher = [*network.get_command_prefix(SHARED_HOST), RECKON, "cluster"]
        start_time = time.monotonic()
        try:
            run_command(*launcher, "start", "--dir", options.directory,
                        "--nodes", options.node_count, "--racks", options.rack_count,
                        "--pgs", options.pg_count)
            startup_s = time.monotonic() - start_time
            logs = "".join(path.read_text() for path in (options.directory / "logs").iterdir())
        finally:
            run_command(*launcher, "stop", "--dir", options.directory)
    shutil.rmtree(options.directory)
    return {"startup_s": round(startup_s, 1), "warning_count": logs.count("Z warning "),
            "marked_down_count": logs.count(" down: ")}


def measure_idle(options: Options) -> Report:
    """Idle nodes and monitors, and the sizes of a full map and of the delta for one node down."""
    with start_cluster(options) as cluster:
        time.sleep(SETTLE_S)
        meter = UsageMeter(cluster)
        time.sleep(options.duration_s)
        report = meter.get_report() | {"node": measure_footprint(cluster, cluster.nodes),
                                       "monitor": measure_footprint(cluster, cluster.monitors)}
        put_object = cluster.start_interactive_client()
        full_map_bytes = put_object("key", "before")["map_update_bytes"]
        cluster.kill_daemons(cluster.nodes[-1:])
        cluster.wait_for_up_count(len(cluster.nodes) - 1)
        delta_bytes = put_object("key", "after")["map_update_bytes"] - full_map_bytes
        return report | {"full_map_bytes": full_map_bytes, "node_down_delta_bytes": delta_bytes}


def run_steady_load(cluster: LargeCluster, options: Options, *bench_arguments: str) -> Report:
    load = CheckedLoad(cluster, options, *bench_arguments)
    load.wait_for_offset(0)
    meter = UsageMeter(cluster)
    load.wait_for_offset(options.duration_s)
    report = meter.get_report() | load.wait_and_check()
    fields = ["startup_s", "operation_count", "handshake_count", "bench_cpu_us_per_op"]
    return report | {field: load.report[field] for field in fields}


def measure_steady(options: Options) -> Report:
    """Latency and CPU use without faults, and the time for all clients to start at once."""
    with start_cluster(options) as cluster:
        return run_steady_load(cluster, options)


def measure_hot_key(options: Options) -> Report:
    """The reads that each replica serves when every client reads the same key."""
    with start_cluster(options) as cluster:
        report = run_steady_load(cluster, replace(options, object_count=1), "--workload=get",
                                 "--concurrency=1024")
        sample = 'reckon_node_request_duration_seconds_count{operation="read"}'
        read_counts = (cluster.sum_metrics([node])[sample] for node in cluster.nodes)
        return report | {"read_counts": [count for count in read_counts if count]}
