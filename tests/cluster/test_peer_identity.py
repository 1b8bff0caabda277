"""Replicas are on distinct servers, hosts and racks, or the cluster says that they are not."""

import os

from harness.processes import RECKON, ExitCode, run_command

FORWARDING_RULE = """
table ip forwarding {{
    chain output {{
        type nat hook output priority -100
        ip daddr {address} dnat to {target}
    }}
}}
"""


def test_forwarded_address_does_not_acknowledge_twice(start_routed_cluster):
    cluster = start_routed_cluster(monitor_count=1, node_count=3)
    primary, follower, unreachable = cluster.locate_replicas("key")
    rule = FORWARDING_RULE.format(address=cluster.network.ips[unreachable],
                                  target=cluster.network.ips[follower])
    run_command(*cluster.get_command_prefix(primary), "nft", "--file=-", stdin=rule.encode())

    # A large put opens new connections, to which the rule applies.
    marker = os.urandom(32)
    result = cluster.run_cli("put", "default/key", "-", "--timeout=3s",
                             stdin=marker + bytes(256 * 1024), expected_exit_code=None)

    holders = [node for node in cluster.nodes
               if any(marker in path.read_bytes()
                      for path in cluster.get_data_directory(node).glob("segment-*"))]
    assert result.returncode == ExitCode.UNAVAILABLE or holders == cluster.nodes
    assert "refused connection" in cluster.get_log_path(follower).read_text()


def test_running_host_cannot_join_a_second_rack(cluster, tmp_path):
    node = cluster.query_json("node", "show", 0)
    result = run_command(
        RECKON, "node", "run", "--config", cluster.directory / "node.toml", "--id=9",
        "--dir", tmp_path / "node", "--advertise", cluster.spare_address,
        "--host", node["host"], "--rack=other", expected_exit_code=ExitCode.USAGE)
    assert b"node 0 is running on the same host" in result.stderr


def test_health_shows_replicas_that_share_a_rack(cluster):
    cluster.run_cli("pool", "create", "wide", "--replicas=4", "--pgs=4")
    status = cluster.wait_for_status(lambda status: len(status["warnings"]) <= 1, "peering")
    assert status["health"] == "degraded"
    assert status["warnings"] == ['pool "wide" has 4 replicas in only 3 racks']


def test_key_of_running_daemons_is_not_revoked(cluster):
    for role, users in [("node", "nodes 0, 1, 2, 3, 4, 5"), ("monitor", "monitor 0, monitor 1")]:
        cluster.run_cli("key", "create", f"{role}-2", "--role", role)
        result = cluster.run_cli("key", "revoke", role, expected_exit_code=1)
        assert f"in use by {users}" in result.stderr.decode()
    cluster.put_object("key", b"value")
