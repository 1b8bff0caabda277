"""A node that cannot start another thread."""

import os
import resource
from pathlib import Path

import pytest

from harness.processes import run_command, start_process, wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="the node needs a user id of its own")
def test_first_checkpoint_waits_for_its_threads(start_cluster):
    cluster = start_cluster("--set=disk.backend=threads", monitor_count=1, node_count=1)
    [node] = cluster.nodes
    command = Path(f"/proc/{cluster.get_pid(node)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_daemons([node])
    as_user = ["setpriv", "--reuid", 1_000_000 + os.getpid(), "--pdeathsig=KILL",
               "--inh-caps=+dac_override", "--ambient-caps=+dac_override",
               "--securebits=+no_setuid_fixup"]
    log_path = cluster.get_log_path(node)
    with log_path.open("a") as log, start_process(*as_user, *command, stderr=log) as process:
        cluster.run_cli("put", "default/key", "-", "--timeout=60s", stdin=b"value")
        run_command(*as_user, "prlimit", "--pid", process.pid, "--nproc=1:")
        cluster.run_cli("scrub", "start")
        wait_until(lambda: process.poll() or "cannot start a thread" in log_path.read_text(),
                   "the checkpoint to fail")
        assert process.poll() is None
        assert cluster.get_object("key") == b"value"

        thread_limit = resource.getrlimit(resource.RLIMIT_NPROC)[0]
        run_command(*as_user, "prlimit", "--pid", process.pid, f"--nproc={thread_limit}:")
        wait_until(lambda: cluster.read_metric(node, "store_checkpoints"), "a checkpoint")
