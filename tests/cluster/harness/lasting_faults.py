"""A random configuration of faults under which P9 covers every pg of a RoutedCluster."""

import random
import signal

from harness.cluster import Daemon
from harness.faults import REPLICA_COUNT
from harness.routed_cluster import RoutedCluster


class LastingFaults:
    """Affects only a minority of the monitors and REPLICA_COUNT - 1 nodes, and their links."""

    def __init__(self, cluster: RoutedCluster, seed: int, leader: Daemon) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        followers = [monitor for monitor in cluster.monitors if monitor != leader]
        self.faulty_daemons = [
            leader, *self.random.sample(followers, len(cluster.monitors) // 2 - 1),
            *self.random.sample(cluster.nodes, REPLICA_COUNT - 1),
        ]

    def inject_faults(self) -> None:
        links = [link for daemon in self.faulty_daemons for link in self.choose_links(daemon)]
        ports = [link for daemon in self.faulty_daemons for link in self.choose_links(daemon)]
        paused, killed = self.choose_daemons(), self.choose_daemons()
        print(f"{links=}\n{ports=}\n{paused=} {killed=}")
        self.cluster.network.block_links(links)
        self.cluster.network.block_ports(ports, self.cluster.PORT)
        self.cluster.signal_daemons(paused, signal.SIGSTOP)
        self.cluster.kill_daemons(killed)

    def resume_daemons(self) -> None:
        self.cluster.signal_daemons(self.faulty_daemons, signal.SIGCONT)

    def choose_daemons(self) -> list[Daemon]:
        return [daemon for daemon in self.faulty_daemons if self.random.random() < 0.1]

    def choose_links(self, daemon: Daemon) -> list[tuple[Daemon | str, Daemon | str]]:
        fraction = self.random.choice([0, 0.1, 0.3, 0.6, 0.9, 1])
        outbound_fraction = self.random.choice([0, 0.5, 1])
        peers: list[Daemon | str] = [*self.cluster.daemons, "load"]
        return [
            (daemon, peer) if self.random.random() < outbound_fraction else (peer, daemon)
            for peer in peers if peer != daemon and self.random.random() < fraction
        ]
