"""Running the programs under test."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import IntEnum
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).parents[3] / os.environ.get("RECKON_BUILD_DIRECTORY", "build")
RECKON = BUILD_DIRECTORY / "reckon"
CHECK_HISTORY = BUILD_DIRECTORY / "tests/checker/check_history"
INTERACTIVE_CLIENT = BUILD_DIRECTORY / "tests/cluster/interactive_client"

ExitCode = IntEnum("ExitCode", "ERROR USAGE NOT_FOUND CONDITION UNAVAILABLE DENIED")

# Detects hangs. No test asserts speed.
TIMEOUT_S = 120


def run_command(
    *arguments: object, expected_exit_code: int | None = 0, stdin: bytes = b""
) -> subprocess.CompletedProcess[bytes]:
    """Returns the CompletedProcess. With `expected_exit_code=None`, accepts any exit code."""
    result = subprocess.run(
        list(map(str, arguments)), input=stdin, capture_output=True, timeout=TIMEOUT_S
    )
    assert expected_exit_code in (None, result.returncode), (
        result.stderr.decode(errors="replace")
        + f"exit code {result.returncode}, expected {expected_exit_code}: {' '.join(result.args)}"
    )
    return result


@contextmanager
def start_process(*arguments: object, **popen_options: Any) -> Iterator[subprocess.Popen[Any]]:
    """Yields a process that is killed when the context exits, or if pytest dies."""
    command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
    with subprocess.Popen(command, **popen_options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_process_field(pid: int, file_name: str, field: str) -> int:
    return int(Path(f"/proc/{pid}/{file_name}").read_text().split(f"\n{field}:")[1].split()[0])


def read_memory_bytes(pid: int, field: str) -> int:
    return 1024 * read_process_field(pid, "status", field)


def is_sanitized(pid: int) -> bool:
    """A sanitizer reserves terabytes of address space, and delays the reuse of freed memory."""
    return int(Path(f"/proc/{pid}/statm").read_text().split()[0]) > 1 << 28


def wait_until(get_value: Callable[[], Any], description: str, timeout_s: float = TIMEOUT_S) -> Any:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.05)
    return value
