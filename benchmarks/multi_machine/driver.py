"""Runs one benchmark on a new cluster of many machines.

Start it once on every machine, with the same arguments except --host. The first client host writes
report.json to its --directory. See docs/many-machines.md.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.multi_machine.machine import POOL, Machine
from benchmarks.multi_machine.machine_sampler import sample_machine, sleep_until

# Every machine must learn the start time, and start its load generators, within this delay.
START_DELAY_S = 6
# Each waiting driver sends the cluster about two requests a second.
MAX_IDLE_REQUESTS_PER_HOST = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--host", required=True, help="this machine's entry in one of the three lists")
    for role in ("monitor", "storage", "client"):
        add(f"--{role}-hosts", nargs="+", required=True, metavar="HOST")
    add("--config-directory", type=Path, required=True, help="written by `reckon cluster init`")
    add("--directory", type=Path, required=True, help="for data and logs; must not exist")
    add("--program", type=Path, default=Path("build/reckon"))
    add("--nodes-per-host", type=int, default=4)
    add("--node-port", type=int, default=7200, help="of the first node on each machine")
    add("--racks", type=int, default=15, help="storage host N is in rack N modulo this")
    add("--pgs", type=int, default=4096)
    add("--workload", default="video")
    add("--objects", type=int, default=1_000_000)
    add("--clients", type=int, default=20_000, help="in total")
    add("--rate", type=float, default=40_000, help="operations per second, in total")
    add("--duration", type=int, default=120, help="in seconds")
    add("--processes-per-host", type=int, default=3,
        help="load generators; each needs a descriptor for each pair of a client and a node")
    add("--client-lifetime", default="0s", help="mean; 0s is unlimited")
    add("--shared-connections", action="store_true", help="one connection pool per process")
    add("--flap", choices=["kill", "pause"], help="the fault of rack 0; turns damping off")
    add("--flap-period", type=float, default=10, help="in seconds; a node is faulty for half")
    add("--flap-independently", action="store_true", help="each node has its own phase")
    add("--timeout", type=int, default=300, help="of each set-up step, in seconds")
    options = parser.parse_args()
    options.hosts = options.monitor_hosts + options.storage_hosts + options.client_hosts
    if options.host not in options.hosts or len(set(options.hosts)) < len(options.hosts):
        parser.error("each host, including --host, must be listed exactly once")
    return options


class Driver:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.machine = Machine(options.program, options.config_directory, options.directory,
                               options.timeout)
        self.is_coordinator = options.host == options.client_hosts[0]
        self.is_client = options.host in options.client_hosts
        self.node_count = len(options.storage_hosts) * options.nodes_per_host
        self.bench_arguments = ["bench", "--prefix=load", f"--workload={options.workload}",
                                f"--objects={options.objects}"]
        self.flapping_nodes: list[str] = []

    def start_daemons(self) -> None:
        options, machine, host = self.options, self.machine, self.options.host
        if host in options.monitor_hosts:
            monitor_id = options.monitor_hosts.index(host)
            name = f"monitor-{monitor_id}"
            shutil.copytree(options.config_directory / name, options.directory / name)
            machine.add_daemon("monitor", monitor_id)
        if host in options.storage_hosts:
            host_index = options.storage_hosts.index(host)
            rack_index = host_index % options.racks
            for index in range(options.nodes_per_host):
                machine.add_daemon("node", host_index * options.nodes_per_host + index,
                                   f"--advertise={host}:{options.node_port + index}",
                                   f"--host={host}", f"--rack=rack{rack_index}")
            if options.flap and rack_index == 0:
                self.flapping_nodes = list(machine.commands)
        for name in machine.commands:
            machine.start_process(name)

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            status = self.machine.get_status()
            return bool(status.get("health") == "ok" and status["nodes"]["up"] == self.node_count)

        self.machine.wait_until(is_healthy, f"health ok with {self.node_count} nodes up")

    def preload_objects(self) -> None:
        options, machine = self.options, self.machine
        if self.is_coordinator:
            self.wait_until_healthy()
            machine.run_cli("damping", "off" if options.flap else "on")
            machine.run_cli("pool", "create", POOL, f"--pgs={options.pgs}")
            self.wait_until_healthy()
            machine.publish_value("created")
        if self.is_client:
            machine.wait_for_value("created")
            machine.run_cli(*self.bench_arguments, "--duration=0s", "--clients=1",
                            f"--timeout={options.timeout}s",
                            f"--preload-shards={len(options.client_hosts)}",
                            f"--preload-shard={options.client_hosts.index(options.host)}")
            machine.publish_value(f"preloaded/{options.host}")
        if self.is_coordinator:
            for host in options.client_hosts:
                machine.wait_for_value(f"preloaded/{host}")
            machine.run_cli(*self.bench_arguments, "--skip-preload", "--duration=0s",
                            "--final-read", f"--threads={options.processes_per_host}",
                            f"--timeout={options.timeout}s")
            machine.publish_value("verified")
        machine.wait_for_value("verified")

    def agree_on_start_time(self) -> float:
        options, machine = self.options, self.machine
        initial_count = machine.count_node_requests()
        time.sleep(1)
        request_count = machine.count_node_requests() - initial_count
        if request_count > MAX_IDLE_REQUESTS_PER_HOST * len(options.hosts):
            raise SystemExit(f"another load is running: {request_count} requests in one second")
        machine.publish_value(f"idle/{options.host}")
        if self.is_coordinator:
            for host in options.hosts:
                machine.wait_for_value(f"idle/{host}")
            self.wait_until_healthy()
            machine.publish_value("start-time", str(int(time.time()) + START_DELAY_S).encode())
        start_time = float(machine.wait_for_value("start-time"))
        if not 1 < start_time - time.time() < START_DELAY_S + 1:
            raise SystemExit(f"start time {start_time} arrived at {time.time()}; check the clocks")
        print(f"start_time_unix_s={start_time}", flush=True)
        return start_time

    def start_load(self, start_time: float) -> None:
        options = self.options
        process_count = len(options.client_hosts) * options.processes_per_host
        first_index = options.client_hosts.index(options.host) * options.processes_per_host
        for index in range(first_index, first_index + options.processes_per_host):
            name = f"bench-{index}"
            self.machine.add_process(
                name, *self.bench_arguments, self.machine.client_config, "--skip-preload",
                "--threads=1", f"--clients={len(range(index, options.clients, process_count))}",
                f"--rate={options.rate / process_count}", f"--duration={options.duration}s",
                f"--start-time={start_time}", f"--save={options.directory / name}.result",
                f"--client-lifetime={options.client_lifetime}",
                *([] if options.shared_connections else ["--cold-start"]))
            self.machine.start_process(name)

    def flap_node(self, name: str, start_time: float) -> None:
        options, machine, period = self.options, self.machine, self.options.flap_period
        fault_time = start_time + period * (random.random() if options.flap_independently else 0.5)
        while fault_time < start_time + options.duration:
            sleep_until(fault_time)
            if options.flap == "kill":
                machine.kill_process(name)
            else:
                machine.processes[name].send_signal(signal.SIGSTOP)
            sleep_until(fault_time + period / 2)
            if options.flap == "kill":
                machine.start_process(name)
            else:
                machine.processes[name].send_signal(signal.SIGCONT)
            fault_time += period

    def run_load(self, start_time: float) -> None:
        options, machine = self.options, self.machine
        if self.is_client:
            self.start_load(start_time)
        with ThreadPoolExecutor(options.nodes_per_host) as executor:
            flaps = [executor.submit(self.flap_node, name, start_time)
                     for name in self.flapping_nodes]
            samples = sample_machine(start_time, options.duration, options.directory,
                                     machine.list_pids)
            for flap in flaps:
                flap.result()
        for name, process in machine.processes.items():
            if not self.is_client and process.poll() is not None:
                raise SystemExit(f"{name} exited with code {process.returncode}; see {name}.log")
            if self.is_client:
                process.wait()
                machine.publish_value(name, (options.directory / f"{name}.result").read_bytes())
        machine.publish_value(f"samples/{options.host}", json.dumps(samples).encode())

    def write_report(self) -> None:
        options, machine = self.options, self.machine
        process_count = len(options.client_hosts) * options.processes_per_host
        paths = [options.directory / f"bench-{index}.result" for index in range(process_count)]
        for path in paths:
            path.write_bytes(machine.wait_for_value(path.stem))
        merge = subprocess.run([options.program, "bench", "merge", *paths, "--json",
                                "--window-start=15s"], stdout=subprocess.PIPE)
        report = json.loads(merge.stdout)
        report["machines"] = {host: json.loads(machine.wait_for_value(f"samples/{host}"))
                              for host in options.hosts}
        report["nodes"] = json.loads(machine.run_cli("node", "list", "--json"))
        (options.directory / "report.json").write_text(json.dumps(report))
        machine.publish_value("stop-time", str(time.time() + START_DELAY_S / 2).encode())
        merge.check_returncode()

    def run_benchmark(self) -> None:
        self.options.directory.mkdir(parents=True)
        try:
            self.start_daemons()
            self.preload_objects()
            self.run_load(self.agree_on_start_time())
            if self.is_coordinator:
                self.write_report()
            if not self.is_client:
                sleep_until(float(self.machine.wait_for_value("stop-time")))
        finally:
            for name in self.machine.processes:
                self.machine.kill_process(name)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    Driver(parse_arguments()).run_benchmark()
