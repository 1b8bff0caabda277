"""Runs the C++ client's tests, in client_library_test.cc, while nodes are killed and restarted."""

import itertools
import os

from harness.processes import BUILD_DIRECTORY, run_command, start_process, wait_until


def test_client_library_while_nodes_restart(cluster, tmp_path):
    program = BUILD_DIRECTORY / "tests/cluster/client_library_test"
    environment = {**os.environ, "RECKON_CONFIG": str(cluster.config_path)}
    output_path = tmp_path / "output"
    nodes = itertools.cycle(cluster.nodes)

    def restart_node_and_poll(output_size):
        node = next(nodes)
        cluster.kill_daemons([node])
        cluster.start_daemons([node])
        cluster.wait_until_joined([node])
        return process.poll() is not None or output_path.stat().st_size > output_size

    # The timeout applies to a lack of progress. The total duration depends on the machine's speed.
    with output_path.open("w") as output, start_process(
        program, "--gtest_repeat=2", env=environment, stdout=output
    ) as process:
        while process.poll() is None:
            output_size = output_path.stat().st_size
            wait_until(lambda: restart_node_and_poll(output_size), f"progress in {output_path}")
    assert process.returncode == 0, output_path.read_text()


def test_one_client_on_many_threads(start_cluster, monkeypatch):
    cluster = start_cluster(monitor_count=1, node_count=6)
    monkeypatch.setenv("RECKON_CONFIG", str(cluster.config_path))
    result = run_command(BUILD_DIRECTORY / "tests/cluster/client_threads_test",
                         expected_exit_code=None)
    assert result.returncode == 0, (result.stdout + result.stderr).decode()
