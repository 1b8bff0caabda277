"""The daemons of one machine, which outlive each step, and its access to the cluster."""

import fcntl
import json
import os
import select
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from benchmarks.multi_machine.deployment import Deployment

HEALTH_POLL_INTERVAL_S = 0.2
UNCACHED_ARGUMENTS = ["--set=store.object_cache_size=0B", "--set=store.large_object_cache_size=0B"]


class Machine:
    def __init__(self, deployment: Deployment, directory: Path, timeout_s: float) -> None:
        self.deployment = deployment
        self.directory = directory
        self.timeout_s = timeout_s
        self.daemon_arguments: dict[str, list[str]] = {}
        host = deployment.host
        if host in deployment.monitor_hosts:
            self.add_daemon("monitor", deployment.monitor_hosts.index(host))
        for index, node_id in enumerate(deployment.list_local_node_ids()):
            self.add_daemon("node", node_id, f"--advertise={host}:{deployment.node_port + index}",
                            f"--host={host}", f"--rack=rack{deployment.get_rack_index(node_id)}",
                            *(UNCACHED_ARGUMENTS if deployment.uncached else []))
        # Load generators inherit this lock, so it also excludes those of a killed driver.
        self.lock_descriptor = os.open(directory, os.O_RDONLY)
        try:
            fcntl.flock(self.lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SystemExit(f"another step or its load is still running in {directory}") from None

    def add_daemon(self, role: str, daemon_id: int, *arguments: str) -> None:
        name = f"{role}-{daemon_id}"
        if (zone_index := self.deployment.get_zone_index(self.deployment.host)) is not None:
            arguments += (f"--zone=zone{zone_index}",)
        self.daemon_arguments[name] = [
            role, "run", f"--config={self.deployment.config_directory}/{role}.toml",
            f"--id={daemon_id}", f"--dir={self.directory / name}", *arguments]

    def find_pid(self, name: str) -> int | None:
        """Checks the command line, since the pid of a daemon that has exited can be reused."""
        with suppress(FileNotFoundError, ProcessLookupError, ValueError):
            pid = int((self.directory / f"{name}.pid").read_text())
            arguments = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
            if os.fsencode(f"--dir={self.directory / name}") in arguments:
                return pid
        return None

    def list_daemon_pids(self) -> list[int]:
        return [pid for name in self.daemon_arguments if (pid := self.find_pid(name))]

    def list_exited_daemons(self) -> list[str]:
        return [name for name in self.daemon_arguments if not self.find_pid(name)]

    def start_daemon(self, name: str) -> None:
        """Resumes the daemon if it is running."""
        if self.find_pid(name):
            return self.signal_daemon(name, signal.SIGCONT)
        if name.startswith("monitor") and not (self.directory / name).exists():
            shutil.copytree(Path(self.deployment.config_directory) / name, self.directory / name)
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen([self.deployment.program, *self.daemon_arguments[name]],
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       start_new_session=True)
        (self.directory / f"{name}.pid").write_text(str(process.pid))

    def signal_daemon(self, name: str, signal_number: int) -> None:
        """After SIGKILL, returns once the daemon has exited."""
        if (pid := self.find_pid(name)) is None:
            return
        with open(os.pidfd_open(pid), "rb") as process:
            signal.pidfd_send_signal(process.fileno(), signal_number)
            if signal_number == signal.SIGKILL:
                select.select([process], [], [], self.timeout_s)

    def start_daemons(self) -> None:
        for name in self.daemon_arguments:
            self.start_daemon(name)

    def kill_daemons(self) -> None:
        for name in self.daemon_arguments:
            self.signal_daemon(name, signal.SIGKILL)

    def run_cli(self, *arguments: str, check: bool = True) -> str:
        result = subprocess.run(
            [self.deployment.program, *arguments, f"--config={self.deployment.client_config}"],
            stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if check and result.returncode != 0:
            raise SystemExit(f"reckon {arguments[0]} failed: {result.stderr}")
        return result.stdout

    def wait_until_healthy(self) -> Any:
        """Returns the status."""
        deadline = time.monotonic() + self.timeout_s
        while True:
            status = json.loads(self.run_cli("status", "--json", check=False) or "{}")
            if status.get("health") == "ok" and status["nodes"]["up"] == self.deployment.node_count:
                return status
            if time.monotonic() > deadline:
                raise SystemExit(f"the cluster is not healthy after {self.timeout_s} s:\n"
                                 + self.run_cli("status", check=False))
            time.sleep(HEALTH_POLL_INTERVAL_S)
