"""The step `run`: one load, with its faults, on the preloaded cluster."""

import argparse
import base64
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from benchmarks.multi_machine.coordination import HostGroup
from benchmarks.multi_machine.faults import FaultPlan
from benchmarks.multi_machine.load import Load, list_old_client_hosts
from benchmarks.multi_machine.machine import Machine
from benchmarks.multi_machine.machine_sampler import Sample, sample_machine
from benchmarks.multi_machine.node_files import evict_page_cache, sample_nodes
from benchmarks.multi_machine.verdict import Verdict, get_window_start, merge_results

# Every machine must learn the start time, and start its load generators, within this delay.
START_DELAY_S = 2
# Release 0.2 first fetches a map for every client.
OLD_PROGRAM_START_DELAY_S = 6
MAX_START_ERROR_S = 0.5


class Run:
    def __init__(self, machine: Machine, group: HostGroup, options: argparse.Namespace) -> None:
        self.machine = machine
        self.deployment = machine.deployment
        self.group = group
        self.options = options
        self.directory: Path = machine.directory / "runs" / options.name
        self.old_hosts = list_old_client_hosts(self.deployment, options)
        self.problems: list[str] = []

    def prepare_cluster(self) -> int | None:
        """Waits until the cluster is healthy, and returns the zone of the monitor leader."""
        self.group.gather_values()
        leader_id = None
        if self.group.is_coordinator:
            self.machine.run_cli("damping", "off" if self.options.flap else "on")
            leader_id = self.machine.wait_until_healthy()["monitors"]["leader"]
        return self.deployment.get_zone_index(
            self.deployment.monitor_hosts[self.group.broadcast_value(leader_id)])

    def agree_on_start_time(self) -> float:
        self.group.gather_values()
        delay_s = OLD_PROGRAM_START_DELAY_S if self.old_hosts else START_DELAY_S
        # A multiple of 0.25 is exact as a double, so stages start at whole seconds from it.
        start_time: float = self.group.broadcast_value(round((time.time() + delay_s) * 4) / 4)
        remaining_s = start_time - time.time()
        if not -MAX_START_ERROR_S < remaining_s < delay_s + MAX_START_ERROR_S:
            self.problems.append(f"the start time arrived {remaining_s:.1f} s before it was due, "
                                 f"instead of {delay_s} s; check the clocks")
        return start_time

    def inject_faults_and_sample(self, start_time: float, load: Load,
                                 plan: FaultPlan) -> list[Sample]:
        options, machine, deployment = self.options, self.machine, self.deployment
        with ThreadPoolExecutor(len(plan.actions) + 2) as executor:
            faults = [executor.submit(action, start_time) for action in plan.actions]
            if deployment.uncached:
                faults.append(executor.submit(evict_page_cache, machine.directory,
                                              start_time + options.duration))
            node_samples = executor.submit(sample_nodes, machine.directory, start_time,
                                           options.duration)
            samples = sample_machine(start_time, options.duration, self.directory,
                                     lambda: machine.list_daemon_pids() + load.list_pids())
            for fault in faults:
                fault.result()
        return [sample | node_sample for sample, node_sample in zip(samples, node_samples.result())]

    def collect_load_result(self, load: Load, start_time: float) -> str | None:
        """Returns this machine's merged result file, in base64."""
        paths, problems = load.wait_for_results()
        self.problems += problems
        if not paths:
            return None
        merged_path = self.directory / "machine.result"
        report = merge_results(self.deployment.program, paths, f"--save={merged_path}")
        delay_s = (report["start_time_unix_s"] + report["duration_s"]
                   - start_time - self.options.duration)
        if delay_s > MAX_START_ERROR_S:
            self.problems.append(f"a load generator started {delay_s:.1f} s late")
        return base64.b64encode(merged_path.read_bytes()).decode()

    def measure_machine(self) -> Any:
        options, machine = self.options, self.machine
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir(parents=True)
        self.problems += [f"{name} was not running" for name in machine.list_exited_daemons()]
        machine.start_daemons()
        with ExitStack() as stack:
            plan = stack.enter_context(FaultPlan(machine, options, self.prepare_cluster()))
            start_time = self.agree_on_start_time()
            log_sizes = {path: path.stat().st_size
                         for path in machine.directory.glob("monitor-*.log")}
            load = stack.enter_context(Load(machine, options, self.directory))
            if self.deployment.host in self.deployment.client_hosts:
                load.start_processes(start_time)
            samples = self.inject_faults_and_sample(start_time, load, plan)
            result = self.collect_load_result(load, start_time)
        status_text = ""
        if options.rack_loss_at is not None and self.group.is_coordinator:
            status_text = machine.run_cli("status", "--json", check=False)
        # The servers are observed until the last operation has completed.
        self.group.gather_values()
        self.group.broadcast_value()
        self.problems += [f"{name} exited; see {name}.log"
                          for name in machine.list_exited_daemons()]
        log = b"".join(path.read_bytes()[size:] for path, size in log_sizes.items())
        down_events = re.findall(r"marking node (\d+) down: ([^\"\n]*)",
                                 log.decode(errors="replace"))
        return {"samples": samples, "result": result, "problems": self.problems,
                "final_status": json.loads(status_text or "{}"),
                "slow_event_count": len(re.findall(rb"marking node \d+ slow", log)),
                "down_events": [(int(node_id), reason) for node_id, reason in down_events],
                "faulty_node_ids": sorted(plan.node_ids)}

    def build_report(self, measurements: dict[str, Any], result_path: Path) -> Any:
        program = self.deployment.program
        problems = [f"{host}: {problem}" for host, measurement in measurements.items()
                    for problem in measurement["problems"]]
        with TemporaryDirectory() as temporary_directory:
            paths: dict[str, list[Path]] = {}
            for host, measurement in measurements.items():
                if measurement["result"]:
                    path = Path(temporary_directory) / f"{host}.result"
                    path.write_bytes(base64.b64decode(measurement["result"]))
                    label = "old clients" if host in self.old_hosts else "clients"
                    paths.setdefault(label, []).append(path)
            if not paths:
                raise SystemExit(f"no load generator wrote a result: {problems[0]}")
            report = merge_results(program, sum(paths.values(), []), f"--save={result_path}",
                                   f"--window-start={self.options.window_start}s")
            report["programs"] = {label: merge_results(program, program_paths)
                                  for label, program_paths in paths.items()}
            window = (f"--window-start={get_window_start(self.options)}s",
                      f"--window-end={self.options.duration}s")
            report["client_machines"] = {
                path.stem: merge_results(program, [path], *window)["window"]
                for path in sum(paths.values(), [])}
        return report | {
            "final_status": measurements[self.deployment.host]["final_status"],
            "problems": problems,
            "machines": {host: value["samples"] for host, value in measurements.items()},
            "faulty_node_ids": measurements[self.deployment.host]["faulty_node_ids"],
            "slow_event_count": sum(value["slow_event_count"] for value in measurements.values()),
            "down_events": [event for value in measurements.values()
                            for event in value["down_events"]]}

    def run_load(self) -> None:
        measurements = self.group.gather_values(self.measure_machine())
        if not self.group.is_coordinator:
            return
        output_directory = self.options.output_directory or self.machine.directory / "reports"
        output_directory.mkdir(parents=True, exist_ok=True)
        prefix = output_directory / self.options.name
        result_path = Path(f"{prefix}.result")
        report = self.build_report(measurements, result_path)
        Path(f"{prefix}.json").write_text(json.dumps(report))
        verdict = Verdict(self.deployment, self.options, result_path).format_report(report)
        Path(f"{prefix}.txt").write_text(verdict)
        print(verdict)
        if report["wrong_count"] or report["problems"]:
            raise SystemExit(1)
