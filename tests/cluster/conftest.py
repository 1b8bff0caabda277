import functools
import importlib
import shutil
from contextlib import ExitStack

import pytest

from harness.gateway import Gateway
from harness.local_cluster import LocalCluster
from harness.network import can_create_namespaces
from harness.processes import BUILD_DIRECTORY
from harness.python_script import run_python_script
from harness.routed_cluster import RoutedCluster


@pytest.fixture
def start_cluster(request, tmp_path):
    """Yields a function that starts a cluster. Only a failed test keeps its files."""
    initial_failure_count = request.session.testsfailed
    clusters = []

    def start_cluster(*arguments, cluster_type=LocalCluster, monitor_count=3, node_count=6):
        cluster = cluster_type(tmp_path / f"cluster-{len(clusters)}", monitor_count, node_count)
        clusters.append(stack.enter_context(cluster))
        print("cluster directory:", cluster.directory)
        cluster.create(*arguments)
        if monitor_count > 1 and cluster.reports_witnesses:
            cluster.wait_for_confirmed_witnesses()
        return cluster

    with ExitStack() as stack:
        yield start_cluster
        has_failed = request.session.testsfailed > initial_failure_count
        for cluster in clusters:
            cluster.check_no_crash()
            if has_failed:
                print(cluster.run_cli("status", expected_exit_code=None).stdout.decode())
    if not has_failed:
        shutil.rmtree(tmp_path)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def start_routed_cluster(start_cluster):
    if not can_create_namespaces():
        pytest.skip("partitions need permission to create user and network namespaces")
    return functools.partial(start_cluster, cluster_type=RoutedCluster)


@pytest.fixture
def gateway(cluster):
    return Gateway(cluster)


@pytest.fixture
def s3(gateway):
    return gateway.create_client()


@pytest.fixture
def reckon(monkeypatch):
    """Returns the Python package of the build tree, which child processes can import too."""
    monkeypatch.syspath_prepend(BUILD_DIRECTORY / "python")
    monkeypatch.setenv("PYTHONPATH", str(BUILD_DIRECTORY / "python"))
    return importlib.import_module("reckon")


@pytest.fixture
def run_script(reckon, cluster):
    return functools.partial(run_python_script, cluster)


@pytest.fixture
def python_client(reckon, cluster):
    with reckon.Client(cluster.config_path) as client:
        yield client
