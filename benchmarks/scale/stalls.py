"""Scenarios with one faulty process at a time."""

import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from harness.cluster import Daemon
from harness.processes import TIMEOUT_S, run_command, start_process
from .checked_load import CheckedLoad
from .flap import set_fault
from .large_cluster import LargeCluster, start_cluster
from .options import Options, Report
from .usage import UsageMeter

TRIAL_S = 6
OUTAGE_S = 3
SLOW_WRITE_DELAY_MS = 600


def wait_for_trials(load: CheckedLoad) -> Iterator[int]:
    """Yields the index of each trial at its start."""
    for index in range(load.options.duration_s // TRIAL_S):
        # The random delay varies the phase of the heartbeats.
        load.wait_for_offset(index * TRIAL_S + random.uniform(0, 0.1))
        yield index


def inject_outage(cluster: LargeCluster, fault: str, daemons: list[Daemon]) -> None:
    set_fault(cluster, fault, daemons, is_active=True)
    time.sleep(OUTAGE_S)
    set_fault(cluster, fault, daemons, is_active=False)


def measure_stall(options: Options, fault: str, includes_leader: bool) -> Report:
    """The longest read and write while one node after another fails and returns."""
    with start_cluster(options) as cluster:
        load = CheckedLoad(cluster, options)
        meter = UsageMeter(cluster)
        for index in wait_for_trials(load):
            node = cluster.faulty_rack[index % len(cluster.faulty_rack)]
            leaders = [cluster.find_leader()] if includes_leader else []
            inject_outage(cluster, fault, [node, *leaders])
        return meter.get_report() | load.wait_and_check()


def measure_election(options: Options, fault: str) -> Report:
    """Confirmation rounds and false failures while one monitor leader after another fails."""
    with start_cluster(options) as cluster:
        load = CheckedLoad(cluster, options)
        meter = UsageMeter(cluster)
        for _ in wait_for_trials(load):
            inject_outage(cluster, fault, [cluster.find_leader()])
        report = meter.get_report() | load.wait_and_check()
        round_count = cluster.sum_metrics(cluster.nodes)["pg_confirmation_round"]
        return report | {"election_count": options.duration_s // TRIAL_S,
                         "confirmation_round_count": round_count}


def measure_rolling_restart(options: Options) -> Report:
    """The longest read and write while one node after another restarts by SIGTERM."""
    with start_cluster(options) as cluster:
        load = CheckedLoad(cluster, options)
        load.wait_for_offset(0)
        deadline = time.monotonic() + options.duration_s
        restart_count = 0
        while time.monotonic() < deadline:
            node = cluster.nodes[restart_count % len(cluster.nodes)]
            cluster.signal_daemons([node], signal.SIGTERM)
            assert cluster.processes.pop(node).wait(TIMEOUT_S) == 0
            cluster.start_daemons([node])
            cluster.wait_until_joined([node])
            cluster.wait_for_up_count(len(cluster.nodes))
            restart_count += 1
        return load.wait_and_check() | {"restart_count": restart_count}


@contextmanager
def delay_disk_writes(cluster: LargeCluster, node: Daemon) -> Iterator[None]:
    with start_process("strace", "--quiet=all", "--follow-forks", "--output=/dev/null",
                       "--trace=pwritev2", f"--inject=pwritev2:delay_enter={SLOW_WRITE_DELAY_MS}ms",
                       f"--attach={cluster.get_pid(node)}") as tracer:
        yield
        assert tracer.poll() is None, f"strace could not attach to {node}"


@contextmanager
def drop_half_of_packets(cluster: LargeCluster, node: Daemon) -> Iterator[None]:
    nft = [*cluster.network.get_command_prefix("router"), "nft"]
    run_command(*nft, "add table ip loss")
    run_command(*nft, "add chain ip loss packets { type filter hook forward priority 0; }")
    for field in ["saddr", "daddr"]:
        run_command(*nft, f"add rule ip loss packets ip {field} {cluster.network.ips[node]}",
                    "numgen random mod 2 == 0 drop")
    yield
    run_command(*nft, "delete table ip loss")


def measure_degraded_node(options: Options, fault: str) -> Report:
    """The seconds that miss the SLO while one node has a slow disk or loses half its packets."""
    inject_fault = drop_half_of_packets
    if fault == "slow-disk":
        inject_fault = delay_disk_writes
        # strace cannot delay a write that goes through io_uring.
        options = replace(options, overrides=[*options.overrides, "disk.backend=threads"])
    with start_cluster(options) as cluster:
        load = CheckedLoad(cluster, options)
        load.wait_for_offset(0)
        meter = UsageMeter(cluster)
        with inject_fault(cluster, cluster.faulty_rack[0]):
            load.wait_for_offset(options.duration_s)
        report = meter.get_report() | load.wait_and_check()
        return report | {"missed_seconds": load.list_missed_seconds()}
