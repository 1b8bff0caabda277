"""Nodes that lack an acknowledged key or right do not deny it (KEY-20)."""

import itertools

import pytest

from harness.network import can_create_namespaces
from harness.processes import ExitCode
from harness.routed_cluster import RoutedCluster


class ClusterWithLongHeartbeatTimeout(RoutedCluster):
    """Clients would ask no node that is marked down."""

    def get_extra_arguments(self, daemon):
        return ["--set", "monitor.heartbeat_timeout=60s"] if daemon.role == "monitor" else []


@pytest.mark.skipif(not can_create_namespaces(), reason="needs user and network namespaces")
@pytest.mark.parametrize("change", ["create", "recreate", "update"])
def test_nodes_without_monitors_deny_no_new_right(start_cluster, tmp_path, change):
    cluster = start_cluster(cluster_type=ClusterWithLongHeartbeatTimeout, node_count=3)
    cluster.put_object("key", b"value")
    config_path = tmp_path / "user.toml"

    def get_object(timeout, **options):
        return cluster.run_cli("get", "default/key", "-", f"--timeout={timeout}",
                               config_path=config_path, **options).stdout

    if change != "create":
        cluster.run_cli("key", "create", "user", "--read=other", "--output", config_path)
        get_object("10s", expected_exit_code=ExitCode.DENIED)
    cluster.network.block_links(itertools.product(cluster.nodes, cluster.monitors))
    # These commands apply their change, and report that no node has confirmed it.
    unconfirmed = {"expected_exit_code": ExitCode.UNAVAILABLE}
    if change == "update":
        cluster.run_cli("key", "update", "user", "--read=default", "--timeout=2s", **unconfirmed)
    else:
        if change == "recreate":
            cluster.run_cli("key", "revoke", "user", "--timeout=2s", **unconfirmed)
            config_path.unlink()
        cluster.run_cli("key", "create", "user", "--read=default", "--output", config_path)

    get_object("2s", expected_exit_code=ExitCode.UNAVAILABLE)
    cluster.network.unblock_all_links()
    assert get_object("60s") == b"value"
