"""The operator's commands on an erasure-coded pool, following docs/erasure-coding.md."""

import random

import pytest

from harness.processes import ExitCode, wait_until

OBJECT_SIZE = 96 * 1024
OBJECTS = {f"coded/{index}": random.Random(index).randbytes(OBJECT_SIZE) for index in range(24)}
TOTAL_SIZE = OBJECT_SIZE * len(OBJECTS)


def get_pool(cluster):
    return next(pool for pool in cluster.query_json("pool", "list") if pool["name"] == "coded")


def get_error(cluster, *arguments, exit_code=ExitCode.USAGE):
    return cluster.run_cli(*arguments, expected_exit_code=exit_code).stderr.decode()


def check_objects(cluster):
    for key, content in OBJECTS.items():
        assert cluster.run_cli("get", key, "-", "--timeout=60s").stdout == content


def wait_for_success(cluster, *arguments):
    """For a command that needs the primaries' next comparison of their slots."""
    wait_until(lambda: cluster.run_cli(*arguments, expected_exit_code=None).returncode == 0,
               f"{arguments} to succeed")


def wait_for_all_shards(cluster):
    cluster.wait_for_status(lambda status: status["pgs"]["healthy"] == status["pgs"]["total"]
                            and status["pgs"]["min_spare_shard_count"] == 3, "every shard")


@pytest.fixture
def coded_cluster(start_cluster):
    """Has 9 nodes in 9 racks, and a pool that was converted to 4+3."""
    cluster = start_cluster("--racks=9", node_count=9)
    cluster.run_cli("pool", "create", "coded", "--pgs=8")
    for key, content in OBJECTS.items():
        cluster.run_cli("put", key, "-", "--timeout=60s", stdin=content)
    cluster.run_cli("pool", "set", "coded", "--erasure-code=4+3", "--min-coded-size=64KiB")
    wait_until(lambda: get_pool(cluster)["pending_encode_bytes"] == TOTAL_SIZE, "the backlog")
    assert get_pool(cluster)["stored_bytes"] == 3 * TOTAL_SIZE
    cluster.run_cli("pool", "set", "coded", "--encode-after=0")
    wait_until(lambda: get_pool(cluster)["coded_bytes"] == TOTAL_SIZE, "the encoding")
    return cluster


def test_refusals_give_the_reason(start_cluster):
    cluster = start_cluster("--racks=2", node_count=7)
    for option, reason in [("--erasure-code=8", "such as 8+3"),
                           ("--erasure-code=4+2", "at least 3 parity shards"),
                           ("--erasure-code=8+3", "needs 11 hosts"),
                           ("--erasure-code=4+3", "rack count: 2"),
                           ("--encode-after=1h", "pass --erasure-code")]:
        assert reason in get_error(cluster, "pool", "create", "coded", option)
    pool = cluster.query_json("pool", "create", "coded", "--erasure-code", " 3 + 3")
    assert (pool["erasure_code"], pool["encode_after_s"], pool["min_coded_size_bytes"]) == (
        "3+3", 86400, 256 * 1024)
    assert "cannot change" in get_error(cluster, "pool", "set", "coded", "--erasure-code=2+3")
    assert "could not place all its shards" in get_error(
        cluster, "node", "drain", "1", "--dry-run", exit_code=ExitCode.ERROR)


def test_drained_nodes_can_be_removed(coded_cluster):
    cluster = coded_cluster
    pool = get_pool(cluster)
    assert (pool["pending_encode_bytes"], pool["stored_bytes"]) == (0, TOTAL_SIZE * 7 // 4)
    assert cluster.query_json("node", "show", "0")["shard_set_count"] > 0
    cluster.run_cli("node", "drain", "0", "1")
    assert cluster.query_json("node", "show", "0")["shard_set_count"] == 0
    cluster.kill_daemons(cluster.nodes[:2])
    cluster.run_cli("node", "remove", "0", "1")
    wait_for_all_shards(cluster)
    cluster.kill_daemons(cluster.nodes[2:4])
    check_objects(cluster)


def test_lost_nodes_are_rebuilt(coded_cluster):
    cluster = coded_cluster
    wait_for_success(cluster, "node", "ok-to-stop", "0")
    cluster.kill_daemons(cluster.nodes[:2])
    status = cluster.wait_for_up_count(7)
    assert (status["health"], status["pgs"]["min_spare_shard_count"]) == ("degraded", 1)
    get_error(cluster, "node", "ok-to-stop", "2", exit_code=ExitCode.ERROR)
    wait_for_success(cluster, "node", "lost", "0", "1")
    wait_for_all_shards(cluster)
    cluster.kill_daemons(cluster.nodes[2:4])
    check_objects(cluster)


def test_monitor_recovery_keeps_the_shards(coded_cluster):
    cluster = coded_cluster
    cluster.kill_daemons(cluster.daemons)
    cluster.wipe_directories([*cluster.monitors[1:], cluster.nodes[0]])
    cluster.start_daemons(cluster.nodes[1:])
    cluster.run_cli("monitor", "recover", "--id=0", "--lost=0", "--admin-config",
                    cluster.config_path, "--dir", cluster.get_data_directory(cluster.monitors[0]),
                    config_path=cluster.directory / "monitor.toml")
    cluster.start_daemons(cluster.monitors)
    check_objects(cluster)
    wait_for_all_shards(cluster)
    cluster.kill_daemons(cluster.nodes[1:3])
    check_objects(cluster)


def test_redundant_quarantine_is_removed(coded_cluster):
    cluster = coded_cluster
    node = cluster.nodes[cluster.query_json("locate", "coded/0")["replicas"][0]]
    quarantine_path = cluster.get_data_directory(node) / "quarantine"
    cluster.kill_daemons([node])
    (quarantine_path / "1234567890").mkdir(parents=True)
    cluster.start_daemons([node])
    wait_until(lambda: not quarantine_path.exists(), "the removal")
