"""Measures independent clients that share an overloaded link with a deep queue. Prints CSV.

Each program runs at the same time as the others, on its own link to one cluster. Run this in a new
network namespace:
unshare --user --map-root-user --net python3 -m benchmarks.data_path.slow_client_link
"""

import argparse
import ctypes
import json
import multiprocessing
import os
import select
import subprocess
import time
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmarks.data_path.measurement import CsvPrinter, Row, preload_objects, summarize_interval
from benchmarks.data_path.round_trips import LOCAL_IP, DelayedCluster, open_tun_device
from harness.processes import RECKON, run_command

CLONE_NEWNET = 0x40000000
MTU = 60_000
ONE_WAY_DELAY_S = 0.001


@dataclass(frozen=True)
class Link:
    """The limits of the direction towards the clients."""

    bytes_per_s: float
    queue_s: float


def forward_packets(source: int, destination: int, link: Link) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    idle_time = 0.0
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([source], [], [], timeout_s)[0]:
            packet, now = os.read(source, 2**16), time.monotonic()
            if idle_time - now < link.queue_s:
                idle_time = max(idle_time, now) + len(packet) / link.bytes_per_s
                queue.append((idle_time + ONE_WAY_DELAY_S, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(destination, queue.popleft()[1])


def measure_clients(index: int, command: list[object], link: Link) -> Row:
    """Moves the calling process to a new network namespace behind `link`."""
    server_device = open_tun_device(f"link{index}", f"10.10.{index}.1", MTU)
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    client_device = open_tun_device("uplink", f"10.10.{index}.2", MTU)
    run_command("ip", "route", "add", "default", "dev", "uplink")
    for arguments in ((server_device, client_device, link),
                      (client_device, server_device, Link(float("inf"), link.queue_s))):
        multiprocessing.Process(target=forward_packets, args=arguments, daemon=True).start()
    report = json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE).stdout)
    for forwarder in multiprocessing.active_children():
        forwarder.terminate()
    interfaces = Path("/proc/self/net/dev").read_text().split()
    totals = {
        "received_kb": int(interfaces[interfaces.index("uplink:") + 1]) / 1000,
        **{f"{name}s": report[f"{name}_count"] for name in ("send", "handshake")},
    }
    return summarize_interval(report["window"]) | {
        name: total / report["operation_count"] for name, total in totals.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, nargs="+", default=[RECKON],
                        help="the clients; the first also runs the cluster")
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--clients", type=int, default=200, help="each starts 1 op/s")
    parser.add_argument("--link-mb-per-s", type=float, nargs="+", default=[85])
    parser.add_argument("--queue-s", type=float, default=1)
    parser.add_argument("--duration-s", type=int, default=30)
    options = parser.parse_args()
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "address", "add", LOCAL_IP, "dev", "lo")
    printer = CsvPrinter()
    with DelayedCluster(options.programs[0], options.nodes, advertised_ip=LOCAL_IP) as cluster:
        cluster.start_cluster()
        arguments = ["bench", "--config", cluster.config_path, "--json", "--threads=2",
                     "--workload=video-real", "--prefix=video", "--objects=1000"]
        preload_objects([options.programs[0], *arguments, "--concurrency=16"])
        arguments += [
            "--skip-preload", "--cold-start", "--client-lifetime=60s", "--window-start=5s",
            f"--clients={options.clients}", f"--rate={options.clients}",
            f"--duration={options.duration_s}s"]
        cases = [(program, rate) for rate in options.link_mb_per_s for program in options.programs]
        with ProcessPoolExecutor(len(cases)) as executor:
            results = [
                executor.submit(measure_clients, index, [program, *arguments],
                                Link(rate * 1e6, options.queue_s))
                for index, (program, rate) in enumerate(cases)]
        for (program, rate), result in zip(cases, results):
            printer.print_row(result.result(), program=program, link_mb_per_s=rate)


if __name__ == "__main__":
    main()
