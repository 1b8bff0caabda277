"""A cluster on loopback, controlled through `reckon cluster`."""

import socket
from collections.abc import Sequence
from contextlib import suppress

from harness.cluster import Cluster, Daemon
from harness.processes import RECKON, TIMEOUT_S, run_command, wait_until

PORTS_PER_CLUSTER = 32
# Below the kernel's ephemeral ports, and below those of the unit tests.
BASE_PORTS = range(20000, 31000 - PORTS_PER_CLUSTER, PORTS_PER_CLUSTER)
# About ten tests share the fixed ports of a fixture, and one may have to wait for all the others.
PORT_TIMEOUT_S = 10 * TIMEOUT_S


def try_reserve_range(base_port: int) -> socket.socket | None:
    *ports, lock_port = range(base_port, base_port + PORTS_PER_CLUSTER)
    with suppress(OSError), socket.create_server(("127.0.0.1", lock_port)) as lock:
        for port in ports:
            socket.create_server(("127.0.0.1", port)).close()
        return lock.dup()
    return None


def reserve_ports(base_ports: Sequence[int] = BASE_PORTS) -> socket.socket:
    """Returns a socket that listens on the last port of a free range, to keep other tests out."""
    return wait_until(lambda: next(filter(None, map(try_reserve_range, base_ports)), None),
                      f"{PORTS_PER_CLUSTER} consecutive free ports from one of {base_ports}",
                      timeout_s=PORT_TIMEOUT_S)


class LocalCluster(Cluster):
    def create(self, *start_arguments, base_ports=BASE_PORTS):
        lock_port = self.enter_context(reserve_ports(base_ports)).getsockname()[1]
        self.spare_address = f"127.0.0.1:{lock_port - 1}"
        self.callback(lambda: self.kill_daemons(self.daemons))
        self.run_launcher(
            "start", "--monitors", len(self.monitors), "--nodes", len(self.nodes), "--pgs", 64,
            "--base-port", lock_port + 1 - PORTS_PER_CLUSTER, *start_arguments,
        )

    def run_launcher(self, subcommand: str, *arguments: object) -> None:
        run_command(RECKON, "cluster", subcommand, "--dir", self.directory, *arguments)

    def control_daemons(self, subcommand: str, daemons: list[Daemon]) -> None:
        for role in ("monitor", "node"):
            if ids := [daemon.id for daemon in daemons if daemon.role == role]:
                self.run_launcher(subcommand, f"--{role}", *ids)

    def kill_daemons(self, daemons: list[Daemon]) -> None:
        self.control_daemons("kill", daemons)

    def start_daemons(self, daemons: list[Daemon]) -> None:
        self.control_daemons("restart", daemons)

    def get_pid(self, daemon: Daemon) -> int:
        return int((self.get_data_directory(daemon) / "pid").read_text())

    def add_node(self, rack):
        self.nodes.append(Daemon("node", len(self.nodes)))
        self.run_launcher("add-node", "--rack", rack)
        return self.nodes[-1]
