"""Nodes, monitors and zones fail during encoding, repair, splits and slow marks at once.

A seed takes several minutes, so pytest collects this file only if it is named:

    RECKON_FAULT_SEEDS=6 RECKON_FAULT_ROUNDS=6 python3 -m pytest -s \\
        tests/cluster/combined_campaign.py
"""

import random
import signal
import threading
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from audit.verification import find_violations, read_records
from harness.audit_process import start_audit, stop_and_check
from harness.cluster import NO_STALL_MARKS
from harness.growing_cluster import CODING_OPTIONS, GrowingCluster, GrowthFaultInjector
from harness.load import Load
from harness.processes import BUILD_DIRECTORY, wait_until
from harness.stalls import stall_repeatedly
from test_split_faults import ROUND_COUNT, SEED_COUNT, check_redundancy_and_collection

STALLED_SET_LIFETIMES_S = [2, 4, 8]


class StallingCluster(GrowingCluster):
    """Its monitors mark nodes slow."""

    def create(self, *pool_options):
        self.process_lock = threading.RLock()
        self.paused_daemons = set()
        super().create(*pool_options)

    def get_extra_arguments(self, daemon):
        arguments = super().get_extra_arguments(daemon)
        if daemon.role == "monitor":
            arguments.remove(NO_STALL_MARKS)
            arguments.append("--set=monitor.initial_slow_period=2s")
        return arguments

    def wait_until_stable(self):
        """Stalls slow the splits down, so the timeout applies to each of their steps."""
        while (pool := self.get_pool())["pg_count"] < pool["target_pg_count"]:
            wait_until(lambda: self.get_pool()["pg_count"] > pool["pg_count"], "the next split")
        super().wait_until_stable()

    def signal_daemons(self, daemons, signal_number):
        with self.process_lock:
            if signal_number == signal.SIGSTOP:
                self.paused_daemons.update(self.processes.keys() & daemons)
            else:
                self.paused_daemons.difference_update(daemons)
            super().signal_daemons(daemons, signal_number)

    def signal_unpaused_daemons(self, daemons, signal_number):
        with self.process_lock:
            for daemon in set(daemons) - self.paused_daemons:
                if process := self.processes.get(daemon):
                    process.send_signal(signal_number)

    def stall_changing_daemons(self, seed):
        def generate_targets():
            generator = random.Random(seed)
            while True:
                daemons = generator.sample(self.daemons, 2)
                end_time = time.monotonic() + generator.choice(STALLED_SET_LIFETIMES_S)
                while time.monotonic() < end_time:
                    yield daemons

        return stall_repeatedly(generate_targets(), self.signal_unpaused_daemons)

    def count_slow_marks(self):
        return sum("marking node" in line and " slow: " in line for monitor in self.monitors
                   for line in self.get_log_path(monitor).read_text().splitlines())


def list_falsifications(records):
    """Returns, by name, the index of a record and the fields that make it a wrong answer."""
    puts = {record["value"]: record for record in records
            if record["op"] == "put" and record["result"] == "ok" and "lifetime_s" not in record}
    falsifications = {}
    for index, record in enumerate(records):
        if record["op"] == "get" and (put := puts.get(record.get("value"))):
            if put["end_ns"] >= record["start_ns"]:
                continue
            if "/unique/" in record["key"]:
                falsifications["lost write"] = index, {"result": "not_found", "value": ""}
            if record["version"] and put["version"]:
                falsifications["changed version"] = index, {"version": record["version"] + 1}
            if (old_put := puts.get(put.get("if_value"))) and old_put["version"]:
                falsifications["stale read"] = index, {"value": old_put["value"],
                                                       "version": old_put["version"]}
        elif record["op"] == "list" and record["result"] == "ok":
            entries = record["entries"]
            if any("/unique/" in key and entry["value"] in puts
                   and puts[entry["value"]]["end_ns"] < record["start_ns"]
                   for key, entry in entries.items()):
                falsifications["empty listing"] = index, {"entries": {}}
        elif record["op"] == "put" and record["value"] in puts and "/unique/" in record["key"]:
            falsifications["applied refusal"] = index, {"result": "refused"}
        if index and records[index - 1]["client"] == record["client"] and (
                epoch := records[index - 1]["client_epoch"]):
            falsifications["decreasing epoch"] = index, {"client_epoch": epoch - 1}
    return falsifications


def check_falsified_records_are_rejected(output_directory):
    records = read_records(output_directory)
    options = SimpleNamespace(output_directory=output_directory, build_directory=BUILD_DIRECTORY,
                              no_faults=False)
    assert find_violations(records, 0, options) == []
    for name, (index, fields) in list_falsifications(records).items():
        falsified_records = [*records[:index], records[index] | fields, *records[index + 1:]]
        violations = find_violations(falsified_records, 0, options)
        assert violations, f"the checker accepted the falsification {name!r}"
        print(f"rejected {name}: {violations[0].splitlines()[0]}")


def run_fault_rounds(cluster, seed):
    stop_watch = cluster.start_static_watch()
    audit, output_directory = start_audit(cluster, "--clients=1", "--short-lived-clients=1",
                                          "--slow-clients=2", "--timeout=5",
                                          uses_narrow_key=seed % 2 == 1)
    load = Load(cluster, "--timeout=5s", "--size=5000", rate=200)
    injector = GrowthFaultInjector(cluster, f"combined-{seed}")
    with cluster.stall_changing_daemons(seed):
        injector.run_checked_round(injector.run_overlap_round)
        injector.run_checked_round(injector.run_repair_round)
        for _ in range(ROUND_COUNT):
            injector.run_random_round()
            load.wait_for_writes(50)
    load.stop_and_check()
    stop_and_check(cluster, audit)
    stop_watch()
    print(f"slow marks: {cluster.count_slow_marks()}; pool: {cluster.get_pool()}; results:",
          Counter(record["result"] for record in read_records(output_directory)))
    check_falsified_records_are_rejected(output_directory)
    check_redundancy_and_collection(cluster, injector.random)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_combined_faults_lose_and_leak_nothing(start_routed_cluster, seed):
    is_coded = seed % 3 != 2
    cluster = start_routed_cluster("--pgs=2", "--failure-domain=zone",
                                   *(CODING_OPTIONS if is_coded else []),
                                   cluster_type=StallingCluster, node_count=12)
    cluster.codes_later = not is_coded
    cluster.run_static_action("write")
    run_fault_rounds(cluster, seed)
