"""A scenario that compares rack failures before and after the creation of many empty pools."""

import time
from concurrent.futures import ThreadPoolExecutor

from .checked_load import CheckedLoad
from .large_cluster import LargeCluster, start_cluster
from .options import Options, Report
from .power_on import restart_all_daemons

CONCURRENT_CREATION_COUNT = 64
FAILURE_COUNT = 3
# From the start of the measured window.
FAILURE_OFFSET_S = 1


def measure_rack_failure(cluster: LargeCluster, options: Options, rack_index: int) -> Report:
    rack = cluster.nodes[rack_index::options.rack_count]
    load = CheckedLoad(cluster, options)
    load.wait_for_offset(FAILURE_OFFSET_S)
    cluster.kill_daemons(rack)
    report = load.wait_and_check()
    cluster.start_daemons(rack)
    cluster.wait_until_healthy()
    return {"read_p99_ms": report["read"]["p99_ms"], "write_p99_ms": report["write"]["p99_ms"],
            "error_count": report["error_count"]}


def count_elections(cluster: LargeCluster) -> int:
    return cluster.sum_metrics(cluster.monitors)["paxos_leader_elected"]


def measure_empty_pools(options: Options, pool_count: int) -> Report:
    """Rack failures without and with many empty default pools, and then a power-on."""
    with start_cluster(options) as cluster:
        # A rack that fails for the first time leaves the nodes the most pgs to place.
        rack_indexes = [index % options.rack_count for index in range(2 * FAILURE_COUNT)]
        before = [measure_rack_failure(cluster, options, index)
                  for index in rack_indexes[:FAILURE_COUNT]]
        start_time = time.monotonic()
        election_count = count_elections(cluster)
        with ThreadPoolExecutor(CONCURRENT_CREATION_COUNT) as executor:
            list(executor.map(lambda index: cluster.run_cli("pool", "create", f"empty{index}"),
                              range(pool_count)))
        cluster.wait_until_healthy()
        creation = {"duration_s": round(time.monotonic() - start_time),
                    "election_count": count_elections(cluster) - election_count}
        after = [measure_rack_failure(cluster, options, index)
                 for index in rack_indexes[FAILURE_COUNT:]]
        return {"before": before, "creation": creation, "after": after,
                "power_on": restart_all_daemons(cluster, options)}
