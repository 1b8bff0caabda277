"""Exit codes and error messages of the command line."""

import json
import os
import re

import pytest

from harness.processes import RECKON, ExitCode, run_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=3)


def write_config(cluster, text):
    path = cluster.directory / "edited.toml"
    path.touch(mode=0o600)
    path.write_bytes(text.encode())
    return path


def get_node_error(cluster, config_path, node_id, directory, expected_exit_code=ExitCode.ERROR):
    """Runs a node that is expected to be refused, and checks that the cluster is unharmed."""
    cluster.put_object("key", b"content")
    result = run_command(
        RECKON, "node", "run", "--config", config_path, "--id", node_id, "--dir", directory,
        "--advertise", cluster.spare_address, "--rack=rack0", "--host=host0",
        expected_exit_code=expected_exit_code,
    )
    assert cluster.wait_until_healthy()["nodes"]["total"] == len(cluster.nodes)
    assert cluster.get_object("key") == b"content"
    return result.stderr.decode()


def test_invalid_arguments_exit_with_usage_and_change_nothing(cluster):
    version = cluster.put_object("key", b"content")
    for arguments in [
        ["copy"],
        ["put", "default/key"],
        ["put", "default", "-"],
        ["put", "default/", "-"],
        ["put", "default/" + "k" * 1025, "-"],
        ["put", "default/key", "-", "--timeout=10"],
        ["put", "default/key", "-", "--if-absent", "--if-version=1"],
        ["put", "default/key", "-", "--if-version=latest"],
        ["get", "default/key", "-", "--range=5-2"],
    ]:
        assert cluster.run_cli(*arguments, expected_exit_code=ExitCode.USAGE).stderr
    assert cluster.get_version("key") == version


def test_keys_and_contents_are_stored_unchanged(cluster):
    keys = ["a b+%20&", "../..", "é/日本語", "line\nbreak", "k" * 1024]
    sizes = [0, 1, 2**20, 2**20 + 1, 5 * 2**20]
    contents = dict(zip(keys, map(os.urandom, sizes)))
    for key, content in contents.items():
        cluster.put_object(key, content)
    for key, content in contents.items():
        assert cluster.get_object(key) == content
        assert cluster.run_cli("get", f"default/{key}", "-", "--range=0-9").stdout == content[:10]
        stat = cluster.query_json("stat", f"default/{key}")
        assert (stat["key"], stat["size_bytes"]) == (key, len(content))


def test_absent_object_or_pool_exits_with_not_found_and_keeps_the_output_file(cluster, tmp_path):
    cluster.put_object("key", b"content")
    cluster.run_cli("delete", "default/key")
    output_path = tmp_path / "output"
    output_path.write_text("existing")
    for name in ("default/key", "absent-pool/key"):
        for arguments in (["get", name, output_path], ["stat", name], ["delete", name]):
            cluster.run_cli(*arguments, expected_exit_code=ExitCode.NOT_FOUND)
    assert output_path.read_text() == "existing"


def test_failed_condition_or_unreadable_input_keeps_the_object(cluster, tmp_path):
    old_version = cluster.put_object("key", b"first")
    cluster.run_cli("put", "default/key", "-", f"--if-version={old_version}", stdin=b"second")
    for condition in ("--if-absent", f"--if-version={old_version}"):
        cluster.run_cli("put", "default/key", "-", condition, expected_exit_code=ExitCode.CONDITION)
    for path in (tmp_path / "absent", tmp_path):
        result = cluster.run_cli("put", "default/key", path, expected_exit_code=ExitCode.ERROR)
        assert bytes(path) in result.stderr
    assert cluster.get_object("key") == b"second"


def test_stopped_cluster_is_unavailable(cluster):
    cluster.run_launcher("stop")
    for arguments in (["status"], ["stat", "default/key"], ["put", "default/key", "-"]):
        cluster.run_cli(*arguments, "--timeout=1s", expected_exit_code=ExitCode.UNAVAILABLE)


def test_wrong_secret_or_unknown_key_is_denied(cluster):
    text = cluster.config_path.read_text()
    for edited_text in (re.sub("[0-9a-f]{64}", "0" * 64, text), text.replace('"admin"', '"other"')):
        path = write_config(cluster, edited_text)
        for arguments in (["status"], ["stat", "default/key"], ["pool", "list"]):
            result = cluster.run_cli(
                *arguments, config_path=path, expected_exit_code=ExitCode.DENIED
            )
            assert b"was refused" in result.stderr


def test_key_files_are_private_and_refused_otherwise(cluster):
    for name in ("admin.toml", "node.toml", "monitor.toml"):
        assert (cluster.directory / name).stat().st_mode & 0o777 == 0o600
    cluster.config_path.chmod(0o644)
    assert b"chmod 600" in cluster.run_cli("status", expected_exit_code=ExitCode.DENIED).stderr


def test_config_with_crlf_works_and_a_misspelled_key_names_its_line(cluster):
    text = cluster.config_path.read_text()
    path = write_config(cluster, "\N{BYTE ORDER MARK}" + text.replace("\n", "\r\n"))
    cluster.run_cli("status", config_path=path)
    path = write_config(cluster, "\nmonitor = 1\n" + text)
    result = cluster.run_cli("status", config_path=path, expected_exit_code=ExitCode.USAGE)
    assert f"{path}:2: monitor: unknown key" in result.stderr.decode()


def test_second_process_on_a_directory_is_refused(cluster):
    directory = cluster.get_data_directory(cluster.nodes[0])
    error = get_node_error(cluster, cluster.directory / "node.toml", 0, directory)
    assert "locked by another process" in error


def test_second_process_with_a_node_id_is_refused(cluster, tmp_path):
    error = get_node_error(cluster, cluster.directory / "node.toml", 0, tmp_path / "duplicate")
    assert "node 0" in error.splitlines()[-1]


def test_directory_or_key_of_another_cluster_is_refused(cluster, start_cluster, tmp_path):
    other = start_cluster(node_count=3)
    other.run_launcher("stop")
    config_path = cluster.directory / "node.toml"
    directory = other.get_data_directory(other.nodes[0])
    assert "belongs to" in get_node_error(cluster, config_path, 0, directory, ExitCode.USAGE)

    monitors_line = re.search("monitors = .*", config_path.read_text())[0]
    other_text = (other.directory / "node.toml").read_text()
    config_path = write_config(cluster, re.sub("monitors = .*", monitors_line, other_text))
    error = get_node_error(cluster, config_path, 3, tmp_path / "foreign", ExitCode.DENIED)
    assert "another cluster" in error


def test_bench_logs_wrong_replies_on_standard_error_and_prints_valid_json(cluster):
    result = cluster.run_cli(
        "bench", "--workload=get", "--prefix=absent", "--skip-preload", "--concurrency=1",
        "--duration=1s", "--json", expected_exit_code=ExitCode.ERROR,
    )
    assert json.loads(result.stdout)["wrong_count"] > 0
    assert b"wrong reply for key absent" in result.stderr
