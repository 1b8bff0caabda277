"""A client with a stale map or a lost reply applies its write exactly once (P3)."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from harness.load import Load
from harness.processes import wait_until


def test_write_with_frozen_map_is_rejected_and_then_applied_once(cluster):
    cluster.run_cli("pool", "create", "load", "--pgs", 64)
    cluster.wait_until_healthy()
    # A separate pool, so that the versions in pool "default" count only this test's writes.
    load = Load(cluster, "--pool=load")
    put_object = cluster.start_interactive_client()
    first_reply = put_object("key", "first")

    old_primary = cluster.locate_replicas("key")[0]
    cluster.run_cli("node", "drain", old_primary.id)
    moved_epoch = cluster.query_json("status")["epoch"]
    for rack in ("rack0", "rack1", "rack2"):
        cluster.add_node(rack)
    epoch = cluster.wait_until_healthy()["epoch"]
    assert epoch >= moved_epoch + 3
    assert old_primary not in cluster.locate_replicas("key")

    second_reply = put_object("key", "second")

    assert second_reply["rejection_count"] > first_reply["rejection_count"]
    assert second_reply["epoch"] >= moved_epoch + 3
    assert second_reply["full_map_fetch_count"] == 0
    assert second_reply["monitor_request_count"] == first_reply["monitor_request_count"]
    assert second_reply["version"] == first_reply["version"] + 1 == cluster.get_version("key")
    assert cluster.get_object("key") == b"second"
    load.stop_and_check()


def test_retry_after_lost_reply_and_failover_returns_the_original_result(start_routed_cluster):
    cluster = start_routed_cluster()
    load = Load(cluster)
    put_object = cluster.start_interactive_client()
    # This opens the connection over which the next request still reaches the primary.
    first_reply = put_object("key", "first")
    primary = cluster.locate_replicas("key")[0]

    cluster.network.block_links(itertools.product(cluster.daemons, ["interactive"]))
    with ThreadPoolExecutor() as executor:
        pending_reply = executor.submit(put_object, "key", "unacknowledged")
        wait_until(lambda: cluster.get_object("key") == b"unacknowledged", "the put to commit")
        original_version = cluster.get_version("key")
        overwrite_version = cluster.put_object("key", b"overwritten")
        cluster.kill_daemons([primary])
        cluster.wait_for_up_count(len(cluster.nodes) - 1)
        assert not pending_reply.done()

        # The kernel would otherwise retransmit the reply from the killed primary's socket.
        survivors = [daemon for daemon in cluster.daemons if daemon != primary]
        cluster.network.unblock_links(itertools.product(survivors, ["interactive"]))
        reply = pending_reply.result()

    assert reply["retry_count"] > first_reply["retry_count"]
    assert reply["version"] == original_version
    assert cluster.get_object("key") == b"overwritten"
    assert cluster.get_version("key") == overwrite_version
    load.stop_and_check()
