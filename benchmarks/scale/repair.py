"""Scenarios that count the bytes of a repair under load, in a replicated or a coded pool."""

import time
from collections import Counter
from itertools import product

from harness.cluster import Daemon
from harness.processes import run_command, wait_until
from .large_cluster import SHARED_HOST, LargeCluster, run_cluster
from .options import Options, Report
from .phased_load import PhasedLoad
from .zone import ZONE_COUNT

MIB = 2**20
UNLIMITED_MBIT = 100_000
POLL_INTERVAL_S = 0.25
# The load keeps some data replicated.
FINAL_CODED_SHARE = 0.97
DATA_BYTES = "reckon_store_data_bytes"
COPIED_BYTES = "reckon_store_copied_bytes_total"
WRITTEN_SHARD_BYTES = 'reckon_node_shard_bytes_total{operation="write"}'
PUT_BYTES = 'reckon_node_object_bytes_total{operation="mutate"}'
READ_COUNT = 'reckon_node_request_duration_seconds_count{operation="read"}'


class RepairCluster(LargeCluster):
    """Each daemon has its own namespace, and so its own link."""

    def __init__(self, options: Options, rack_count: int, zone_count: int = 0) -> None:
        super().__init__(options, zone_count)
        self.rack_count = rack_count
        self.faulty_rack = self.nodes[::rack_count]

    def list_separate_daemons(self) -> list[Daemon]:
        return list(self.daemons)

    def get_rack(self, node: Daemon) -> str:
        return f"rack{node.id % self.rack_count}"

    def get_zone(self, daemon: Daemon) -> str:
        return f"zone{daemon.id % self.rack_count % self.zone_count}"

    def limit_links(self, link_mbit: int) -> None:
        """Limits each direction of each node's link, behind a queue of 50 ms."""
        for node in self.nodes:
            for host, device in ((node, "eth0"), ("router", node)):
                run_command(*self.network.get_command_prefix(host), "tc", "qdisc", "replace", "dev",
                            device, "root", "tbf", "rate", f"{link_mbit}mbit", "burst",
                            max(16384, link_mbit * 125), "latency", "50ms")

    def set_zone_fault(self, fault: str, zone: list[Daemon], is_active: bool) -> None:
        """A zone that is cut off keeps its inner links."""
        if fault == "kill":
            (self.kill_daemons if is_active else self.start_daemons)(zone)
            return
        other_hosts = [SHARED_HOST, *(daemon for daemon in self.daemons if daemon not in zone)]
        links = [*product(zone, other_hosts), *product(other_hosts, zone)]
        (self.network.block_links if is_active else self.network.unblock_links)(links)

    def start_encoding(self, code: str) -> None:
        self.run_cli("pool", "set", "default", "--erasure-code", code, "--encode-after=0")

    def wait_until_coded(self) -> None:
        wait_until(lambda: (pool := self.query_json("pool", "list")[0])["coded_bytes"]
                   >= FINAL_CODED_SHARE * pool["size_bytes"], "the encoding")

    def read_stored_bytes(self, nodes: list[Daemon]) -> list[int]:
        """Returns what each of `nodes` has received as copies and as shards."""
        return [(metrics := self.sum_metrics([node]))[COPIED_BYTES] + metrics[WRITTEN_SHARD_BYTES]
                for node in nodes]

    def measure_recovery_times(self) -> Report:
        """Returns when half, 90% and all of the pgs that need a recovery are healthy again."""
        start_time = time.monotonic()
        samples: list[tuple[float, int]] = []
        while not samples or samples[-1][1] > 0:
            time.sleep(POLL_INTERVAL_S)
            pgs = self.query_json("status", expected_exit_code=None)["pgs"]
            samples.append((time.monotonic() - start_time, pgs["total"] - pgs["healthy"]))
        pg_count = max(count for _, count in samples)
        return {name: round(next(offset_s for offset_s, count in samples
                                 if count <= share * pg_count), 1)
                for name, share in (("half_s", 0.5), ("ninety_percent_s", 0.1), ("last_s", 0))}


def convert_pool(cluster: RepairCluster, load: PhasedLoad, code: str, link_mbit: int) -> None:
    """Measures the start of the encoding on the limited links, and finishes it without them."""
    with load.measure_phase("encoding") as report:
        cluster.start_encoding(code)
        time.sleep(cluster.options.duration_s)
        report["encoded_mib"] = cluster.query_json("pool", "list")[0]["coded_bytes"] // MIB
    cluster.limit_links(UNLIMITED_MBIT)
    cluster.wait_until_coded()
    cluster.run_cli("pool", "set", "default", "--encode-after=36500d")
    cluster.limit_links(link_mbit)
    with load.measure_phase("coded"):
        time.sleep(cluster.options.duration_s)


