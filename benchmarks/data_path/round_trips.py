"""Counts the serial round trips, sends and handshakes of independent clients. Prints CSV.

Every packet passes a TUN device that delays it, so run this in a new network namespace:
unshare --user --map-root-user --net python3 -m benchmarks.data_path.round_trips
"""

import argparse
import fcntl
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections import deque
from pathlib import Path

from benchmarks.data_path.measurement import (
    MIB, CsvPrinter, Load, Row, preload_objects, run_timed_phase,
)
from benchmarks.data_path.systems import PG_COUNT, Reckon
from harness.processes import RECKON, run_command, start_process, wait_until

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
DEVICE = "delay0"
# A packet to the second address returns, after the delay, from there to the first.
LOCAL_IP, REFLECTED_IP = "10.9.0.1", "10.9.0.2"
MONITOR_PORT = 7100


def make_load(workload: str, size_bytes: int | None, client_count: int, duration_s: int) -> Load:
    """Each client starts two operations a second."""
    return Load(
        workload, size_bytes=size_bytes, object_count=0 if workload == "put" else 10 * client_count,
        ops_per_s=2 * client_count, warm_up_s=2, duration_s=duration_s, thread_count=2,
        extra_arguments=("--clients", client_count, "--connection-pools", client_count),
    )


LOADS = {
    **{f"{workload}-{name}": make_load(workload, size_bytes, client_count=4, duration_s=4)
       for workload in ("get", "put")
       for name, size_bytes in {"667kB": 667_000, "3MiB": 3 * MIB}.items()},
    "video-real": make_load("video-real", None, client_count=25, duration_s=10),
}


def reflect_packets(device: int, delay_s: float) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([device], [], [], timeout_s)[0]:
            packet = os.read(device, 2**16)
            # Exchanging the IPv4 addresses changes no checksum.
            reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            if packet[0] >> 4 == 4:
                queue.append((time.monotonic() + delay_s, reflected))
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])


def open_tun_device(name: str, ip: str, mtu: int) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    run_command("ip", "address", "add", f"{ip}/24", "dev", name)
    run_command("ip", "link", "set", name, "up", "mtu", mtu, "txqueuelen", 10_000)
    return device


def start_delayed_network(mtu: int, round_trip_s: float) -> None:
    run_command("ip", "link", "set", "lo", "up")
    device = open_tun_device(DEVICE, LOCAL_IP, mtu)
    multiprocessing.get_context("fork").Process(
        target=reflect_packets, args=(device, round_trip_s / 2), daemon=True).start()


class DelayedCluster(Reckon):
    def __init__(self, program: Path, node_count: int, advertised_ip: str = REFLECTED_IP) -> None:
        super().__init__(program=program)
        self.node_count = node_count
        self.advertised_ip = advertised_ip
        self.node_pids: list[int] = []

    def start_daemon(self, role: str, daemon_id: int, port: int, *arguments: object) -> int:
        return self.enter_context(start_process(
            self.program, role, "run", "--config", self.directory / f"{role}.toml",
            "--id", daemon_id, "--dir", self.directory / f"{role}-{daemon_id}",
            "--listen", f"{LOCAL_IP}:{port}", *arguments, stderr=subprocess.DEVNULL)).pid

    def start_cluster(self) -> None:
        self.run_launcher("init", "--monitor", f"{self.advertised_ip}:{MONITOR_PORT}")
        self.start_daemon("monitor", 0, MONITOR_PORT)
        for node_id in range(self.node_count):
            port = MONITOR_PORT + 1 + node_id
            self.node_pids.append(self.start_daemon(
                "node", node_id, port, "--advertise", f"{self.advertised_ip}:{port}",
                "--rack", f"rack{node_id % 3}", "--host", f"host{node_id}"))
        wait_until(lambda: self.query_json("status").get("nodes", {}).get("up") == self.node_count,
                   "every node is up")
        self.query_json("pool", "create", "default", "--pgs", PG_COUNT)
        wait_until(lambda: self.query_json("status")["health"] == "ok", "every pg serves")

    def get_node_pids(self) -> list[int]:
        return self.node_pids


def measure_round_trips(cluster: Reckon, load: Load, round_trip_ms: float) -> Row:
    """The latencies are in round trips, and the other figures are per operation."""
    command = load.get_command(cluster)
    # A faster preload would overflow the queue of the device.
    preload_objects(
        ["--concurrency=4" if str(word).startswith("--rate") else word for word in command])
    report, counters = run_timed_phase(cluster, load, command)
    window = report["window"]
    return {
        **{f"{kind}_{percentile}": window.get(kind, {}).get(f"{percentile}_ms", 0) / round_trip_ms
           for kind in ("read", "write") for percentile in ("p50", "p99")},
        **{f"{name}s": report[f"{name}_count"] / report["operation_count"]
           for name in ("send", "handshake", "error")},
        "client_cpu_us": counters["client_cpu_us"] / window["ops_per_s"] / load.duration_s,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=RECKON)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--round-trip-ms", type=float, default=20)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex() if name.startswith(("en", "eth"))]:
        parser.error("this network namespace has an Ethernet device; run under `unshare --net`")
    start_delayed_network(options.mtu, options.round_trip_ms / 1000)
    printer = CsvPrinter()
    with DelayedCluster(options.program, options.nodes) as cluster:
        cluster.start_cluster()
        for name in options.loads:
            printer.print_row(
                measure_round_trips(cluster, LOADS[name], options.round_trip_ms), load=name)


if __name__ == "__main__":
    main()
