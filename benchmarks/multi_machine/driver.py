"""Runs benchmarks on a cluster of many machines. See docs/many-machines.md.

Start each step once on every machine, with the same arguments except --host. The first client host
coordinates the step and reports its result.
"""

import argparse
import dataclasses
import re
import signal
import time
from pathlib import Path
from typing import NamedTuple

from benchmarks.multi_machine.coordination import HostGroup
from benchmarks.multi_machine.deployment import Deployment
from benchmarks.multi_machine.machine import Machine
from benchmarks.multi_machine.run import Run


class Stage(NamedTuple):
    rate: int
    start_s: int
    duration_s: int


def resolve_path(text: str) -> str:
    return str(Path(text).resolve())


def add_start_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--host", required=True, help="this machine's entry in one of the three lists")
    for role in ("monitor", "storage", "client"):
        add(f"--{role}-hosts", nargs="+", required=True, metavar="HOST")
    add("--config-directory", type=resolve_path, required=True,
        help="written by `reckon cluster init`")
    add("--program", type=resolve_path, default="build/reckon")
    add("--nodes-per-host", type=int, default=4)
    add("--node-port", type=int, default=7200, help="of the first node on each machine")
    add("--driver-port", type=int, default=7000, help="on the first client host")
    add("--racks", type=int, default=15, help="storage host N is in rack N modulo this")
    add("--zones", type=int, default=0, help="rack N and monitor N are in zone N modulo this")
    add("--pgs", type=int, default=4096)
    add("--workload", default="video")
    add("--objects", type=int, default=1_000_000)
    add("--uncached", action="store_true",
        help="turn the nodes' object caches off, and evict their files from the page cache in runs")


def add_run_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("name", help="of the report's files")
    add("--load", nargs="+", default=["40000:60"], metavar="RATE:SECONDS",
        help="the stages, with the same clients; RATE is in operations per second, in total")
    add("--clients", type=int, default=20_000, help="in total")
    add("--client-lifetime", default="0s", help="mean; 0s is unlimited")
    add("--shared-connections", action="store_true", help="one connection pool per process")
    add("--datagrams", choices=["on", "off"], help="default: that of the program")
    add("--processes-per-host", type=int,
        help="load generators (default: 3, or as many as the descriptor limit requires)")
    add("--program", type=resolve_path, help="of the clients (default: that of the servers)")
    add("--old-program", type=resolve_path, help="release 0.2, whose clients change at each stage")
    add("--old-share", type=float, default=0.25, help="of the client hosts, for --old-program")
    add("--flap", choices=["kill", "pause"], help="the fault of rack 0; turns damping off")
    add("--flap-period", type=float, default=10, help="in seconds; a node is faulty for half")
    add("--flap-independently", action="store_true", help="each node has its own phase")
    add("--zone-fault", choices=["kill", "cut-off"],
        help="of the monitor leader's zone, until the run ends; a cut-off needs nft and root")
    add("--zone-fault-at", type=int, default=10, metavar="SECOND")
    add("--node-kill-at", type=int, metavar="SECOND",
        help="with --zone-fault, kills one node of another zone until the run ends")
    add("--rack-loss-at", type=int, metavar="SECOND",
        help="kills rack 1 and declares its nodes lost; no further run can use the cluster")
    add("--cut-off-at", type=int, metavar="SECOND", help="cuts off all clients; needs nft and root")
    add("--cut-off-duration", type=int, default=5, help="in seconds")
    add("--window-start", type=int, default=15, help="the first second that the SLO covers")
    add("--output-directory", type=Path, help="for the report (default: DIRECTORY/reports)")


