"""Building the wheel from a git URL without a package index, and using it in a new venv."""

import sys
from pathlib import Path

from harness.processes import run_command, start_process

SOURCE_DIRECTORY = Path(__file__).parents[2]
PROGRAM = """
import sys
import reckon

assert reckon.__file__.startswith(sys.prefix)
version: int = reckon.Client(sys.argv[1]).put("default", "key", b"from the wheel")
"""
LIST_ADDED_LIBRARIES = """
import ctypes
import ssl

# Both TLS libraries come from the system. apt depends on this one.
ctypes.CDLL("libgnutls.so.30")

def list_libraries():
    return {line.split()[-1] for line in open("/proc/self/maps") if ".so." in line}

libraries = list_libraries()
import reckon._native
print(*list_libraries() - libraries)
"""


def test_wheel_from_a_git_url_installs_offline_and_is_typed(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    # A repository with the working tree, which may have uncommitted changes.
    run_command("git", "init", "--bare", "repository")
    git = [
        "git", "--git-dir", tmp_path / "repository", "--work-tree", SOURCE_DIRECTORY,
        "-c", "user.name=test", "-c", "user.email=test@localhost",
    ]
    run_command(*git, "add", "--all")
    run_command(*git, "commit", "--message", "Test")

    run_command(sys.executable, "-m", "venv", "venv")
    url = f"git+file://{tmp_path}/repository"
    # With relative paths, ccache reuses the objects of earlier builds.
    monkeypatch.setenv("CCACHE_BASEDIR", str(tmp_path))
    monkeypatch.setenv("CCACHE_NOHASHDIR", "1")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with start_process("venv/bin/pip", "wheel", "--no-index", "--no-cache-dir", url) as pip:
        assert pip.wait() == 0
    run_command("venv/bin/pip", "install", "--no-index", *tmp_path.glob("*.whl"))

    libraries = map(Path, run_command("venv/bin/python", "-c", LIST_ADDED_LIBRARIES)
                    .stdout.decode().split())
    assert {path.name.partition(".")[0] for path in libraries
            if not path.is_relative_to(tmp_path)} <= {"libgcc_s", "libstdc++"}

    cluster = start_cluster(monitor_count=1, node_count=1)
    run_command("venv/bin/python", "-c", PROGRAM, cluster.config_path)
    assert cluster.get_object("key") == b"from the wheel"
    run_command(
        sys.executable, "-m", "mypy", "--strict", "--python-executable", "venv/bin/python",
        "-c", PROGRAM,
    )
