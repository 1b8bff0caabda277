"""Streamed puts and gets are atomic under faults, use little memory and leave no chunks behind."""

import os
import signal
import subprocess

from harness.processes import (
    RECKON, TIMEOUT_S, ExitCode, is_sanitized, read_memory_bytes, start_process, wait_until,
)

MIB = 1 << 20
KEY = "film"


def start_stream(cluster, subcommand):
    return cluster.enter_context(start_process(
        RECKON, subcommand, f"default/{KEY}", "-", "--config", cluster.config_path,
        "--timeout=60s", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
    ))


def test_put_and_get_survive_the_loss_of_every_original_member(cluster):
    content = os.urandom(150 * MIB + 1)
    members = cluster.locate_replicas(KEY)
    put = start_stream(cluster, "put")
    for index, member in enumerate(members):
        put.stdin.write(content[index * 50 * MIB:(index + 1) * 50 * MIB])
        cluster.start_daemons(members[index - 1:index])
        cluster.kill_daemons([member])
    assert is_sanitized(put.pid) or read_memory_bytes(put.pid, "VmHWM") < 128 * MIB
    cluster.run_cli("stat", f"default/{KEY}", expected_exit_code=ExitCode.NOT_FOUND)
    errors = put.communicate(content[-1:], TIMEOUT_S)[1]
    assert put.returncode == 0, errors

    get = start_stream(cluster, "get")
    head = get.stdout.read(10 * MIB)
    cluster.kill_daemons(members[:1])
    is_identical = head + get.stdout.read() == content
    assert is_identical, get.stderr.read()


def test_killed_put_leaves_the_previous_version(cluster):
    cluster.put_object(KEY, b"previous")
    put = start_stream(cluster, "put")
    put.stdin.write(os.urandom(20 * MIB))
    put.kill()
    assert cluster.get_object(KEY) == b"previous"


def wait_until_old_chunks_are_released(cluster):
    for node in cluster.nodes:
        wait_until(
            lambda: cluster.read_metric(node, "reckon_store_live_bytes") < 3 * MIB,
            f"{node} to release the old chunks",
        )


def test_stalled_get_finishes_the_overwritten_version(cluster):
    old_content = os.urandom(30 * MIB)
    cluster.put_object(KEY, old_content)
    get = start_stream(cluster, "get")
    head = get.stdout.read(MIB)
    cluster.put_object(KEY, os.urandom(2 * MIB))
    wait_until(lambda: any(cluster.read_metric(node, "pg_chunks_retained_for_reader")
                           for node in cluster.nodes), "the end of the grace period")

    is_identical = head + get.stdout.read() == old_content
    assert is_identical, get.stderr.read()
    assert get.wait(TIMEOUT_S) == 0
    wait_until_old_chunks_are_released(cluster)


def test_stopped_get_fails_after_an_overwrite_releases_its_chunks(cluster):
    old_content = os.urandom(30 * MIB)
    cluster.put_object(KEY, old_content)
    get = start_stream(cluster, "get")
    head = get.stdout.read(MIB)
    # A stopped process does not renew its reader lease.
    get.send_signal(signal.SIGSTOP)
    cluster.put_object(KEY, os.urandom(2 * MIB))
    wait_until_old_chunks_are_released(cluster)
    get.send_signal(signal.SIGCONT)

    assert old_content.startswith(head + get.stdout.read())
    assert get.wait(TIMEOUT_S) == ExitCode.ERROR
    assert b"overwritten or deleted during the read" in get.stderr.read()


def test_get_replaces_its_output_file_only_on_success(cluster, tmp_path):
    content = os.urandom(3 * MIB)
    cluster.put_object(KEY, content)
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    path = output_directory / "file"
    path.write_bytes(b"previous")
    path.chmod(0o640)
    link = output_directory / "link"
    link.symlink_to(path)

    # The file size limit makes a write fail halfway through the transfer.
    failed_get = subprocess.run([
        "env", "--ignore-signal=XFSZ", "prlimit", f"--fsize={MIB}",
        RECKON, "get", f"default/{KEY}", link, "--config", cluster.config_path,
    ], timeout=TIMEOUT_S)
    assert failed_get.returncode == ExitCode.ERROR
    assert path.read_bytes() == b"previous"

    cluster.run_cli("get", f"default/{KEY}", link, "--range", f"{MIB - 1}-{2 * MIB}")
    assert path.read_bytes() == content[MIB - 1:2 * MIB + 1]
    assert path.stat().st_mode & 0o777 == 0o640
    assert sorted(output_directory.iterdir()) == [path, link]
