"""Pool names, keys and file names that a client must not take for others."""

import json
import os
import time

import pytest

from harness.processes import RECKON, ExitCode, run_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(monitor_count=1, node_count=3)


def test_pool_name_with_an_at_sign_selects_no_pool(reckon, cluster, python_client):
    cluster.put_object("live/1.ts", b"data")
    pool_id = cluster.query_json("locate", "default/key")["pg"].partition(".")[0]
    for name in (f"default@{pool_id}", "default@1080p", "default@"):
        result = cluster.run_cli("delete", f"{name}/live/", "--prefix",
                                 expected_exit_code=ExitCode.NOT_FOUND)
        assert f'"{name}" does not exist' in result.stderr.decode()
        for size in (1, 3 << 20):
            with pytest.raises(reckon.PoolNotFoundError):
                python_client.put(name, "live/1.ts", bytes(size))
    assert cluster.get_object("live/1.ts") == b"data"


@pytest.mark.parametrize("path", ["/dev/stdout", "/dev/fd/3", "/proc/thread-self/fd/3"])
def test_get_to_a_descriptor_continues_at_its_offset(cluster, tmp_path, path):
    cluster.put_object("key", b"data")
    get = f"{RECKON} get default/key {path} --config {cluster.config_path} 3>&1"
    output = tmp_path / "recording.ts"
    run_command("sh", "-ec", f"{{ printf a; {get}; printf b; }} >{output}; ({get}) >>{output}")
    assert output.read_bytes() == b"adatabdata"


def test_get_to_a_dangling_link_keeps_the_link(cluster, tmp_path):
    cluster.put_object("key", b"data")
    link = tmp_path / "current.ts"
    link.symlink_to(tmp_path / "absent.ts")
    result = cluster.run_cli("get", "default/key", link, expected_exit_code=ExitCode.ERROR)
    assert "symbolic link" in result.stderr.decode()
    assert link.is_symlink() and not link.exists()


def test_get_to_an_inherited_descriptor_of_the_parent_continues_at_its_offset(cluster, tmp_path):
    cluster.put_object("key", b"data")
    get = f"{RECKON} get default/key /proc/$$/fd/3 --config {cluster.config_path}"
    output = tmp_path / "recording.ts"
    run_command("sh", "-ec", f"exec 3>{output}; printf a >&3; {get}; printf b >&3")
    assert output.read_bytes() == b"adatab"


def test_get_to_a_descriptor_of_another_process_appends(cluster, tmp_path):
    cluster.put_object("key", b"data")
    output = tmp_path / "recording.ts"
    with output.open("ab", buffering=0) as file:
        file.write(b"a")
        cluster.run_cli("get", "default/key", f"/proc/{os.getpid()}/fd/{file.fileno()}")
        file.write(b"b")
    assert output.read_bytes() == b"adatab"


def test_json_listing_keeps_keys_that_are_not_utf8(cluster, python_client):
    keys = [b"caf\xc3\xa9", b"caf\xe8/1", b"caf\xe9", b"z\xed\xa0\x80\xff\"\n"]
    for key in keys:
        python_client.put("default", key, b"")
    listing = json.loads(cluster.run_cli("list", "default", "--json").stdout.decode())
    assert [os.fsencode(entry["key"]) for entry in listing["objects"]] == keys
    assert cluster.query_json("list", "default", "--limit=1")["next_start_after"] == "caf\u00e9"
    result = cluster.run_cli("list", "default", "--json", "--limit=2", expected_exit_code=None)
    assert result.returncode != 0 and b"not UTF-8" in result.stderr


def test_error_about_text_that_ends_in_incomplete_utf8(run_script):
    run_script("""
        expect_error(reckon.PoolNotFoundError, client.get, "caf\\udce9", "key")
    """)


@pytest.mark.parametrize("has_idle_thread", [False, True])
def test_small_writer_of_a_deleted_pool_does_not_commit_to_its_successor(
    reckon, cluster, python_client, has_idle_thread
):
    if has_idle_thread:
        python_client.open_writer("default", "key").finish()
        time.sleep(0.2)
    python_client.put("default", "key", b"")
    old_writer = python_client.open_writer("default", "old")
    old_writer.write(b"data")
    cluster.run_cli("pool", "delete", "default", "--delete-objects")
    cluster.run_cli("pool", "create", "default", "--pgs=4")
    # The client's cached map still has the deleted pool.
    with python_client.open_writer("default", "new") as new_writer:
        new_writer.write(b"data")
        cluster.wait_until_healthy()
    with pytest.raises(reckon.UnavailableError, match="deleted and created again"):
        old_writer.finish()
    assert list(python_client.list("default")) == ["new"]
