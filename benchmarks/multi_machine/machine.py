"""The Reckon processes of one machine, and its access to the cluster."""

import json
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
POOL = "default"


class Machine:
    """Machines exchange readiness, the start time and results as objects under "driver/"."""

    def __init__(self, program: Path, config_directory: Path, directory: Path,
                 timeout_s: float) -> None:
        self.program = program
        self.config_directory = config_directory
        self.directory = directory
        self.timeout_s = timeout_s
        self.client_config = f"--config={config_directory / 'admin.toml'}"
        self.commands: dict[str, list[str]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def add_process(self, name: str, *arguments: object) -> None:
        self.commands[name] = [str(self.program), *map(str, arguments)]

    def add_daemon(self, role: str, daemon_id: int, *arguments: object) -> None:
        name = f"{role}-{daemon_id}"
        self.add_process(name, role, "run", f"--config={self.config_directory / role}.toml",
                         f"--id={daemon_id}", f"--dir={self.directory / name}", *arguments)

    def start_process(self, name: str) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(self.commands[name], stdout=log, stderr=log)

    def kill_process(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def list_pids(self) -> list[int]:
        return [process.pid for process in list(self.processes.values())]

    def run_cli(self, *arguments: object, stdin: bytes = b"", check: bool = True) -> bytes:
        result = subprocess.run([self.program, *map(str, arguments), self.client_config],
                                input=stdin, capture_output=True)
        if check and result.returncode != 0:
            raise SystemExit(f"reckon {arguments[0]} failed: {result.stderr.decode()}")
        return result.stdout

    def get_status(self) -> Any:
        return json.loads(self.run_cli("status", "--json", check=False) or "{}")

    def wait_until(self, get_value: Callable[[], T], description: str) -> T:
        deadline = time.monotonic() + self.timeout_s
        while not (value := get_value()):
            if time.monotonic() > deadline:
                raise SystemExit(f"timed out after {self.timeout_s} s waiting for {description}")
            time.sleep(0.5)
        return value

    def publish_value(self, name: str, value: bytes = b"1") -> None:
        self.run_cli("put", f"{POOL}/driver/{name}", "-", f"--timeout={self.timeout_s}s",
                     stdin=value)

    def wait_for_value(self, name: str) -> bytes:
        return self.wait_until(
            lambda: self.run_cli("get", f"{POOL}/driver/{name}", "-", check=False), name)

    def count_node_requests(self) -> int:
        """Returns the client requests that this machine's storage nodes have served."""
        request_count = 0
        for path in self.directory.glob("node-*/metrics-address"):
            with urllib.request.urlopen(f"http://{path.read_text().strip()}/metrics") as response:
                counts = re.findall(r"^reckon_node_request_duration_seconds_count\S* (\d+)",
                                    response.read().decode(), re.MULTILINE)
            request_count += sum(map(int, counts))
        return request_count
