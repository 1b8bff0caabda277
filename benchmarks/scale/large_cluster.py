"""Up to 1,000 node processes on one machine, in private network namespaces."""

import os
import shutil
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from harness.cluster import Daemon
from harness.network import Network
from harness.processes import run_command
from harness.routed_cluster import RoutedCluster
from .options import REPLICA_COUNT, Options

MONITOR_COUNT = 3
BASE_PORTS = {"monitor": 2000, "node": 2010}
METRICS_PORT_OFFSET = 2000
SHARED_HOST = "shared"
ANY_HOST = "any"


def create_network() -> Network:
    # In a user namespace, root's io_uring queues would count toward `ulimit -l` like any user's.
    return Network(has_user_namespace=os.geteuid() != 0)


def pin_to_cores(cores: list[int]) -> list[str]:
    """Returns the arguments that run a command on `cores`."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


class LargeCluster(RoutedCluster):
    """Each node of `faulty_rack` has its own namespace, and all other processes share one.

    Monitors, clients and nodes run on disjoint cores, as they would on separate machines.
    """

    def __init__(self, options: Options, zone_count: int = 0) -> None:
        super().__init__(options.directory, MONITOR_COUNT, options.node_count)
        self.options = options
        self.zone_count = zone_count
        self.faulty_rack: list[Daemon] = self.nodes[::options.rack_count]
        cores = sorted(os.sched_getaffinity(0))
        node_core_count = options.node_core_count or len(cores) * 13 // 16
        self.node_cores = cores[:node_core_count]
        self.client_cores = cores[node_core_count:-MONITOR_COUNT] or cores
        self.monitor_cores = cores[-MONITOR_COUNT:]

    def create_pool(self) -> None:
        self.run_cli("pool", "create", "default", "--pgs", self.options.pg_count,
                     "--replicas", min(REPLICA_COUNT, len(self.nodes)))

    def add_nodes(self, count: int) -> None:
        """Starts the next `count` of `options.node_count` nodes, and waits until they join."""
        end_id = min(len(self.nodes) + count, self.options.node_count)
        nodes = [Daemon("node", node_id) for node_id in range(len(self.nodes), end_id)]
        self.start_daemons(nodes)
        self.wait_until_joined(nodes)
        self.nodes += nodes

    def list_separate_daemons(self) -> list[Daemon]:
        return self.faulty_rack

    def add_hosts(self) -> None:
        self.network = self.enter_context(create_network())
        for host in [SHARED_HOST, *self.list_separate_daemons()]:
            self.network.add_host(host)
        self.network.ips[ANY_HOST] = "0.0.0.0/0"
        run_command(*self.get_command_prefix(SHARED_HOST), "tee",
                    "/proc/sys/net/ipv4/ip_local_port_range", stdin=b"8000 65000")

    def get_host(self, process: Daemon | str) -> Daemon | str:
        return process if process in self.network.ips else SHARED_HOST

    def get_command_prefix(self, process: Daemon | str) -> list[object]:
        cores = self.client_cores
        if isinstance(process, Daemon):
            cores = self.node_cores if process.role == "node" else self.monitor_cores
        return [*self.network.get_command_prefix(self.get_host(process)), *pin_to_cores(cores)]

    def get_address(self, daemon: Daemon, port_offset: int = 0) -> str:
        port = BASE_PORTS[daemon.role] + daemon.id + port_offset
        return f"{self.network.ips[self.get_host(daemon)]}:{port}"

    def get_rack(self, node: Daemon) -> str:
        return f"rack{node.id % self.options.rack_count}"

    def get_zone(self, daemon: Daemon) -> str:
        index = daemon.id % self.options.rack_count if daemon.role == "node" else daemon.id
        return f"zone{index % self.zone_count}"

    def get_extra_arguments(self, daemon: Daemon) -> list[str]:
        return [
            f"--metrics-listen={self.get_address(daemon, METRICS_PORT_OFFSET)}",
            *([f"--zone={self.get_zone(daemon)}"] if self.zone_count else []),
            *(f"--set={override}" for override in self.options.overrides
              if override.startswith("monitor.") == (daemon.role == "monitor")),
        ]

    def sum_metrics(self, daemons: list[Daemon]) -> Counter[str]:
        """Returns each sample's total over `daemons`. An event counter's key is the event name."""
        urls = (f"http://{self.get_address(daemon, METRICS_PORT_OFFSET)}/metrics"
                for daemon in daemons)
        output = run_command(*self.get_command_prefix(SHARED_HOST), "curl", "--noproxy", "*",
                             "--silent", "--show-error", "--fail", "--fail-early", *urls).stdout
        totals: Counter[str] = Counter()
        for line in output.decode().splitlines():
            if not line.startswith("#"):
                name, value = line.rsplit(" ", 1)
                if name.startswith("reckon_events_total"):
                    name = name.split('"')[1]
                totals[name] += round(float(value))
        return totals

    def find_leader(self) -> Daemon:
        return Daemon("monitor", self.query_json("status")["monitors"]["leader"])


@contextmanager
def run_cluster(cluster: LargeCluster) -> Iterator[None]:
    """Yields once `cluster` is healthy. Its directory remains only after an exception."""
    with cluster:
        cluster.create()
        yield
        cluster.kill_daemons(cluster.daemons)
        cluster.check_no_crash()
    shutil.rmtree(cluster.directory)


@contextmanager
def start_cluster(options: Options, zone_count: int = 0,
                  started_node_count: int | None = None) -> Iterator[LargeCluster]:
    cluster = LargeCluster(options, zone_count)
    cluster.nodes = cluster.nodes[:started_node_count]
    with run_cluster(cluster):
        yield cluster
