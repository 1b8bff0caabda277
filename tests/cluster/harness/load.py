"""Background load whose history is checked."""

import json
import subprocess
import time

from harness.processes import (
    CHECK_HISTORY, RECKON, TIMEOUT_S, run_command, start_process, wait_until,
)

SUCCESSFUL_RESULTS = {"ok", "not_found", "condition_failed"}


class Load:
    """Runs `reckon bench` in an open loop, so that stalled pgs do not stop traffic to others."""

    def __init__(self, cluster, *bench_arguments, rate=1000, object_count=200, program=RECKON):
        self.cluster = cluster
        self.service_periods = []
        self.history_path = cluster.directory / "history.jsonl"
        ready_path = cluster.directory / "load-ready"
        self.process = cluster.enter_context(start_process(
            *cluster.get_command_prefix("load"), program, "bench", "--config", cluster.config_path,
            "--workload=contended", "--objects", object_count, "--clients=32", "--rate", rate,
            "--duration=1d", "--final-read", "--history", self.history_path,
            "--ready-file", ready_path, "--json", *bench_arguments, stdout=subprocess.PIPE,
        ))
        self.wait_while_running(ready_path.exists, "the preload")
        self.wait_for_writes()

    def wait_while_running(self, predicate, description):
        wait_until(lambda: self.process.poll() is not None or predicate(), description)
        assert self.process.poll() is None, "reckon bench exited early"

    def read_records(self, offset):
        with self.history_path.open("rb") as history:
            history.seek(offset)
            # The first and last lines may be incomplete.
            return list(map(json.loads, history.read().split(b"\n")[1:-1]))

    def require_service(self, max_stall_s, duration_s=8):
        """Requires that each operation of the next `duration_s` succeeds within `max_stall_s`.

        stop_and_check() verifies this, because only then has every operation ended.
        """
        start_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        self.service_periods.append((start_ns, start_ns + duration_s * 10**9, max_stall_s))
        time.sleep(duration_s + max_stall_s)

    def check_service_periods(self):
        for start_ns, end_ns, max_stall_s in self.service_periods:
            records = [record for record in self.read_records(0)
                       if record["end_ns"] > start_ns and record["start_ns"] < end_ns]
            assert {record["result"] for record in records} <= SUCCESSFUL_RESULTS
            stall_s = max(record["end_ns"] - record["start_ns"] for record in records) / 1e9
            print(f"longest of {len(records)} operations: {stall_s:.2f} s")
            assert stall_s <= max_stall_s

    def wait_for_writes(self, write_count=200):
        """Waits until `write_count` puts that start after this call are acknowledged."""
        start_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        offset = self.history_path.stat().st_size

        def has_enough_writes():
            return write_count <= sum(
                (record["op"], record["result"]) == ("put", "ok") and record["start_ns"] > start_ns
                for record in self.read_records(offset)
            )

        self.wait_while_running(has_enough_writes, f"{write_count} acknowledged puts")

    def stop_and_check(self):
        """Reads back every written key, checks the history and the logs, and returns the report."""
        stop_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        self.process.terminate()
        report = self.process.communicate(timeout=TIMEOUT_S)[0]
        log_paths = map(self.cluster.get_log_path, self.cluster.daemons)
        print(run_command(
            CHECK_HISTORY, self.history_path, "--final-read-after-ns", stop_ns, "--logs", *log_paths
        ).stdout.decode())
        assert self.process.returncode == 0
        self.check_service_periods()
        return json.loads(report)
