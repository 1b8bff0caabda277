"""Runs a script in its own interpreter, with a Python client of the cluster."""

import sys
import textwrap

from harness.processes import run_command

PROLOGUE = """
import asyncio, os, signal, sys, threading
import reckon

client = reckon.Client(sys.argv[1])
client.put("default", "key", b"original")

def signal_cluster(signal_number):
    for pid in sys.argv[2:]:
        os.kill(int(pid), signal_number)

def expect_error(error_type, function, *arguments, **options):
    try:
        function(*arguments, **options)
    except error_type:
        return
    raise AssertionError(f"expected {error_type}")
"""


def run_python_script(cluster, script):
    pids = map(cluster.get_pid, cluster.daemons)
    source = PROLOGUE + textwrap.dedent(script)
    assert run_command(sys.executable, "-c", source, cluster.config_path, *pids).stderr == b""
