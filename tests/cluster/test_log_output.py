"""A daemon whose log has a stalled reader."""

import fcntl
import os
from pathlib import Path

from harness.cluster import Daemon
from harness.processes import TIMEOUT_S, start_process


def test_node_serves_and_stops_while_its_log_pipe_is_full(cluster):
    node = Daemon("node", 0)
    command = Path(f"/proc/{cluster.get_pid(node)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_daemons([node])
    cluster.wait_for_up_count(len(cluster.nodes) - 1)

    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as log:
        log.write(bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        with start_process(*command, stderr=log) as process:
            cluster.wait_for_up_count(len(cluster.nodes))
            cluster.wait_for_status(lambda status: status["health"] == "ok", "health ok")
            cluster.put_object("key", b"value")
            assert cluster.get_object("key") == b"value"
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