def validate_run_options(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    """Also sets `options.stages` and `options.duration`."""
    options.stages, options.duration = [], 0
    for text in options.load:
        if not (match := re.fullmatch(r"([1-9]\d*):([1-9]\d*)", text)):
            parser.error(f"--load {text!r} must be two positive integers, such as 40000:60")
        options.stages.append(Stage(int(match[1]), options.duration, int(match[2])))
        options.duration += int(match[2])
    if not re.fullmatch(r"\w[\w.-]*", options.name):
        parser.error(f"name {options.name!r} must be letters, digits, '_', '.' and '-'")
    if not 0 <= options.old_share <= 1:
        parser.error(f"--old-share is {options.old_share}, but must be from 0 to 1")
    if options.zone_fault and (options.flap or options.cut_off_at is not None
                               or not 0 <= options.zone_fault_at < options.duration):
        parser.error("--zone-fault must start within the run, without --flap and --cut-off-at")
    if options.rack_loss_at is not None and (options.flap or options.zone_fault
                                             or not 0 <= options.rack_loss_at < options.duration):
        parser.error("--rack-loss-at must be within the run, without --flap and --zone-fault")
    if options.node_kill_at is not None and not options.zone_fault:
        parser.error("--node-kill-at needs --zone-fault")
    if options.cut_off_at is not None and not (
            0 <= options.cut_off_at < options.cut_off_at + options.cut_off_duration
            < options.duration):
        parser.error(f"the cut-off must start and end within the run's {options.duration} s")


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--directory", type=resolve_path, required=True, help="for data and logs")
    common.add_argument("--timeout", type=int, default=300,
                        help="of each wait for the cluster or another machine, in seconds")
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)
    add_start_options(steps.add_parser(
        "start", parents=[common], help="start the cluster, preload it and verify the objects; "
        "in a preloaded directory, only restart the daemons with --program"))
    add_run_options(steps.add_parser("run", parents=[common], help="run one load"))
    steps.add_parser("stop", parents=[common], help="kill the daemons, and keep their data")
    options = parser.parse_args()
    options.directory = Path(options.directory)
    if options.step == "start":
        hosts = options.monitor_hosts + options.storage_hosts + options.client_hosts
        if options.host not in hosts or len(set(hosts)) < len(hosts):
            parser.error("each host, including --host, must be listed exactly once")
    if options.step == "run":
        validate_run_options(parser, options)
    return options


def join_group(deployment: Deployment, timeout_s: float) -> HostGroup:
    return HostGroup(deployment.host, deployment.client_hosts[0], deployment.hosts,
                     deployment.driver_port, timeout_s)


def preload_objects(machine: Machine, group: HostGroup) -> None:
    deployment = machine.deployment
    if group.is_coordinator and "default" not in machine.run_cli("pool", "list").split():
        machine.run_cli("pool", "create", "default", f"--pgs={deployment.pgs}")
        machine.wait_until_healthy()
    group.broadcast_value()
    if deployment.host in deployment.client_hosts:
        machine.run_cli(*deployment.bench_arguments, "--duration=0s", "--clients=1", "--final-read",
                        f"--timeout={machine.timeout_s}s",
                        f"--preload-shards={len(deployment.client_hosts)}",
                        f"--preload-shard={deployment.client_hosts.index(deployment.host)}")
    group.gather_values()


def start_cluster(options: argparse.Namespace) -> None:
    deployment = Deployment(**{field.name: getattr(options, field.name)
                               for field in dataclasses.fields(Deployment)})
    options.directory.mkdir(parents=True, exist_ok=True)
    machine = Machine(deployment, options.directory, options.timeout)
    deployment.save(options.directory)
    machine.kill_daemons()
    preload_marker = options.directory / "preloaded"
    preload_description = f"{deployment.objects} objects of {deployment.workload}"
    is_preloaded = preload_marker.exists() and preload_marker.read_text() == preload_description
    with join_group(deployment, options.timeout) as group:
        start_time = time.monotonic()
        is_preloaded = group.broadcast_value(is_preloaded)
        machine.start_daemons()
        if group.is_coordinator:
            machine.wait_until_healthy()
            print(f"{deployment.node_count} nodes up after {time.monotonic() - start_time:.0f} s",
                  flush=True)
        if not is_preloaded:
            preload_objects(machine, group)
            if group.is_coordinator:
                preload_marker.write_text(preload_description)
                print(f"{preload_description} verified after {time.monotonic() - start_time:.0f} s")
        group.broadcast_value()


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_arguments()
    if options.step == "start":
        return start_cluster(options)
    machine = Machine(Deployment.load(options.directory), options.directory, options.timeout)
    if options.step == "stop":
        return machine.kill_daemons()
    if options.zone_fault and machine.deployment.zones < 2:
        raise SystemExit("--zone-fault needs a cluster that was started with --zones")
    with join_group(machine.deployment, options.timeout) as group:
        Run(machine, group, options).run_load()


if __name__ == "__main__":
    main()
