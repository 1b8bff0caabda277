"""A pg whose every disk was given up."""

import re

import pytest

from harness.processes import RECKON, ExitCode, run_command, wait_until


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


def test_reset_reopens_a_lost_pg_and_keeps_a_disk_that_returns(start_cluster):
    cluster = start_cluster(node_count=9)
    for _ in range(3):
        cluster.put_object("key", b"old")
    old_version = cluster.query_json("stat", "default/key")["version"]
    pg = cluster.query_json("locate", "default/key")["pg"]
    members = cluster.locate_replicas("key")

    def get_reset_error(*arguments, exit_code=ExitCode.ERROR):
        return cluster.run_cli("pg", "reset", *arguments,
                               expected_exit_code=exit_code).stderr.decode()

    assert "--accept-data-loss" in get_reset_error(pg, exit_code=ExitCode.USAGE)
    assert "POOL.PG" in get_reset_error("17", "--accept-data-loss", exit_code=ExitCode.USAGE)
    for name in ("absent.0", "default.99999"):
        get_reset_error(name, "--accept-data-loss", exit_code=ExitCode.NOT_FOUND)
    cluster.kill_daemons(members)
    wait_until(lambda: cluster.query_json("status", expected_exit_code=None)["nodes"]["up"] == 6,
               "the members to be down")
    cluster.run_cli("node", "lost", members[0].id, members[1].id, "--accept-data-loss")
    assert f"node {members[2].id} may have its data" in get_reset_error(pg, "--accept-data-loss")

    cluster.run_cli("node", "lost", members[2].id, "--accept-data-loss")
    while blocked_pgs := [
            warning for warning in cluster.query_json("status", expected_exit_code=None)["warnings"]
            if " blocked: " in warning]:
        cluster.run_cli("pg", "reset", *re.findall(r"\d+\.\d+", blocked_pgs[0]),
                        "--accept-data-loss")
    cluster.run_cli("get", "default/key", "-", expected_exit_code=ExitCode.NOT_FOUND)
    assert cluster.run_cli("list", "default").stdout == b""
    cluster.put_object("key", b"new")
    assert cluster.query_json("stat", "default/key")["version"] > old_version
    assert "is not lost" in get_reset_error(f"default.{pg.split('.')[1]}", "--accept-data-loss")

    # The launcher fails if the refused node exits before the launcher has read its pid file.
    run_command(RECKON, "cluster", "restart", "--dir", cluster.directory, "--node", members[0].id,
                expected_exit_code=None)
    wait_until(lambda: "from before `reckon pg reset`"
               in cluster.get_log_path(members[0]).read_text(), "the refusal")
    cluster.wipe_directories(members[1:])
    cluster.start_daemons(members[1:])
    cluster.wait_until_joined(members[1:])
    cluster.wait_for_status(lambda status: status["health"] == "ok", "health ok")
    assert cluster.get_object("key") == b"new"
