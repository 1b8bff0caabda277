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
    """Returns the first status in which every node is up and every pg serves."""
    def is_serving(status: Report) -> bool:
        if status["nodes"]["up"] == len(cluster.nodes) and not status["pgs"]["unavailable"]:
            return True
        time.sleep(STATUS_INTERVAL_S)
        return False

    status: Report = cluster.wait_for_status(is_serving, "every pg to serve")
    return status


def measure_power_on(options: Options) -> Report:
    """The time from the start of every process until every pg serves."""
    with start_cluster(options) as cluster:
        load_options = replace(options, client_count=4)
        CheckedLoad(cluster, load_options).wait_and_check()
        cluster.kill_daemons(cluster.daemons)
        former_down_reasons = count_down_reasons(cluster)
        start_time = time.monotonic()
        cluster.start_daemons(cluster.daemons)
        launch_s = time.monotonic() - start_time
        cluster.wait_until_joined(cluster.daemons)
        join_s = time.monotonic() - start_time
        status = wait_until_serving(cluster)
        power_on_s = time.monotonic() - start_time
        cpu_seconds = [read_cpu_seconds(cluster.get_pid(daemon)) for daemon in cluster.daemons]
        return {
            "launch_s": round(launch_s, 1),
            "join_s": round(join_s, 1),
            "power_on_s": round(power_on_s, 1),
            "pg_count": status["pgs"]["total"],
            "monitor_cpu_s": cpu_seconds[:len(cluster.monitors)],
            "node_cpu_s": round(sum(cpu_seconds[len(cluster.monitors):])),
            "marked_down": count_down_reasons(cluster) - former_down_reasons,
            "error_count": CheckedLoad(cluster, load_options).wait_and_check()["error_count"],
        }
