"""The faults that one machine injects during a run."""

import argparse
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from benchmarks.multi_machine.deployment import Deployment
from benchmarks.multi_machine.machine import Machine
from benchmarks.multi_machine.machine_sampler import sleep_until

FLAPPING_RACK_INDEX = 0
LOST_RACK_INDEX = 1
NODE_LOST_RETRY_INTERVAL_S = 0.2
TABLE = "ip reckon_cut_off"


def flap_node(machine: Machine, name: str, options: argparse.Namespace, start_time: float) -> None:
    period, end_time = options.flap_period, start_time + options.duration
    fault_time = start_time + period * (random.random() if options.flap_independently else 0.5)
    while fault_time < end_time:
        sleep_until(fault_time)
        machine.signal_daemon(name, signal.SIGKILL if options.flap == "kill" else signal.SIGSTOP)
        sleep_until(min(fault_time + period / 2, end_time))
        machine.start_daemon(name)
        fault_time += period


def declare_rack_lost(machine: Machine, options: argparse.Namespace, start_time: float) -> None:
    """The command fails, and prints no result, until every node of the rack is down."""
    sleep_until(start_time + options.rack_loss_at)
    while not machine.run_cli("node", "lost", f"--rack=rack{LOST_RACK_INDEX}", check=False):
        if time.time() > start_time + options.duration:
            raise SystemExit(f"reckon node lost refused rack{LOST_RACK_INDEX} for the whole run")
        time.sleep(NODE_LOST_RETRY_INTERVAL_S)


def run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


class CutOff:
    """Drops Reckon's packets from `peers` on arrival, so no sender sees an error."""

    def __init__(self, deployment: Deployment, peers: list[str], duration_s: float) -> None:
        self.addresses = ", ".join(map(socket.gethostbyname, peers))
        ports = ", ".join(map(str, deployment.list_server_ports()))
        # The kernel expires the elements of the set, even if this process is killed.
        run_nft(f"""
            add table {TABLE}
            delete table {TABLE}
            table {TABLE} {{
              set peers {{ type ipv4_addr; timeout {round(duration_s * 1000)}ms; }}
              chain input {{
                type filter hook input priority filter
                ip saddr @peers meta l4proto {{ tcp, udp }} th sport {{ {ports} }} drop
                ip saddr @peers meta l4proto {{ tcp, udp }} th dport {{ {ports} }} drop
              }}
            }}
            """)

    def drop_packets(self, start_time: float) -> None:
        sleep_until(start_time)
        run_nft(f"add element {TABLE} peers {{ {self.addresses} }}\n")

    def remove_rules(self) -> None:
        run_nft(f"delete table {TABLE}\n")


class FaultPlan(ExitStack):
    """Prepares this machine's faults. Exiting the context removes its packet filter."""

    def __init__(self, machine: Machine, options: argparse.Namespace,
                 zone_index: int | None) -> None:
        super().__init__()
        self.machine = machine
        self.deployment = deployment = machine.deployment
        self.options = options
        # Each is called in its own thread, with the start time of the run.
        self.actions: list[Callable[[float], None]] = []
        # The nodes of the whole cluster that the faults affect.
        self.node_ids: set[int] = set()
        if options.flap:
            self.add_flap()
        if options.cut_off_at is not None:
            self.add_cut_off(deployment.client_hosts, options.cut_off_at, options.cut_off_duration)
        if options.zone_fault:
            self.add_zone_fault(zone_index)
        if options.rack_loss_at is not None:
            self.add_rack_loss()

    def select_rack(self, rack_index: int) -> list[str]:
        """Makes the rack's nodes the faulty ones, and returns the names of the local ones."""
        self.node_ids = {node_id for node_id in range(self.deployment.node_count)
                         if self.deployment.get_rack_index(node_id) == rack_index}
        return [f"node-{node_id}" for node_id in self.deployment.list_local_node_ids()
                if node_id in self.node_ids]

    def add_flap(self) -> None:
        self.actions += [partial(flap_node, self.machine, name, self.options)
                         for name in self.select_rack(FLAPPING_RACK_INDEX)]

    def add_rack_loss(self) -> None:
        def destroy_node(name: str, start_time: float) -> None:
            sleep_until(start_time + self.options.rack_loss_at)
            self.machine.signal_daemon(name, signal.SIGKILL)

        for name in self.select_rack(LOST_RACK_INDEX):
            self.actions.append(partial(destroy_node, name))
            # The end of the run does not expect it to be running.
            self.callback(self.machine.daemon_arguments.pop, name)
        if self.deployment.host == self.deployment.client_hosts[0]:
            self.actions.append(partial(declare_rack_lost, self.machine, self.options))

    def add_cut_off(self, hosts: list[str], start_s: int, duration_s: int) -> None:
        peers = [host for host in self.deployment.hosts
                 if (host in hosts) != (self.deployment.host in hosts)]
        cut_off = CutOff(self.deployment, peers, duration_s)
        self.callback(cut_off.remove_rules)
        self.actions.append(lambda start_time: cut_off.drop_packets(start_time + start_s))

    def add_kill(self, name: str, start_s: int) -> None:
        def kill_daemon(start_time: float) -> None:
            sleep_until(start_time + start_s)
            self.machine.signal_daemon(name, signal.SIGKILL)
            sleep_until(start_time + self.options.duration)
            self.machine.start_daemon(name)

        self.actions.append(kill_daemon)

    def add_zone_fault(self, zone_index: int | None) -> None:
        deployment, options = self.deployment, self.options
        hosts = [host for host in deployment.hosts if deployment.get_zone_index(host) == zone_index]
        self.node_ids = {node_id for node_id in range(deployment.node_count)
                         if deployment.get_node_host(node_id) in hosts}
        if options.zone_fault == "cut-off":
            self.add_cut_off(hosts, options.zone_fault_at, options.duration - options.zone_fault_at)
        elif deployment.host in hosts:
            for name in self.machine.daemon_arguments:
                self.add_kill(name, options.zone_fault_at)
        if options.node_kill_at is not None:
            node_id = min(set(range(deployment.node_count)) - self.node_ids)
            self.node_ids.add(node_id)
            if node_id in deployment.list_local_node_ids():
                self.add_kill(f"node-{node_id}", options.node_kill_at)
