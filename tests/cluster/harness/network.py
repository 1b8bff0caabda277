"""Hosts in private network namespaces, joined by a router that can drop their packets."""

import subprocess
from collections.abc import Hashable, Iterable
from contextlib import ExitStack

from harness.processes import run_command, start_process

ROUTER_IP = "10.0.0.254"
# A user namespace makes root privileges unnecessary.
UNSHARE_ROUTER = ["unshare", "--user", "--map-root-user", "--net"]


def can_create_namespaces():
    return run_command(*UNSHARE_ROUTER, "true", expected_exit_code=None).returncode == 0


class Network(ExitStack):
    def __init__(self, has_user_namespace: bool = True) -> None:
        super().__init__()
        self.user_options = ["--preserve-credentials", "--user"] if has_user_namespace else []
        self.holder_pids = {}
        self.ips = {}
        self.blocked_links = set()
        self.port_selectors: set[str] = set()
        unshare_command = UNSHARE_ROUTER if has_user_namespace else ["unshare", "--net"]
        self.create_namespace("router", unshare_command)
        # A reverse path filter would turn a one-way partition into a two-way one.
        run_command(
            *self.get_command_prefix("router"), "sh", "-ec",
            "cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 | tee conf/*/rp_filter",
        )

    def create_namespace(self, host, unshare_command):
        holder = self.enter_context(start_process(
            *unshare_command, "sh", "-c", "echo; exec cat",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        ))
        assert holder.stdout.readline(), f"cannot create the namespace of {host}"
        self.holder_pids[host] = holder.pid

    def get_command_prefix(self, host: Hashable) -> list[object]:
        pid = self.holder_pids[host]
        return ["nsenter", *self.user_options, "--net", "--target", pid]

    def run_ip_commands(self, host, commands):
        script = "".join(f"{command}\n" for command in commands)
        run_command(*self.get_command_prefix(host), "ip", "-batch", "-", stdin=script.encode())

    def add_host(self, host: Hashable) -> None:
        self.ips[host] = f"10.0.0.{len(self.ips) + 1}"
        self.create_namespace(host, [*self.get_command_prefix("router"), "unshare", "--net"])
        self.run_ip_commands("router", [
            f"link add name {host} type veth peer name eth0 netns {self.holder_pids[host]}",
            f"address add {ROUTER_IP} peer {self.ips[host]} dev {host}",
            f"link set dev {host} up",
        ])
        self.run_ip_commands(host, [
            f"address add {self.ips[host]} peer {ROUTER_IP} dev eth0",
            "link set dev eth0 up",
            "link set dev lo up",
            f"route add default via {ROUTER_IP}",
        ])

    def edit_rules(self, operation, links):
        self.run_ip_commands("router", [
            f"rule {operation} from {self.ips[source]} to {self.ips[destination]} blackhole"
            for source, destination in links
        ])

    def block_links(self, links: Iterable[tuple[Hashable, Hashable]]) -> None:
        """Silently drops the packets of each (source host, destination host) in `links`."""
        new_links = set(links) - self.blocked_links
        self.edit_rules("add", new_links)
        self.blocked_links |= new_links

    def unblock_links(self, links: Iterable[tuple[Hashable, Hashable]]) -> None:
        removed_links = set(links)
        self.edit_rules("delete", removed_links)
        self.blocked_links -= removed_links

    def block_ports(self, links: Iterable[tuple[Hashable, Hashable]], port: int) -> None:
        """Silently drops the packets that each source sends to `port` of its destination.

        Connections that the destination opens to the source keep working.
        """
        selectors = {
            f"from {self.ips[source]} to {self.ips[destination]} ipproto {protocol} dport {port}"
            for source, destination in links for protocol in ("tcp", "udp")
        } - self.port_selectors
        self.run_ip_commands("router", [f"rule add {text} blackhole" for text in selectors])
        self.port_selectors |= selectors

    def unblock_all_links(self):
        """Also unblocks every port."""
        selectors, self.port_selectors = self.port_selectors, set()
        self.run_ip_commands("router", [f"rule delete {text} blackhole" for text in selectors])
        self.unblock_links(self.blocked_links)
