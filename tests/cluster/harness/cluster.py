"""What the tests do with a cluster, however its processes are started."""

import json
import re
import shutil
import subprocess
from collections import namedtuple
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness.metrics import read_metric
from harness.processes import INTERACTIVE_CLIENT, RECKON, run_command, start_process, wait_until

CRASH_PATTERN = re.compile(r"^.*(?:assertion failed|Sanitizer|runtime error:).*$", re.MULTILINE)
# CPU stalls of the test machine can mark a node slow. That changes the replica sets, adds a
# warning, suspends encoding, and may leave garbage shards for ten minutes.
NO_STALL_MARKS = "--set=monitor.max_slow_node_percent=0"


class Daemon(namedtuple("Daemon", "role id")):
    def __repr__(self):
        return f"{self.role}-{self.id}"


class Cluster(ExitStack):
    """Leaving the context kills every process.

    Subclasses define create(), start_daemons(), kill_daemons() and get_pid().
    """

    # Whether create() starts monitors that have the metric of wait_for_confirmed_witnesses().
    reports_witnesses = True

    def __init__(self, directory: Path, monitor_count: int, node_count: int) -> None:
        super().__init__()
        self.directory = directory
        self.config_path = directory / "admin.toml"
        self.monitors = [Daemon("monitor", index) for index in range(monitor_count)]
        self.nodes = [Daemon("node", index) for index in range(node_count)]

    @property
    def daemons(self):
        return self.monitors + self.nodes

    def get_command_prefix(self, host):
        """Returns the arguments that run a command on `host`."""
        return []

    def run_cli(self, *arguments: object, host: str = "admin", config_path: Path | None = None,
                **options: Any) -> subprocess.CompletedProcess[bytes]:
        return run_command(
            *self.get_command_prefix(host), RECKON, *arguments,
            "--config", config_path or self.config_path, **options,
        )

    def query_json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.run_cli(*arguments, "--json", **options).stdout)

    def put_object(self, key, content):
        """Returns the version."""
        reply = self.query_json("put", f"default/{key}", "-", "--timeout=60s", stdin=content)
        return reply["version"]

    def get_object(self, key):
        return self.run_cli("get", f"default/{key}", "-", "--timeout=60s").stdout

    def get_version(self, key):
        return self.query_json("stat", f"default/{key}", "--timeout=60s")["version"]

    def locate_replicas(self, key):
        """Returns the nodes of `key`, primary first."""
        location = self.query_json("locate", f"default/{key}")
        return [self.nodes[node_id] for node_id in location["replicas"]]

    def start_interactive_client(self) -> Callable[[str, str], dict[str, int]]:
        """Returns put_object(key, value) of a client on host "interactive"."""
        process = self.enter_context(start_process(
            *self.get_command_prefix("interactive"), INTERACTIVE_CLIENT, self.config_path,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        ))

        def put_object(key, value):
            print(key, value, file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

        return put_object

    def get_data_directory(self, daemon: Daemon) -> Path:
        return self.directory / str(daemon)

    def get_log_path(self, daemon: Daemon) -> Path:
        return self.directory / "logs" / f"{daemon}.log"

    def wipe_directories(self, daemons: list[Daemon]) -> None:
        for daemon in daemons:
            shutil.rmtree(self.get_data_directory(daemon))

    def get_metrics_address(self, daemon: Daemon) -> str:
        return (self.get_data_directory(daemon) / "metrics-address").read_text().strip()

    def read_metric(self, daemon: Daemon, name: str) -> float:
        return read_metric(self.get_metrics_address(daemon), name)

    def wait_for_status(self, predicate: Callable[[Any], object], description: str) -> Any:
        def get_matching_status() -> Any:
            output = self.run_cli("status", "--json", expected_exit_code=None).stdout
            status = json.loads(output or "{}")
            return status.get("pgs") and predicate(status) and status

        return wait_until(get_matching_status, description)

    def wait_for_up_count(self, up_count: int) -> Any:
        return self.wait_for_status(
            lambda status: status["nodes"]["up"] == up_count and not status["pgs"]["unavailable"],
            f"every pg to serve with {up_count} nodes up",
        )

    def has_joined(self, daemon):
        """Reads the log, because the status may still describe the daemon's previous process."""
        pid = self.get_pid(daemon)
        current_log = self.get_log_path(daemon).read_text().partition(f"started pid={pid} ")[2]
        return ("applied map" if daemon.role == "node" else "recovered and votes") in current_log

    def wait_until_joined(self, daemons: list[Daemon]) -> None:
        for daemon in daemons:
            wait_until(lambda: self.has_joined(daemon), f"{daemon} to join")

    def wait_until_healthy(self) -> Any:
        self.wait_until_joined(self.daemons)
        return self.wait_for_status(
            lambda status: status["health"] == "ok"
            and status["nodes"]["up"] == len(self.nodes)
            and status["pgs"]["healthy"] == status["pgs"]["total"],
            "full health",
        )

    def wait_for_confirmed_witnesses(self) -> None:
        """Until then, an admin command without one monitor and one new node exits with 5."""
        wait_until(lambda: any(self.read_metric(monitor, "reckon_cluster_witnesses_confirmed")
                               for monitor in self.monitors), "the confirmation of the witnesses")

    def check_no_crash(self) -> None:
        for path in (self.directory / "logs").iterdir():
            assert not CRASH_PATTERN.findall(path.read_text()), path