def measure_rack_repair(options: Options, code: str | None, rack_count: int,
                        link_mbit: int) -> Report:
    """Latency on slow links while a pool is encoded, and while a rack is repaired."""
    cluster = RepairCluster(options, rack_count)
    with run_cluster(cluster):
        load = PhasedLoad(cluster, options)
        cluster.limit_links(link_mbit)
        with load.measure_phase("replicated"):
            time.sleep(options.duration_s)
        if code:
            convert_pool(cluster, load, code, link_mbit)
        lost_metrics = cluster.sum_metrics(cluster.faulty_rack)
        nodes = [node for node in cluster.nodes if node not in cluster.faulty_rack]
        initial_bytes = cluster.read_stored_bytes(nodes)
        cluster.kill_daemons(cluster.faulty_rack)
        cluster.wait_for_up_count(len(nodes))
        with load.measure_phase("repair") as report:
            cluster.run_cli("node", "lost", *(node.id for node in cluster.faulty_rack))
            report |= cluster.measure_recovery_times()

        stored_bytes = [final - initial for initial, final
                        in zip(initial_bytes, cluster.read_stored_bytes(nodes))]
        # The reconstruction of a shard reads k others.
        data_count = int(code.partition("+")[0]) if code else 0
        needed_bytes = (lost_metrics[DATA_BYTES]
                        + data_count * lost_metrics["reckon_store_shard_bytes"])
        link_bytes_per_s = link_mbit * 1e6 / 8
        report |= {"lost_mib": lost_metrics[DATA_BYTES] // MIB,
                   "stored_mib": sum(stored_bytes) // MIB,
                   "least_s": round(needed_bytes / len(nodes) / link_bytes_per_s, 1),
                   "largest_store_s": round(max(stored_bytes) / link_bytes_per_s, 1)}
        return load.stop_and_check()


def measure_zone_return(options: Options, fault: str, code: str | None, rack_count: int) -> Report:
    """The leader's zone fails, then one more node; the bytes that the zone gets on its return."""
    cluster = RepairCluster(options, rack_count, ZONE_COUNT)
    with run_cluster(cluster):
        cluster.config_path.write_text('zone = "zone0"\n' + cluster.config_path.read_text())
        load = PhasedLoad(cluster, options)
        if code:
            cluster.start_encoding(code)
            cluster.wait_until_coded()
        with load.measure_phase("healthy") as report:
            time.sleep(min(10, options.duration_s))
            remote_nodes = [node for node in cluster.nodes if cluster.get_zone(node) != "zone0"]
            remote_count, total_count = (cluster.sum_metrics(nodes)[READ_COUNT]
                                         for nodes in (remote_nodes, cluster.nodes))
            report["cross_zone_percent"] = round(100 * remote_count / total_count, 2)

        failed_zone = cluster.get_zone(cluster.find_leader())
        zone = [daemon for daemon in cluster.daemons if cluster.get_zone(daemon) == failed_zone]
        zone_nodes = [node for node in cluster.nodes if node in zone]
        other_node, *stable_nodes = (node for node in cluster.nodes if node not in zone)
        zone_metrics = cluster.sum_metrics(zone_nodes)
        put_bytes = -cluster.sum_metrics([other_node, *stable_nodes])[PUT_BYTES]
        with load.measure_phase("zone_down"):
            cluster.set_zone_fault(fault, zone, True)
            time.sleep(options.duration_s / 2)
        put_bytes += cluster.sum_metrics([other_node])[PUT_BYTES]
        with load.measure_phase("node_down"):
            cluster.kill_daemons([other_node])
            time.sleep(options.duration_s / 2)
        put_bytes += cluster.sum_metrics(stable_nodes)[PUT_BYTES]
        with load.measure_phase("return") as report:
            cluster.set_zone_fault(fault, zone, False)
            cluster.start_daemons([other_node])
            report |= cluster.measure_recovery_times()

        # The counters of a process that has restarted began at 0.
        metrics = cluster.sum_metrics(zone_nodes) - (Counter() if fault == "kill" else zone_metrics)
        report |= {"zone_mib": zone_metrics[DATA_BYTES] // MIB, "missed_put_mib": put_bytes // MIB,
                   "copied_mib": metrics[COPIED_BYTES] // MIB,
                   "written_shard_mib": metrics[WRITTEN_SHARD_BYTES] // MIB}
        return load.stop_and_check()
