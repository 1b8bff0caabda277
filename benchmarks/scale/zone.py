"""A scenario in which one of three zones fails and returns."""

from .checked_load import CheckedLoad
from .flap import set_fault
from .large_cluster import start_cluster
from .options import Options, Report

ZONE_COUNT = 3


def measure_zone_failure(options: Options, fault: str) -> Report:
    """Latency while the leader's zone fails, then one more node, and then all return."""
    with start_cluster(options, ZONE_COUNT) as cluster:
        leader = cluster.find_leader()
        zone = [daemon for daemon in cluster.daemons
                if cluster.get_zone(daemon) == cluster.get_zone(leader)]
        other_node = next(node for node in cluster.nodes if node not in zone)
        load = CheckedLoad(cluster, options)
        # Each lasts for a third of the measured window.
        phases = {"zone_down": (zone, True), "node_down": ([other_node], True),
                  "return": ([*zone, other_node], False)}
        phase_s = options.duration_s // len(phases)
        for index, (daemons, is_active) in enumerate(phases.values()):
            load.wait_for_offset(index * phase_s)
            set_fault(cluster, fault, daemons, is_active)
        report = load.wait_and_check()
        stalls = dict(zip(phases, load.list_longest_stalls(phase_s)))
        return report | {"longest_stall_ms": stalls, "missed_seconds": load.list_missed_seconds()}
