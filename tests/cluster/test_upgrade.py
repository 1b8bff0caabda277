"""Rolling upgrades from earlier releases, and to the build from write_next_release.py."""

import os
import re
import tomllib
from itertools import islice
from pathlib import Path

import pytest

from harness.gateway import Gateway
from harness.load import Load
from harness.local_cluster import LocalCluster
from harness.processes import RECKON, ExitCode, run_command, wait_until

ROOT = Path(__file__).parents[2]
NEXT_RECKON = ROOT / "build-next-release/reckon"
ADDED_FIELD = b"next-release"
PYTHON_CLIENT_PROGRAM = """
import os, sys, reckon
with reckon.Client(sys.argv[1]) as client:
    for size in (100, 3 << 20):
        content = os.urandom(size)
        version = client.put("default", "python", content, timeout=30)
        assert client.get("default", "python", timeout=30) == content
        assert list(client.list("default", prefix="python")) == ["python"]
        client.delete("default", "python", if_version=version, timeout=30)
"""


def restart_daemon(cluster, daemon, program, **options):
    settings = ["--set=store.checkpoint_interval=1MiB"] if daemon.role == "node" else []
    return run_command(program, "cluster", "restart", "--dir", cluster.directory,
                       f"--{daemon.role}", daemon.id, *settings, **options)


def roll_daemons(cluster, load, daemons, program):
    for daemon in daemons:
        restart_daemon(cluster, daemon, program)
        assert Path(f"/proc/{cluster.get_pid(daemon)}/exe").samefile(program)
        cluster.wait_until_healthy()
        load.wait_for_writes(50)


def read_files(cluster, daemon, pattern):
    return {path: path.read_bytes() for path in cluster.get_data_directory(daemon).glob(pattern)}


def get_finalize_error(cluster, exit_code):
    return cluster.run_cli("cluster", "finalize", expected_exit_code=exit_code).stderr.decode()


def check_downgrade_is_refused(cluster, load, old_program, new_program):
    level = cluster.query_json("map", "show")["settings"]["feature_level"]
    for daemon, pattern in ((cluster.nodes[-1], "segment-*"), (cluster.monitors[0], "paxos-*")):
        cluster.kill_daemons([daemon])
        files = read_files(cluster, daemon, pattern)
        restart_daemon(cluster, daemon, old_program, expected_exit_code=None)
        load.wait_while_running(
            lambda: f"has feature level {level}" in cluster.get_log_path(daemon).read_text(),
            f"{daemon} to refuse its directory",
        )
        assert read_files(cluster, daemon, pattern) == files
        roll_daemons(cluster, load, [daemon], new_program)


def test_upgrade_downgrade_and_finalize_under_load(start_cluster):
    cluster = start_cluster("--racks=4", node_count=4)
    monitor, node = cluster.monitors[0], cluster.nodes[-1]
    level = cluster.query_json("map", "show")["settings"]["feature_level"]
    load = Load(cluster, "--timeout=30s")

    roll_daemons(cluster, load, cluster.daemons, NEXT_RECKON)
    for daemon, pattern in ((monitor, "paxos-log"), (node, "segment-*")):
        cluster.kill_daemons([daemon])
        assert any(ADDED_FIELD in data for data in read_files(cluster, daemon, pattern).values())
        assert f"{daemon.role} {daemon.id}" in get_finalize_error(cluster, ExitCode.ERROR)
        roll_daemons(cluster, load, [daemon], RECKON)
        assert f"{daemon.role} {daemon.id} supports" in get_finalize_error(cluster, ExitCode.ERROR)
        roll_daemons(cluster, load, [daemon], NEXT_RECKON)

    roll_daemons(cluster, load, cluster.daemons, RECKON)
    assert cluster.query_json("cluster", "finalize")["feature_level"] == level
    roll_daemons(cluster, load, reversed(cluster.daemons), NEXT_RECKON)
    assert cluster.query_json("cluster", "finalize")["feature_level"] == level + 1

    # Clients of this release continue, but its daemons stop before they change their files.
    assert cluster.query_json("map", "show")["settings"]["feature_level"] == level + 1
    check_downgrade_is_refused(cluster, load, RECKON, NEXT_RECKON)
    assert load.stop_and_check()["error_count"] == 0


