"""Rolling upgrades from the previous release, and to the build from write_next_release.py."""

import json
import os
import signal
import subprocess
from functools import partial
from itertools import islice
from pathlib import Path

import pytest

from audit import static_objects
from harness.gateway import Gateway, create_credentials, expect_error
from harness.load import Load
from harness.local_cluster import LocalCluster
from harness.processes import RECKON, ExitCode, run_command, start_process, wait_until
from test_erasure_coding import MIB, enable_coding, wait_until_coded
from test_erasure_faults import restore_directories, save_directories
from test_format_fixtures import RestoredCluster, check_objects
from test_split import get_pool, wait_for_pg_count

ROOT = Path(__file__).parents[2]
PREVIOUS_DIRECTORY = ROOT / "build-release-0.4"
PREVIOUS_RECKON = PREVIOUS_DIRECTORY / "reckon"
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
# Counts up in one object. Prints the last acknowledged count, and the error that ends the loop.
COUNTING_CLIENT_PROGRAM = """
import itertools, json, sys, reckon
with reckon.Client(sys.argv[1]) as client:
    for count in itertools.count():
        try:
            client.put("default", "count", b"%d" % count, timeout=30)
        except reckon.Error as error:
            is_unknown = isinstance(error, reckon.OutcomeUnknownError)
            print(json.dumps([count - 1, is_unknown, str(error)]))
            break
"""
# Has the map before it stops itself. Prints the result of each call after SIGCONT.
STOPPING_CLIENT_PROGRAM = """
import os, signal, sys, reckon
clients = [reckon.Client(sys.argv[1]) for _ in range(4)]
for client in clients:
    client.get("default", "key", timeout=60)
os.kill(os.getpid(), signal.SIGSTOP)
for client, call in zip(clients, [
    lambda client: client.get("default", "key"), lambda client: client.stat("default", "absent"),
    lambda client: list(client.list("default")), lambda client: client.delete("default", "key"),
]):
    try:
        print("result", call(client))
    except reckon.Error as error:
        print(error)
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


def check_clients(cluster, gateways, stored_objects):
    """Each client reads what the others have written, in this phase and in the earlier ones."""
    run_command("env", f"PYTHONPATH={PREVIOUS_DIRECTORY / 'python'}", "/usr/bin/python3", "-B",
                "-c", PYTHON_CLIENT_PROGRAM, cluster.config_path)
    programs = [PREVIOUS_RECKON, RECKON]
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
        reports_witnesses = False

        def run_launcher(self, subcommand, *arguments):
            run_command(program, "cluster", subcommand, "--dir", self.directory, *arguments)

    return start_cluster(*arguments, cluster_type=ReleasedCluster, **options)


@pytest.mark.parametrize("downgrades", [False, True])
def test_replaced_parts_beside_the_previous_release(start_cluster, downgrades):
    previous = PREVIOUS_RECKON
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
        # A primary of this release collects each first part, and a member of 0.4 confirms that.
        wait_until(lambda: count_collected_chunks() == 2 * len(keys), "the replaced parts to go")
    for index, complete_upload in enumerate(completions):
        complete_upload(s3_clients[index % 2])
    if downgrades:
        # Release 0.4 collects the first part of each upload.
        wait_until(lambda: count_collected_chunks() >= 2 * len(keys), "the replaced parts to go")
    for key, content in contents.items():
        assert cluster.get_object(key) == content


@pytest.mark.parametrize("load_release", ["previous", "current"])
def test_upgrade_from_the_previous_release(start_cluster, load_release):
    previous = PREVIOUS_RECKON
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
        check_clients(cluster, gateways, stored_objects)
        cluster.run_cli("scrub", "start")
        wait_until(lambda: all(node["state"] == "idle" for node in get_scrub_status()["nodes"]),
                   "the scrub")
        assert get_scrub_status()["damaged_objects"] == []
        cluster.wait_until_healthy()

    check_clients(cluster, gateways, stored_objects)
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


def test_clients_of_the_previous_release_read_coded_objects(start_cluster):
    cluster = start_cluster("--racks=7", node_count=7)
    gateway = Gateway(cluster, program=PREVIOUS_RECKON)
    s3 = gateway.create_client()
    objects = {"inline": os.urandom(700_001), "chunked": os.urandom(3 * MIB)}
    for key, content in objects.items():
        s3.put_object(Bucket="default", Key=key, Body=content)

    def run_previous_cli(*arguments):
        return run_command(PREVIOUS_RECKON, *arguments, "--config", cluster.config_path).stdout

    def describe_objects():
        return ([run_previous_cli("stat", f"default/{key}", "--json") for key in objects],
                run_previous_cli("list", "default", "--json"),
                s3.list_objects_v2(Bucket="default")["Contents"])

    description = describe_objects()
    enable_coding(cluster)
    wait_until_coded(cluster, objects.values())
    assert describe_objects() == description
    for key, content in objects.items():
        assert run_previous_cli("get", f"default/{key}", "-") == content
        response = s3.get_object(Bucket="default", Key=key, Range="bytes=1000-600000")
        assert response["Body"].read() == content[1000:600_001]
        s3.put_object_acl(Bucket="default", Key=key, ACL="private")
        assert s3.get_object(Bucket="default", Key=key)["Body"].read() == content
    wait_until_coded(cluster, objects.values())
    for key in objects:
        assert gateway.send_signed_request("PUT", f"/default/{key}", b"next").status == 200
        assert run_previous_cli("get", f"default/{key}", "-") == b"next"


def test_previous_release_never_widens_a_narrow_key(start_cluster):
    cluster = start_released_cluster(start_cluster, PREVIOUS_RECKON, monitor_count=1, node_count=3)
    config_path = cluster.directory / "user.toml"
    rights = ("--read=default/own/", "--write=default/own/", "--no-delete")
    cluster.put_object("other", b"secret")
    cluster.run_cli("key", "create", "wide", "--write=default")
    for daemons in ([], cluster.daemons):
        for daemon in daemons:
            restart_daemon(cluster, daemon, RECKON)
        cluster.wait_until_healthy()
        for command in (["create", "user"], ["update", "wide"]):
            result = cluster.run_cli("key", *command, *rights, expected_exit_code=ExitCode.USAGE)
            assert b"cluster finalize" in result.stderr
    cluster.run_cli("cluster", "finalize")
    credentials = create_credentials(cluster, "user", *rights, "--output", config_path)

    def run_previous_cli(*arguments, **options):
        return run_command(PREVIOUS_RECKON, *arguments, "--config", config_path, **options).stdout

    content = os.urandom(3 * MIB)
    run_previous_cli("put", "default/own/a", "-", stdin=content)
    run_previous_cli("put", "default/own/a", "-", stdin=content, expected_exit_code=ExitCode.DENIED)
    run_previous_cli("get", "default/other", "-", expected_exit_code=ExitCode.DENIED)
    s3 = Gateway(cluster, program=PREVIOUS_RECKON).create_client(credentials)
    for operation in (s3.get_object, s3.put_object, s3.delete_object):
        for key in ("other", "own/a"):
            with expect_error("AccessDenied"):
                operation(Bucket="default", Key=key)
    assert run_previous_cli("get", "default/own/a", "-") == content


def test_unfinalized_cluster_is_refused_while_it_runs_and_opened_once_it_stops(start_cluster):
    """Release 0.4 runs the directories of 0.3 at feature level 3."""
    class UnfinalizedCluster(RestoredCluster):
        def run_launcher(self, subcommand, *arguments):
            run_command(PREVIOUS_RECKON, "cluster", subcommand, "--dir", self.directory, *arguments)

    cluster = start_cluster("0.3.0-degraded.tar.xz", cluster_type=UnfinalizedCluster, node_count=4)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    cluster.wait_until_healthy()
    refusal = "has feature level 3, but this release needs at least 4"
    for daemon in (cluster.monitors[0], cluster.nodes[0]):
        restart_daemon(cluster, daemon, RECKON, expected_exit_code=None)
        wait_until(lambda: refusal in cluster.get_log_path(daemon).read_text(),
                   f"{daemon} to refuse the cluster")
        restart_daemon(cluster, daemon, PREVIOUS_RECKON)
        cluster.wait_until_healthy()
    put = cluster.run_cli("put", "default/refused", "-", "--timeout=2s",
                          expected_exit_code=ExitCode.UNAVAILABLE)
    assert refusal.encode() in put.stderr
    assert cluster.query_json("map", "show")["settings"]["feature_level"] == 3

    # Node 0 would keep running beside the new monitors.
    cluster.kill_daemons(cluster.monitors + cluster.nodes[1:])
    run_command(RECKON, "cluster", "restart", "--dir", cluster.directory, "--monitor", 0, 1, 2,
                expected_exit_code=None)
    wait_until(lambda: any("node 0 runs an earlier release" in cluster.get_log_path(m).read_text()
                           for m in cluster.monitors), "a monitor to name node 0")

    cluster.kill_daemons(cluster.daemons)
    run_command(RECKON, "cluster", "start", "--dir", cluster.directory)
    assert cluster.query_json("map", "show")["settings"]["feature_level"] == 4
    cluster.run_cli("delete", "default/pending")
    check_objects(cluster, expected)


def test_zone_pool_excludes_previous_clients_only_on_command(start_cluster):
    cluster = start_released_cluster(start_cluster, PREVIOUS_RECKON)
    old_client = cluster.enter_context(start_process(
        "env", f"PYTHONPATH={PREVIOUS_DIRECTORY / 'python'}", "/usr/bin/python3", "-B", "-c",
        COUNTING_CLIENT_PROGRAM, cluster.config_path, stdout=subprocess.PIPE))

    def get_refusal():
        return cluster.run_cli("pool", "create", "zones", "--failure-domain=zone",
                               expected_exit_code=ExitCode.USAGE).stderr.decode()

    def run_old_command(*arguments, **options):
        return run_command(PREVIOUS_RECKON, *arguments, "--config", cluster.config_path, **options)

    assert "reckon cluster finalize" in get_refusal()
    # The daemons get their labels with the new release, and need no second restart.
    layout_path = cluster.directory / "cluster.toml"
    old_layout = layout_path.read_text()
    zones = [f"zone{node.id % 3}" for node in cluster.nodes]
    layout_path.write_text(f"{old_layout}node_zones = {json.dumps(zones)}\nzone_count = 3\n")
    for daemon in cluster.nodes[:3] + cluster.monitors + cluster.nodes[3:]:
        restart_daemon(cluster, daemon, RECKON)
        cluster.wait_until_healthy()
    layout_path.write_text(old_layout)
    assert cluster.query_json("status")["zones"] == []

    cluster.run_cli("cluster", "finalize")
    assert [node["zone"] for node in cluster.query_json("node", "list")] == zones
    assert "run `reckon cluster require-client-level 5`" in get_refusal()
    assert cluster.query_json("pool", "create", "racks")["failure_domain"] == "rack"
    for setting in ("--pgs=512", "--autoscale=on"):
        refusal = cluster.run_cli("pool", "set", "default", setting,
                                  expected_exit_code=ExitCode.USAGE)
        assert b"run `reckon cluster require-client-level 5`" in refusal.stderr
    assert not any(pool["autoscale"] for pool in cluster.query_json("pool", "list"))
    run_old_command("put", "racks/key", "-", "--timeout=60s")
    assert old_client.poll() is None

    cluster.run_cli("cluster", "require-client-level", 5)
    assert cluster.query_json("pool", "create", "zones")["failure_domain"] == "zone"
    last_count, is_unknown, message = json.loads(old_client.communicate(timeout=60)[0])
    assert "upgrade this program" in message
    assert last_count <= int(cluster.get_object("count")) <= last_count + is_unknown
    for arguments in (["get", "default/count", "-"], ["put", "zones/key", "-"], ["status"]):
        result = run_old_command(*arguments, expected_exit_code=ExitCode.ERROR)
        assert b"upgrade this program" in result.stderr and result.stdout == b""


def test_previous_clients_with_a_map_from_before_a_split_get_no_answer(cluster):
    cluster.put_object("key", b"old")
    gateway = Gateway(cluster, program=PREVIOUS_RECKON)
    assert gateway.send_signed_request("GET", "/default/key").content == b"old"
    client = cluster.enter_context(start_process(
        "env", f"PYTHONPATH={PREVIOUS_DIRECTORY / 'python'}", "/usr/bin/python3", "-B", "-c",
        STOPPING_CLIENT_PROGRAM, cluster.config_path, stdout=subprocess.PIPE, text=True))
    os.waitpid(client.pid, os.WUNTRACED)
    gateway.process.send_signal(signal.SIGSTOP)
    cluster.run_cli("pool", "set", "default", "--pgs=256")
    wait_for_pg_count(cluster, 256)
    cluster.put_object("key", b"new")

    for process in (client, gateway.process):
        process.send_signal(signal.SIGCONT)
    lines = client.communicate(timeout=60)[0].splitlines()
    assert ["upgrade this program" in line for line in lines] == [True] * 4, lines
    assert gateway.process.wait(60) == ExitCode.ERROR
    assert "upgrade this program" in gateway.log_path.read_text()
    assert cluster.get_object("key") == b"new"


def test_pool_of_the_previous_release_converts_to_zones_and_coding_and_splits(start_cluster):
    cluster = start_released_cluster(start_cluster, PREVIOUS_RECKON, "--racks=9", node_count=9)

    def run_static_action(program, *arguments):
        return run_command("env", f"PYTHONPATH={program.parent / 'python'}", "/usr/bin/python3",
                           "-B", static_objects.__file__, *arguments, cluster.config_path,
                           cluster.directory / "static-objects.json")

    run_static_action(PREVIOUS_RECKON, "write", "--objects=3000")
    s3 = Gateway(cluster, program=PREVIOUS_RECKON).create_client()
    upload = {"Bucket": "default", "Key": "upload"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    part = os.urandom(2 * MIB)
    etag = s3.upload_part(**upload, PartNumber=1, Body=part)["ETag"]
    load = Load(cluster, "--timeout=30s", "--size=5000", rate=300, program=PREVIOUS_RECKON)
    for program in (RECKON, PREVIOUS_RECKON):
        roll_daemons(cluster, load, cluster.daemons, program)
        run_static_action(PREVIOUS_RECKON, "check")
    # This directory predates every change of the format.
    save_directories(cluster, cluster.nodes[:1])
    cluster.run_launcher = partial(LocalCluster.run_launcher, cluster)
    layout_path = cluster.directory / "cluster.toml"
    zones = [f"zone{node.id % 3}" for node in cluster.nodes]
    layout_path.write_text(f"{layout_path.read_text()}node_zones = {json.dumps(zones)}\n"
                           "zone_count = 3\n")
    roll_daemons(cluster, load, cluster.daemons, RECKON)
    cluster.run_cli("cluster", "finalize")
    load.wait_for_writes()
    run_static_action(PREVIOUS_RECKON, "check")
    assert load.stop_and_check()["error_count"] == 0

    (cluster.directory / "load-ready").unlink()
    load.history_path.unlink()
    load = Load(cluster, "--timeout=30s", "--size=5000", rate=300)
    cluster.run_cli("cluster", "require-client-level", 5)
    cluster.run_cli("pool", "set", "default", "--failure-domain=zone", "--pgs=128")
    wait_until(lambda: get_pool(cluster)["state"] == "active", "the conversion")
    cluster.run_cli("pool", "set", "default", "--erasure-code=4+3", "--encode-after=0",
                    "--min-coded-size=4KiB", "--pgs=512")
    wait_for_pg_count(cluster, 512)
    assert load.stop_and_check()["error_count"] == 0
    Gateway(cluster).create_client().complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    wait_until(lambda: get_pool(cluster)["pending_encode_bytes"] == 0, "the encoding")

    cluster.kill_daemons(cluster.nodes[:1])
    restore_directories(cluster, cluster.nodes[:1])
    cluster.start_daemons(cluster.nodes[:1])
    cluster.wait_until_healthy()
    cluster.kill_daemons(cluster.nodes[1::3])
    run_static_action(RECKON, "check")
    assert cluster.get_object("upload") == part
