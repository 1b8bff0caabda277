"""A scenario in which every process of a cluster with data is killed and starts again."""

import time
from dataclasses import replace

from .checked_load import CheckedLoad
from .large_cluster import LargeCluster, start_cluster
from .options import Options, Report
from .usage import count_down_reasons, read_cpu_seconds

# A status visits every pg on the leader, so frequent ones would slow the peering.
STATUS_INTERVAL_S = 0.4


def wait_until_serving(cluster: LargeCluster) -> Report:
    """Returns the first status in which every node is up and every pg serves.

    An empty pg counts if it will peer as soon as a request needs it.
    """
    def is_serving(status: Report) -> bool:
        if status["nodes"]["up"] == len(cluster.nodes) and status["health"] != "unavailable":
            return True
        time.sleep(STATUS_INTERVAL_S)
        return False

    status: Report = cluster.wait_for_status(is_serving, "every pg to serve")
    return status


def restart_all_daemons(cluster: LargeCluster, options: Options) -> Report:
    cluster.kill_daemons(cluster.daemons)
    former_down_reasons = count_down_reasons(cluster)
    start_time = time.monotonic()
    cluster.start_daemons(cluster.daemons)
    cluster.wait_until_joined(cluster.daemons)
    join_s = time.monotonic() - start_time
    status = wait_until_serving(cluster)
    power_on_s = time.monotonic() - start_time
    cpu_seconds = [read_cpu_seconds(cluster.get_pid(daemon)) for daemon in cluster.daemons]
    return {
        "join_s": round(join_s, 1),
        "power_on_s": round(power_on_s, 1),
        "pg_count": status["pgs"]["total"],
        "deferred_pg_count": status["pgs"]["unavailable"],
        "monitor_cpu_s": cpu_seconds[:len(cluster.monitors)],
        "node_cpu_s": round(sum(cpu_seconds[len(cluster.monitors):])),
        "marked_down_count": (count_down_reasons(cluster) - former_down_reasons).total(),
        "error_count": run_short_load(cluster, options)["error_count"],
    }


def run_short_load(cluster: LargeCluster, options: Options) -> Report:
    load_options = replace(options, client_count=4, rate=1000, duration_s=1)
    return CheckedLoad(cluster, load_options, "--size=1KiB").wait_and_check()


def measure_power_on(options: Options, empty_pg_count: int) -> Report:
    """The time from the start of every process until every pg serves."""
    with start_cluster(options) as cluster:
        run_short_load(cluster, options)
        if empty_pg_count > 0:
            cluster.run_cli("pool", "create", "empty", "--pgs", empty_pg_count)
            cluster.wait_until_healthy()
        return restart_all_daemons(cluster, options)
