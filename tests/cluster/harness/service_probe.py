"""Runs probe_service.py on the host of the background load."""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import BUILD_DIRECTORY, TIMEOUT_S, start_process


class ServiceProbe:
    """Create it before the faults, so that its idle clients have a map and connections."""

    def __init__(self, cluster: Cluster, pool: str) -> None:
        self.process = cluster.enter_context(start_process(
            *cluster.get_command_prefix("load"), sys.executable,
            Path(__file__).parents[1] / "probe_service.py", cluster.config_path, pool,
            env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        ))
        assert self.process.stdout and self.process.stdout.readline(), "the probe did not start"

    def require_service(self, max_stall_s: float) -> None:
        """Starts the operations, and requires that each succeeds within `max_stall_s`."""
        results = json.loads(self.process.communicate(b"\n", TIMEOUT_S)[0])
        print("slowest probe:", max(results, key=lambda result: result["duration_s"]))
        assert not [result for result in results
                    if result["error"] or result["duration_s"] > max_stall_s]
