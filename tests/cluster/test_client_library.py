"""Runs the C++ client's tests, in client_library_test.cc, while nodes are killed and restarted."""

import itertools
import os

from harness.processes import BUILD_DIRECTORY, start_process, wait_until


def test_client_library_while_nodes_restart(cluster):
    program = BUILD_DIRECTORY / "tests/cluster/client_library_test"
    environment = {**os.environ, "RECKON_CONFIG": str(cluster.config_path)}
    nodes = itertools.cycle(cluster.nodes)

    def restart_node_and_poll():
        node = next(nodes)
        cluster.kill_daemons([node])
        cluster.start_daemons([node])
        cluster.wait_until_joined([node])
        return process.poll() is not None

    with start_process(program, "--gtest_repeat=2", env=environment) as process:
        wait_until(restart_node_and_poll, "the tests to finish")
    assert process.returncode == 0
