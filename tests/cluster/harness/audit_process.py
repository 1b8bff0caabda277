"""Runs the clients of tests/audit against a cluster."""

import os
import sys
from pathlib import Path

from audit.recorder import get_time_ns
from audit.verification import count_results, read_records
from harness.gateway import Gateway
from harness.processes import CHECK_HISTORY, TIMEOUT_S, run_command, start_process, wait_until

TESTS_DIRECTORY = Path(__file__).parents[2]


def wait_for_puts(audit_process, output_directory):
    start_ns = get_time_ns()

    def has_every_interface_written():
        assert audit_process.poll() is None, "the audit exited early"
        return {"cpp", "python", "s3"} == {
            record["interface"] for record in read_records(output_directory)
            if (record["op"], record["result"]) == ("put", "ok") and record["start_ns"] > start_ns
        }

    wait_until(has_every_interface_written, "a put through each interface")


def start_audit(cluster, *arguments, uses_narrow_key=False):
    """Sets `cluster.audit_gateway`. A narrow key cannot serve `--life-cycle-clients`."""
    key_path = cluster.directory / "audit-key.json"
    config_path = cluster.directory / "audit.toml"
    right = "default/audit-" if uses_narrow_key else "*"
    key_path.write_bytes(cluster.run_cli("key", "create", "audit", "--read", right, "--write",
                                         right, "--output", config_path, "--json").stdout)
    output_directory = cluster.directory / "audit"
    gateway = Gateway(cluster, "gateway.bucket_pg_count=4")
    cluster.audit_gateway = gateway
    process = cluster.enter_context(start_process(
        *cluster.get_command_prefix("load"), sys.executable, "-m", "audit", *arguments,
        "--duration=86400", "--config", config_path if uses_narrow_key else cluster.config_path,
        "--gateway", gateway.url,
        "--s3-key", key_path, "--output-directory", output_directory,
        env={**os.environ, "PYTHONPATH": f"{TESTS_DIRECTORY}:{TESTS_DIRECTORY / 'cluster'}"},
    ))
    wait_for_puts(process, output_directory)
    return process, output_directory


def stop_and_check(cluster, process):
    def has_every_operation_succeeded():
        results = count_results(read_records(cluster.directory / "audit"))
        return all(counts["ok"] for counts in results.values()) and len(results) == len(
            {interface for interface, _ in results}) * len({op for _, op in results})

    wait_until(has_every_operation_succeeded, "each operation to succeed through each interface")
    process.terminate()
    assert process.wait(TIMEOUT_S) == 0
    run_command(CHECK_HISTORY, "--logs", *map(cluster.get_log_path, cluster.daemons))
