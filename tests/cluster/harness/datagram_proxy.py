"""A transparent UDP proxy on the router of a RoutedCluster. It records, replays and forges."""

import heapq
import json
import random
import select
import socket
import subprocess
import sys
import time
from collections import namedtuple
from enum import IntEnum
from pathlib import Path

from harness.network import ROUTER_IP
from harness.processes import start_process

# See CommonHeader in src/datagram/wire_format.h.
Kind = IntEnum("Kind", "REQUEST REPLY REFUSAL", start=0)
COMMON_HEADER_SIZE = 20
# The source port of forged requests, which identifies what a node answers to them.
FORGERY_PORT = 2000
ROUTING_TABLE = 100
# The last delay exceeds the validity of a request.
REPLAY_DELAYS_S = [0, 0.01, 0.3, 2, 8]


class Datagram(namedtuple("Datagram", "source destination payload")):
    @property
    def kind(self):
        return Kind(self.payload[1])

    @property
    def fragment_index(self):
        return self.payload[2]

    @property
    def request_id(self):
        return self.payload[4:COMMON_HEADER_SIZE]

    @property
    def message_id(self):
        """The random value that makes the key of this request or reply unique."""
        is_reply = self.kind == Kind.REPLY
        return self.payload[COMMON_HEADER_SIZE:][:16] if is_reply else self.request_id


class DatagramProxy:
    """Controls the proxy process."""

    def __init__(self, cluster):
        self.capture_path = cluster.directory / "datagrams.jsonl"
        self.process = cluster.enter_context(start_process(
            *cluster.get_command_prefix("router"), sys.executable, "-m", __name__,
            self.capture_path, *map(cluster.get_address, cluster.nodes),
            cwd=Path(__file__).parents[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        ))
        self.send_command("forward")
        cluster.network.run_ip_commands("router", [
            "link set dev lo up",
            f"route add local default dev lo table {ROUTING_TABLE}",
            *(f"rule add iif {host} ipproto udp lookup {ROUTING_TABLE}"
              for host in cluster.network.ips),
        ])

    def send_command(self, command):
        """`forward`, `drop` and `tamper` set the mode. `replay` resends every captured datagram."""
        print(command, file=self.process.stdin, flush=True)
        assert self.process.stdout.readline(), "the proxy exited"

    def read_capture(self):
        """Returns the datagrams that clients and nodes have sent."""
        assert self.process.poll() is None, "the proxy exited"
        rows = map(json.loads, self.capture_path.read_text().split("\n")[:-1])
        return [Datagram(tuple(source), tuple(destination), bytes.fromhex(payload))
                for source, destination, payload in rows]


def flip_bit(payload, offset):
    result = bytearray(payload)
    result[offset] ^= 1 << random.randrange(8)
    return bytes(result)


def forge_payloads(payload, other_payload):
    """Returns truncated, extended and corrupted copies, and one with another message's body."""
    forgeries = {
        payload[:random.randrange(len(payload))],
        payload + b"\0",
        flip_bit(payload, random.randrange(len(payload))),
        flip_bit(payload, random.randrange(min(len(payload), 64))),
        payload[:COMMON_HEADER_SIZE] + other_payload[COMMON_HEADER_SIZE:],
    }
    return forgeries - {payload, other_payload}


class ProxyServer:
    """Has a socket with the address of each client and node."""

    def __init__(self, capture_file):
        self.capture_file = capture_file
        self.mode = "forward"
        self.sockets = {}
        self.captured = []
        # A heap of (send time, datagram).
        self.delayed = []

    def get_socket(self, address):
        if address not in self.sockets:
            udp_socket = self.sockets[address] = socket.socket(type=socket.SOCK_DGRAM)
            udp_socket.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
            udp_socket.bind(address)
        return self.sockets[address]

    def send_datagram(self, source, destination, payload):
        self.get_socket(source).sendto(payload, destination)

    def send_forgeries(self, datagram):
        source, destination, payload = datagram
        if datagram.kind == Kind.REQUEST:
            self.send_datagram((ROUTER_IP, FORGERY_PORT), destination, payload)
            forward_path = (source[0], FORGERY_PORT), destination
            reverse_path = destination, source
        else:
            forward_path = source, destination
            reverse_path = (destination[0], FORGERY_PORT), source
        for forgery in forge_payloads(payload, random.choice(self.captured[-50:]).payload):
            self.send_datagram(*forward_path, forgery)
        for kind in (Kind.REQUEST, Kind.REPLY):
            self.send_datagram(*reverse_path, bytes([payload[0], kind]) + payload[2:])

    def tamper_with_datagram(self, datagram):
        """Losses and refusals are rare, because they move a client to a connection."""
        self.send_forgeries(datagram)
        heapq.heappush(self.delayed, (time.monotonic() + random.choice(REPLAY_DELAYS_S), datagram))
        if random.random() > 0.03:
            self.send_datagram(*datagram)
        elif datagram.kind == Kind.REQUEST and random.random() < 0.3:
            refusal = bytes([datagram.payload[0], Kind.REFUSAL, 0, 0]) + datagram.request_id
            self.send_datagram(datagram.destination, datagram.source, refusal)

    def receive_datagram(self, udp_socket):
        payload, source = udp_socket.recvfrom(1 << 16)
        datagram = Datagram(source, udp_socket.getsockname(), payload)
        print(json.dumps([*datagram[:2], payload.hex()]), file=self.capture_file, flush=True)
        if datagram.destination[1] == FORGERY_PORT:
            return
        self.captured.append(datagram)
        if self.mode == "tamper":
            self.tamper_with_datagram(datagram)
        elif self.mode == "forward":
            self.send_datagram(*datagram)

    def execute_command(self, command):
        if command == "replay":
            for datagram in self.captured:
                self.send_datagram(*datagram)
        else:
            self.mode = command
        print(flush=True)

    def run_loop(self):
        while True:
            for source in select.select([sys.stdin, *self.sockets.values()], [], [], 0.01)[0]:
                if source is sys.stdin:
                    self.execute_command(input())
                else:
                    self.receive_datagram(source)
            while self.delayed and self.delayed[0][0] <= time.monotonic():
                self.send_datagram(*heapq.heappop(self.delayed)[1])


def main():
    capture_path, *node_addresses = sys.argv[1:]
    with open(capture_path, "w") as capture_file:
        server = ProxyServer(capture_file)
        for address in node_addresses:
            ip, port = address.split(":")
            server.get_socket((ip, int(port)))
        server.run_loop()


if __name__ == "__main__":
    main()
