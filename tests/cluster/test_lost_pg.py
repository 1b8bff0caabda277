"""A pg whose every disk was given up."""

import pytest

from harness.processes import ExitCode, wait_until


@pytest.mark.parametrize("replaces_disks", [False, True])
def test_requests_for_a_lost_pg_fail_without_a_timeout(start_cluster, replaces_disks):
    cluster = start_cluster(node_count=9)
    cluster.put_object("key", b"value")
    pg = cluster.query_json("locate", "default/key")["pg"]
    members = cluster.locate_replicas("key")
    intact_key = next(key for key in map(str, range(100))
                      if not set(cluster.locate_replicas(key)) & set(members))
    cluster.put_object(intact_key, b"intact")
    cluster.kill_daemons(members)
    wait_until(lambda: cluster.query_json("status", expected_exit_code=None)["nodes"]["up"] == 6,
               "the members to be down")
    waiting = cluster.run_cli("get", "default/key", "-", "--timeout=2s",
                              expected_exit_code=ExitCode.UNAVAILABLE)
    assert b"timed out" in waiting.stderr and b"is lost" not in waiting.stderr

    cluster.run_cli("node", "lost", *(node.id for node in members), "--accept-data-loss")
    if replaces_disks:
        cluster.wipe_directories(members)
        cluster.start_daemons(members)
        cluster.wait_until_joined(members)
    for command in ("get default/key -", "put default/key -", "list default"):
        arguments = command.split()
        error = cluster.run_cli(*arguments, "--timeout=60s",
                                expected_exit_code=ExitCode.UNAVAILABLE).stderr.decode()
        assert "timed out" not in error and "may have been applied" not in error
        assert f"pg {pg} is lost" in error or arguments[0] == "list" and " is lost" in error
    assert cluster.get_object(intact_key) == b"intact"