def check_clients(cluster, previous_directory, gateways, stored_objects):
    """Each client reads what the others have written, in this phase and in the earlier ones."""
    run_command("env", f"PYTHONPATH={previous_directory / 'python'}", "/usr/bin/python3", "-B",
                "-c", PYTHON_CLIENT_PROGRAM, cluster.config_path)
    programs = [previous_directory / "reckon", RECKON]
    s3_clients = [gateway.create_client() for gateway in gateways]
    for s3 in s3_clients:
        s3.delete_object(Bucket="default", Key="absent")
        for size in (100, 9 << 20):
            key, content = f"s3/{len(stored_objects)}", os.urandom(size)
            s3.put_object(Bucket="default", Key="source", Body=content, ACL="private")
            s3.copy({"Bucket": "default", "Key": "source"}, "default", key)
            stored_objects[key] = content
    for key, content in stored_objects.items():
        for s3 in s3_clients:
            assert s3.get_object(Bucket="default", Key=key)["Body"].read() == content
        for program in programs:
            arguments = ["get", f"default/{key}", "-", "--config", cluster.config_path]
            assert run_command(program, *arguments).stdout == content
    for program in programs:
        for command in ("status", "pool list", "node list", "node show 0", "key list", "map show",
                        "log", "scrub status"):
            run_command(program, *command.split(), "--config", cluster.config_path)


def start_released_cluster(start_cluster, program, *arguments, **options):
    class ReleasedCluster(LocalCluster):
        def run_launcher(self, subcommand, *arguments):
            run_command(program, "cluster", subcommand, "--dir", self.directory, *arguments)

    return start_cluster(*arguments, cluster_type=ReleasedCluster, **options)


def test_background_work_beside_daemons_of_release_0_2(start_cluster):
    cluster = start_released_cluster(start_cluster, ROOT / "build-release-0.2/reckon", node_count=3)

    def upgrade_daemons(daemons):
        for daemon in daemons:
            restart_daemon(cluster, daemon, RECKON)
            cluster.wait_until_healthy()

    def count_events(name):
        return sum(cluster.read_metric(node, name) for node in cluster.nodes[:2])

    def list_warnings():
        return cluster.query_json("status")["warnings"]

    # A follower of this release forwards to a leader of the previous one.
    leader_id = cluster.query_json("status")["monitors"]["leader"]
    follower = next(monitor for monitor in cluster.monitors if monitor.id != leader_id)
    upgrade_daemons([follower, *cluster.nodes[:2]])
    forwarded_count = cluster.read_metric(follower, "monitor_request_forwarded")
    config = (cluster.directory / "admin.toml").read_text()
    address = tomllib.loads(config)["monitors"][follower.id]
    config_path = cluster.directory / "follower.toml"
    config_path.touch(mode=0o600)
    config_path.write_text(re.sub("(?m)^monitors = .*", f'monitors = ["{address}"]', config))
    cluster.run_cli("key", "list", config_path=config_path)
    assert cluster.read_metric(follower, "monitor_request_forwarded") > forwarded_count
    assert "cluster finalize" in list_warnings()[0]
    load_report = cluster.query_json("top")
    assert {"id": 2, "reason": "it needs release 0.3 or later"} in load_report["missing_nodes"]

    objects = {f"key{index}": os.urandom(1 << 20) + b"x" for index in range(20)}
    for key, content in objects.items():
        cluster.put_object(key, content[::-1])
        cluster.put_object(key, content)
    wait_until(lambda: count_events("pg_collection_postponed"), "a postponed collection")
    assert count_events("pg_chunk_collected") == 0

    cluster.kill_daemons(cluster.nodes[:1])
    cluster.wipe_directories(cluster.nodes[:1])
    upgrade_daemons(cluster.nodes[:1])
    assert count_events("pg_page_copied_twice") > 0

    cluster.run_cli("pool", "create", "other")
    cluster.run_cli("put", "other/key", "-", stdin=b"data")
    assert cluster.run_cli("pool", "delete", "other", expected_exit_code=None).returncode != 0
    cluster.run_cli("delete", "other/key")
    cluster.run_cli("pool", "delete", "other")

    upgrade_daemons(cluster.monitors + cluster.nodes[2:])
    wait_until(lambda: count_events("pg_chunk_collected"), "the collection to resume")
    cluster.run_cli("cluster", "finalize")
    assert list_warnings() == []
    for key, content in objects.items():
        assert cluster.get_object(key) == content


