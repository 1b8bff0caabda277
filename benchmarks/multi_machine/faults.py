"""The faults that one machine injects during a run."""

import argparse
import random
import signal
import socket
import subprocess

from benchmarks.multi_machine.deployment import Deployment
from benchmarks.multi_machine.machine import Machine
from benchmarks.multi_machine.machine_sampler import sleep_until

FLAPPING_RACK_INDEX = 0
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


def run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


class CutOff:
    """Drops Reckon's packets between clients and servers on arrival, so no sender sees an error."""

    def __init__(self, deployment: Deployment, duration_s: float) -> None:
        is_client = deployment.host in deployment.client_hosts
        peers = (deployment.monitor_hosts + deployment.storage_hosts if is_client
                 else deployment.client_hosts)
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
                ip saddr @peers meta l4proto {{ tcp, udp }} \\
                  th {"sport" if is_client else "dport"} {{ {ports} }} drop
              }}
            }}
            """)

    def drop_packets(self, start_time: float) -> None:
        sleep_until(start_time)
        run_nft(f"add element {TABLE} peers {{ {self.addresses} }}\n")

    def remove_rules(self) -> None:
        run_nft(f"delete table {TABLE}\n")
