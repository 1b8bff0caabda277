"""The C++, Python and S3 clients see one linearizable store during faults (P1-P4, P8).

RECKON_FAULT_SEEDS and RECKON_FAULT_ROUNDS lengthen the campaign, as in test_random_faults.py.
"""

import os
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from audit.recorder import get_time_ns
from audit.verification import find_violations, read_records
from harness.faults import FaultInjector
from harness.gateway import Gateway
from harness.processes import (
    BUILD_DIRECTORY, CHECK_HISTORY, TIMEOUT_S, run_command, start_process, wait_until,
)

TESTS_DIRECTORY = Path(__file__).parents[1]
SEED_COUNT = int(os.environ.get("RECKON_FAULT_SEEDS", 1))
ROUND_COUNT = int(os.environ.get("RECKON_FAULT_ROUNDS", 3))
# With the defaults, a short run has no index checkpoint, scrub or tombstone purge.
FREQUENT_MAINTENANCE = """
[store]
checkpoint_interval = "2MiB"
scrub_interval = "3s"

[node]
purge_interval = "2s"
"""


def wait_for_puts(audit_process, output_directory):
    start_ns = get_time_ns()

    def has_every_interface_written():
        assert audit_process.poll() is None, "the audit exited early"
        return {"cpp", "python", "s3"} == {
            record["interface"] for record in read_records(output_directory)
            if (record["op"], record["result"]) == ("put", "ok") and record["start_ns"] > start_ns
        }

    wait_until(has_every_interface_written, "a put through each interface")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_all_interfaces_stay_linearizable_during_faults(start_routed_cluster, seed):
    cluster = start_routed_cluster()
    with (cluster.directory / "node.toml").open("a") as config:
        config.write(FREQUENT_MAINTENANCE)
    # This restarts every node, which applies the configuration.
    injector = FaultInjector(cluster, f"audit-{seed}")
    key_path = cluster.directory / "audit-key.json"
    key_path.write_bytes(
        cluster.run_cli("key", "create", "audit", "--read=*", "--write=*", "--json").stdout
    )
    output_directory = cluster.directory / "audit"
    process = cluster.enter_context(start_process(
        *cluster.get_command_prefix("load"), sys.executable, "-m", "audit", "--clients=3",
        "--duration=86400", "--config", cluster.config_path, "--gateway", Gateway(cluster).url,
        "--s3-key", key_path, "--output-directory", output_directory,
        env={**os.environ, "PYTHONPATH": f"{TESTS_DIRECTORY}:{TESTS_DIRECTORY / 'cluster'}"},
    ))
    wait_for_puts(process, output_directory)
    for _ in range(ROUND_COUNT):
        injector.run_round(fault_count=8)
        wait_for_puts(process, output_directory)

    process.terminate()
    assert process.wait(TIMEOUT_S) == 0
    run_command(CHECK_HISTORY, "--logs", *map(cluster.get_log_path, cluster.daemons))


PUT_A = {"op": "put", "value": "a", "size": 1}
PUT_B = {"op": "put", "value": "b", "size": 1}
GET_A = {"op": "get", "value": "a"}
GET_B = {"op": "get", "value": "b"}
DELETE = {"op": "delete"}
LIST_A = {"op": "list", "key": "p/", "entries": {"p/k": {"value": "a", "size": 1}}}


@pytest.mark.parametrize("calls, expected_text", [
    ([DELETE, PUT_A, LIST_A, {**GET_A, "version": 7}, {**PUT_B, "if_value": "a"}, GET_B], None),
    ([PUT_A, PUT_B, GET_A], "not linearizable"),
    ([PUT_A, DELETE, GET_A], "not linearizable"),
    ([PUT_A, {"op": "get", "result": "not_found"}], "not linearizable"),
    ([PUT_A, {**PUT_B, "if_absent": True}, GET_B], "not linearizable"),
    ([PUT_A, DELETE, {**PUT_B, "if_value": "a"}, GET_B], "not linearizable"),
    ([PUT_A, {**LIST_A, "entries": {}}, GET_A], "not linearizable"),
    ([PUT_A, PUT_B, LIST_A, GET_B], "not linearizable"),
    ([{**PUT_A, "result": "refused"}, GET_A], "no put had written"),
    ([PUT_A, {**GET_A, "version": 1}, {**GET_A, "version": 2}], "applied twice"),
    ([PUT_A, LIST_A], "could not be read after the load"),
    ([{**PUT_A, "size": 2}, LIST_A, GET_A], "no put has the tag and size"),
    ([{**PUT_A, "client_epoch": 2}, GET_A], "the epoch decreased"),
    ([PUT_A, {**GET_A, "wrong": "wrong bytes"}], "wrong bytes"),
])
def test_verification_of_sequential_calls(tmp_path, calls, expected_text):
    records = [{"client": "c", "key": "p/k", "result": "ok", "client_epoch": 1,
                "start_ns": 2 * index + 1, "end_ns": 2 * index + 2, **call}
               for index, call in enumerate(calls)]
    options = SimpleNamespace(output_directory=tmp_path, build_directory=BUILD_DIRECTORY)
    violations = find_violations(records, load_end_ns=0, options=options)
    assert len(violations) == (expected_text is not None), violations
    assert all(expected_text in violation for violation in violations)
