"""`reckon list` shows every acknowledged write during faults, and deletion by prefix is exact."""

from harness.processes import RECKON, ExitCode, start_process, wait_until


def list_versions(cluster, prefix):
    objects = cluster.query_json("list", f"default/{prefix}", "--timeout=60s")["objects"]
    return [(entry["key"], entry["version"]) for entry in objects]


def preload_objects(cluster, object_count):
    """Returns the common prefix of the new keys, in a pool that was empty."""
    cluster.run_cli(
        "bench", "--workload=get", "--objects", object_count, "--size=64", "--duration=100ms"
    )
    [prefix] = cluster.query_json("list", "default", "--delimiter=/")["common_prefixes"]
    return prefix


def test_listing_includes_acknowledged_writes_while_nodes_recover(cluster):
    prefix = preload_objects(cluster, 12_000)
    versions = dict(list_versions(cluster, prefix))
    assert len(versions) == 12_000
    for node in cluster.nodes:
        cluster.kill_daemons([node])
        # Two lost disks are the most that three replicas tolerate.
        cluster.wipe_directories([node] if node.id < 2 else [])
        for index in range(5):
            key = f"{prefix}new-{node.id}-{index}"
            versions[key] = cluster.put_object(key, b"content")
            deleted_key = max(versions)
            cluster.run_cli("delete", f"default/{deleted_key}", "--timeout=60s")
            del versions[deleted_key]
        assert list_versions(cluster, prefix) == sorted(versions.items())
        cluster.start_daemons([node])
        cluster.wait_until_joined([node])
        assert list_versions(cluster, prefix) == sorted(versions.items())


def test_pages_continue_after_keys_and_common_prefixes(cluster):
    for key in ["a/1", "a/2", "a0", "b/1"]:
        cluster.put_object(key, b"")
    names = []
    start_after = ""
    while start_after is not None:
        page = cluster.query_json(
            "list", "default", "--delimiter=/", "--limit=1", "--start-after", start_after
        )
        names += page["common_prefixes"] + [entry["key"] for entry in page["objects"]]
        start_after = page["next_start_after"]
    assert names == ["a/", "a0", "b/"]


def test_interrupted_deletion_by_prefix_resumes_and_spares_other_keys(cluster):
    prefix = preload_objects(cluster, 20_000)
    other_key = prefix.rstrip("/")
    other_version = cluster.put_object(other_key, b"content")
    arguments = ["delete", f"default/{prefix}", "--prefix"]
    cluster.run_cli("delete", "default/", "--prefix", expected_exit_code=ExitCode.USAGE)
    cluster.run_cli("delete", f"default/{other_key}", "--dry-run",
                    expected_exit_code=ExitCode.USAGE)
    assert cluster.query_json(*arguments, "--dry-run")["object_count"] == 20_000
    listed = list_versions(cluster, prefix)
    assert len(listed) == 20_000

    def is_first_key_deleted():
        stat = cluster.run_cli("stat", f"default/{listed[0][0]}", expected_exit_code=None)
        return stat.returncode == ExitCode.NOT_FOUND

    with start_process(RECKON, *arguments, "--config", cluster.config_path):
        wait_until(is_first_key_deleted, "the deletion to begin")
    cluster.kill_daemons(cluster.nodes[:1])
    assert cluster.query_json(*arguments)["object_count"] < 20_000
    assert list_versions(cluster, "") == [(other_key, other_version)]
