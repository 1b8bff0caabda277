"""One run of `reckon bench` whose history is checked."""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import Daemon
from harness.processes import CHECK_HISTORY, RECKON, run_command, start_process, wait_until
from .large_cluster import SHARED_HOST, LargeCluster, pin_to_cores
from .options import Options, Report

# Clients open their connections before the measured window.
WARM_UP_S = 3
RUN_FIELDS = ["wrong_count", "epoch_count", "map_bytes_per_client_per_s", "full_map_fetch_count",
              "monitor_request_count", "connection_count"]
WINDOW_FIELDS = ["ops_per_s", "error_count", "read", "write", "p999_ms", "meets_steady_slo",
                 "meets_flapping_slo"]


class CheckedLoad:
    """Runs for WARM_UP_S plus `options.duration_s`. A rate of 0 selects a closed loop."""

    def __init__(self, cluster: LargeCluster, options: Options, *bench_arguments: str,
                 host: Daemon | str = SHARED_HOST, has_final_read: bool = True) -> None:
        self.cluster = cluster
        self.options = options
        self.directory = Path(tempfile.mkdtemp(prefix="load-", dir=cluster.directory))
        self.report: Report = {}
        self.process = cluster.enter_context(start_process(
            *cluster.network.get_command_prefix(host), *pin_to_cores(cluster.client_cores),
            RECKON, "bench", "--config", cluster.config_path,
            f"--clients={options.client_count}", f"--objects={options.object_count}",
            *([f"--rate={options.rate}"] if options.rate else []),
            f"--duration={WARM_UP_S + options.duration_s}s", f"--window-start={WARM_UP_S}s",
            *(["--final-read"] if has_final_read else []),
            "--history", self.directory / "history.jsonl",
            "--ready-file", self.directory / "ready", "--json", *bench_arguments,
            *options.bench_options, stdout=subprocess.PIPE,
        ))

    def get_start_time(self) -> float:
        """Returns the Unix time at which the measured window starts, after the preload."""
        ready_path = self.directory / "ready"
        wait_until(lambda: ready_path.exists() or self.process.poll() is not None, "the preload")
        assert ready_path.exists(), "reckon bench exited before its timed phase"
        return ready_path.stat().st_mtime + WARM_UP_S

    def wait_for_offset(self, offset_s: float) -> None:
        """Returns `offset_s` after the start of the measured window."""
        time.sleep(max(0, self.get_start_time() + offset_s - time.time()))

    def wait_and_check(self) -> Report:
        """Waits for the end, checks the history and the logs, and summarizes the window."""
        output = self.process.communicate()[0]
        assert self.process.returncode == 0, f"reckon bench exited with {self.process.returncode}"
        self.report = json.loads(output)
        history_path = self.directory / "history.jsonl"
        log_paths = map(self.cluster.get_log_path, self.cluster.daemons)
        verdict = run_command(CHECK_HISTORY, history_path, "--logs", *log_paths).stdout
        history_path.unlink()
        return {
            **{field: self.report["window"][field] for field in WINDOW_FIELDS},
            **{field: self.report[field] for field in RUN_FIELDS},
            "history": verdict.decode().strip(),
        }

    def list_seconds(self) -> list[Report]:
        """Returns the report of each second of the window. Requires wait_and_check()."""
        return list(self.report["series"][WARM_UP_S:])

    def list_missed_seconds(self) -> list[int]:
        """Returns the seconds that miss the steady SLO. Requires wait_and_check()."""
        return [offset for offset, second in enumerate(self.list_seconds())
                if not second["meets_steady_slo"]]

    def list_longest_stalls(self, period_s: int = 60) -> list[int]:
        """Returns the longest latency of each period, in ms. Requires wait_and_check()."""
        stalls = [second["longest_stall_ms"] for second in self.list_seconds()]
        return [round(max(stalls[start:start + period_s]))
                for start in range(0, len(stalls), period_s)]
