"""The `reckon bench` processes of one client machine."""

import argparse
import math
import resource
import subprocess
from contextlib import ExitStack
from pathlib import Path

from benchmarks.multi_machine.deployment import Deployment
from benchmarks.multi_machine.machine import Machine

MIN_PROCESS_COUNT = 3
# The rest of a process's descriptors are for the clients that it is replacing.
USED_DESCRIPTOR_FRACTION = 0.9


def list_old_client_hosts(deployment: Deployment, options: argparse.Namespace) -> list[str]:
    hosts = deployment.client_hosts
    return hosts[len(hosts) - round(len(hosts) * options.old_share):] if options.old_program else []


def choose_process_count(deployment: Deployment, options: argparse.Namespace) -> int:
    if options.shared_connections:
        return MIN_PROCESS_COUNT
    pair_count: float = (options.clients / len(deployment.client_hosts)
                         * (deployment.node_count + len(deployment.monitor_hosts)))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    return max(MIN_PROCESS_COUNT,
               math.ceil(pair_count / (descriptor_limit * USED_DESCRIPTOR_FRACTION)))


class Load(ExitStack):
    """Exiting the context kills the processes."""

    def __init__(self, machine: Machine, options: argparse.Namespace, directory: Path) -> None:
        super().__init__()
        self.machine = machine
        self.options = options
        self.directory = directory
        self.processes: dict[Path, subprocess.Popen[bytes]] = {}

    def start_processes(self, start_time: float) -> None:
        deployment, options = self.machine.deployment, self.options
        local_count = options.processes_per_host or choose_process_count(deployment, options)
        total_count = len(deployment.client_hosts) * local_count
        first_index = deployment.client_hosts.index(deployment.host) * local_count
        for index in range(first_index, first_index + local_count):
            client_count = len(range(index, options.clients, total_count))
            if client_count == 0:
                continue
            share = client_count / options.clients
            if deployment.host in list_old_client_hosts(deployment, options):
                # Release 0.2 has no --rate-change, so each stage has its own clients.
                for stage in options.stages:
                    self.start_process(options.old_program, client_count, stage.rate * share,
                                       start_time + stage.start_s, stage.duration_s)
            else:
                self.start_process(
                    options.program or deployment.program, client_count,
                    options.stages[0].rate * share, start_time, options.duration,
                    *([f"--datagrams={options.datagrams}"] if options.datagrams else []),
                    *(f"--rate-change={stage.start_s}s:{stage.rate * share}"
                      for stage in options.stages[1:]))

    def start_process(self, program: str, client_count: int, rate: float, start_time: float,
                      duration_s: int, *arguments: str) -> None:
        deployment, options = self.machine.deployment, self.options
        path = self.directory / f"bench-{len(self.processes)}.result"
        with path.with_suffix(".log").open("wb") as log:
            process = subprocess.Popen(
                [program, *deployment.bench_arguments, f"--config={deployment.client_config}",
                 "--skip-preload", "--threads=1", f"--clients={client_count}", f"--rate={rate}",
                 f"--duration={duration_s}s", f"--start-time={start_time}", f"--save={path}",
                 f"--client-lifetime={options.client_lifetime}", *arguments,
                 *([] if options.shared_connections else ["--cold-start"])],
                stdout=subprocess.DEVNULL, stderr=log, pass_fds=[self.machine.lock_descriptor])
        self.processes[path] = self.enter_context(process)
        self.callback(process.kill)

    def list_pids(self) -> list[int]:
        return [process.pid for process in self.processes.values()]

    def wait_for_results(self) -> tuple[list[Path], list[str]]:
        """Returns the result files, and a description of each process that failed."""
        problems = []
        for path, process in self.processes.items():
            if process.wait(self.machine.timeout_s) != 0:
                log = path.with_suffix(".log").read_text(errors="replace").strip()
                problems.append(f"{path.stem} exited with code {process.returncode}: {log[-200:]}")
        return [path for path in self.processes if path.exists() and path.stat().st_size], problems