@pytest.mark.parametrize("downgrades", [False, True])
def test_replaced_parts_beside_the_previous_release(start_cluster, downgrades):
    previous = ROOT / "build-release-0.3/reckon"
    cluster = start_released_cluster(start_cluster, previous, node_count=3)
    s3_clients = [Gateway(cluster, program=program).create_client()
                  for program in (previous, RECKON)]

    def restart_nodes(nodes, program):
        for node in nodes:
            restart_daemon(cluster, node, program)
        cluster.wait_until_healthy()

    def start_upload(key, writers):
        """Each of `writers` replaces the only part. Returns a function that completes it."""
        upload = {"Bucket": "default", "Key": key}
        upload["UploadId"] = s3_clients[0].create_multipart_upload(**upload)["UploadId"]
        for s3 in writers:
            content = os.urandom(1 << 20) + b"x"
            etag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
        contents[key] = content
        return lambda s3: s3.complete_multipart_upload(
            **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})

    def count_collected_chunks():
        return sum(cluster.read_metric(node, "pg_chunk_collected") for node in cluster.nodes)

    restart_nodes(cluster.nodes[:2], RECKON)
    keys = list(islice((key for key in map(str, range(100))
                        if cluster.locate_replicas(key)[0] != cluster.nodes[2]), 4))
    contents = {}
    completions = [start_upload(key, [s3_clients[1], s3_clients[index // 2]])
                   for index, key in enumerate(keys)]
    if downgrades:
        restart_nodes(cluster.nodes[:2], previous)
    else:
        # A primary of this release collects each first part, and a member of 0.3 confirms that.
        wait_until(lambda: count_collected_chunks() == 2 * len(keys), "the replaced parts to go")
    for index, complete_upload in enumerate(completions):
        complete_upload(s3_clients[index % 2])
    if downgrades:
        # Release 0.3 deletes at least the part record and one commit record of each upload.
        wait_until(lambda: count_collected_chunks() >= 2 * len(keys), "the part records to go")
    for key, content in contents.items():
        assert cluster.get_object(key) == content


@pytest.mark.parametrize("load_release", ["previous", "current"])
def test_upgrade_from_the_previous_release(start_cluster, load_release):
    previous_directory = ROOT / "build-release-0.3"
    previous = previous_directory / "reckon"
    cluster = start_released_cluster(start_cluster, previous, "--racks=4", node_count=4)
    level = cluster.query_json("map", "show")["settings"]["feature_level"]
    load_program = previous if load_release == "previous" else RECKON
    load = Load(cluster, "--timeout=30s", program=load_program)
    gateways = [Gateway(cluster, program=program) for program in (previous, RECKON)]
    stored_objects = {}

    def get_scrub_status():
        return cluster.query_json("scrub", "status")

    def roll_and_check(daemons, program):
        roll_daemons(cluster, load, daemons, program)
        check_clients(cluster, previous_directory, gateways, stored_objects)
        cluster.run_cli("scrub", "start")
        wait_until(lambda: all(node["state"] == "idle" for node in get_scrub_status()["nodes"]),
                   "the scrub")
        assert get_scrub_status()["damaged_objects"] == []
        cluster.wait_until_healthy()

    check_clients(cluster, previous_directory, gateways, stored_objects)
    roll_and_check(cluster.monitors + cluster.nodes[:2], RECKON)
    assert "node 2 supports only" in get_finalize_error(cluster, ExitCode.ERROR)
    roll_and_check(cluster.nodes[2:], RECKON)
    roll_and_check(cluster.monitors + cluster.nodes[:2], previous)
    roll_and_check(cluster.nodes[2:], previous)
    roll_and_check(cluster.daemons, RECKON)
    assert cluster.query_json("cluster", "finalize")["feature_level"] == level + 1
    check_downgrade_is_refused(cluster, load, previous, RECKON)
    roll_and_check([], RECKON)
    assert load.stop_and_check()["error_count"] == 0
