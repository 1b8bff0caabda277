"""Changes of a pool's replica count, following docs/pools.md."""

from harness.load import Load
from harness.processes import ExitCode, wait_until

KEY_COUNT = 30


def get_pool(cluster):
    return cluster.query_json("pool", "list")[0]


def count_stored_objects(cluster):
    return sum(node["usage"]["object_count"] for node in cluster.query_json("node", "list"))


def set_replica_count(cluster, count):
    pool = cluster.query_json("pool", "set", "default", "--replicas", count)
    assert (pool["target_replica_count"], pool["state"]) == (count, "converting")
    assert pool["replica_count"] != count
    wait_until(lambda: get_pool(cluster)["state"] == "active", f"replica count {count}")
    assert get_pool(cluster)["replica_count"] == count


def put_objects(cluster):
    for index in range(KEY_COUNT):
        cluster.put_object(f"key{index}", b"value")


def test_higher_count_under_load_survives_the_loss_of_all_former_copies(start_cluster):
    cluster = start_cluster("--racks=6", node_count=6)
    put_objects(cluster)
    former_members = cluster.locate_replicas("key0")
    load = Load(cluster, "--timeout=30s")
    set_replica_count(cluster, 4)
    assert load.stop_and_check()["error_count"] == 0

    cluster.kill_daemons(former_members)
    cluster.wipe_directories(former_members)
    for index in range(KEY_COUNT):
        assert cluster.get_object(f"key{index}") == b"value"


def test_lower_count_deletes_the_surplus_copies(start_cluster):
    cluster = start_cluster()
    put_objects(cluster)
    set_replica_count(cluster, 2)
    wait_until(lambda: count_stored_objects(cluster) == 2 * KEY_COUNT, "the deletions")
    assert len(cluster.locate_replicas("key0")) == 2
    for index in range(KEY_COUNT):
        assert cluster.get_object(f"key{index}") == b"value"


def test_reversed_decrease_is_reported_only_once_the_copies_are_back(start_cluster):
    cluster = start_cluster()
    put_objects(cluster)
    cluster.run_cli("pool", "set", "default", "--replicas=2")
    assert cluster.query_json("pool", "set", "default", "--replicas=3")["replica_count"] == 2
    wait_until(lambda: get_pool(cluster)["replica_count"] == 3, "replica count 3")
    assert get_pool(cluster)["state"] == "active"
    assert cluster.query_json("status")["pgs"]["min_copy_count"] == 3


def test_count_above_the_hosts_changes_nothing(start_cluster):
    cluster = start_cluster(node_count=3)
    result = cluster.run_cli("pool", "set", "default", "--replicas=4", "--protected=on",
                             expected_exit_code=ExitCode.USAGE)
    assert "cannot have 4 replicas on 3 hosts" in result.stderr.decode()
    pool = get_pool(cluster)
    assert (pool["target_replica_count"], pool["protected"]) == (3, False)
