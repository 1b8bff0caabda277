"""The C++, Python and S3 clients see one linearizable store during faults (P1-P4, P8).

RECKON_FAULT_SEEDS and RECKON_FAULT_ROUNDS lengthen the campaign, as in test_random_faults.py.
"""

import os
import time
from itertools import product
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from audit.life_cycles.model import is_linearizable
from audit.s3_interface import check_open_upload
from audit.values import WrongAnswer
from audit.verification import find_violations
from harness.audit_process import start_audit, stop_and_check, wait_for_puts
from harness.faults import FaultInjector
from harness.processes import BUILD_DIRECTORY

SEED_COUNT = int(os.environ.get("RECKON_FAULT_SEEDS", 1))
ROUND_COUNT = int(os.environ.get("RECKON_FAULT_ROUNDS", 3))
# Longer than a pool stays frozen without progress.
PARTITION_DURATION_S = 5
# With the defaults, a short run has no index checkpoint, scrub or tombstone purge.
FREQUENT_MAINTENANCE = """
[store]
checkpoint_interval = "2MiB"
scrub_interval = "3s"

[node]
purge_interval = "2s"
"""


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_all_interfaces_stay_linearizable_during_faults(start_routed_cluster, seed):
    cluster = start_routed_cluster()
    with (cluster.directory / "node.toml").open("a") as config:
        config.write(FREQUENT_MAINTENANCE)
    # This restarts every node, which applies the configuration.
    injector = FaultInjector(cluster, f"audit-{seed}")
    process, output_directory = start_audit(cluster, "--clients=3")
    for _ in range(ROUND_COUNT):
        injector.run_round(fault_count=8)
        wait_for_puts(process, output_directory)
    stop_and_check(cluster, process)


def test_life_cycles_stay_linearizable_while_only_clients_reach_a_replica_set(start_routed_cluster):
    cluster = start_routed_cluster()
    process, output_directory = start_audit(cluster, "--clients=1", "--life-cycle-clients=3")
    for isolated in (cluster.nodes[:3], [*cluster.nodes[3:], cluster.monitors[0]]):
        others = set(cluster.daemons) - set(isolated)
        cluster.network.block_links([*product(isolated, others), *product(others, isolated)])
        time.sleep(PARTITION_DURATION_S)
        cluster.network.unblock_all_links()
        wait_for_puts(process, output_directory)
        cluster.kill_daemons(cluster.daemons)
        cluster.start_daemons(cluster.daemons)
        wait_for_puts(process, output_directory)
    stop_and_check(cluster, process)


PUT_A = {"op": "put", "value": "a", "size": 1}
PUT_B = {"op": "put", "value": "b", "size": 1}
GET_A = {"op": "get", "value": "a"}
GET_B = {"op": "get", "value": "b"}
DELETE = {"op": "delete"}
GET_NOTHING = {"op": "get", "result": "not_found"}
ENTRY_A = {"value": "a", "size": 1}
LIST_A = {"op": "list", "key": "p/", "entries": {"p/k": ENTRY_A}}


@pytest.mark.parametrize("calls, expected_text", [
    ([DELETE, PUT_A, LIST_A, {**GET_A, "version": 7}, {**PUT_B, "if_value": "a"}, GET_B], None),
    ([PUT_A, PUT_B, GET_A], "not linearizable"),
    ([PUT_A, DELETE, GET_A], "not linearizable"),
    ([PUT_A, GET_NOTHING], "not linearizable"),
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
    ([{**PUT_A, "lifetime_s": 1}, {**GET_NOTHING, "start_ns": 10**9, "end_ns": 2 * 10**9}], None),
    ([{**PUT_A, "lifetime_s": 1}, GET_NOTHING], "not linearizable"),
    ([{**PUT_A, "version": 1}, {**LIST_A, "entries": {"p/k": {**ENTRY_A, "version": 2}}}, GET_A],
     "applied twice"),
    ([PUT_A, {"op": "get", "result": "refused", "message": "timeout"}, GET_A], "without a fault"),
])
def test_verification_of_sequential_calls(tmp_path, calls, expected_text):
    records = [{"client": "c", "key": "p/k", "result": "ok", "client_epoch": 1,
                "start_ns": 2 * index + 1, "end_ns": 2 * index + 2, **call}
               for index, call in enumerate(calls)]
    options = SimpleNamespace(output_directory=tmp_path, build_directory=BUILD_DIRECTORY,
                              no_faults=True)
    violations = find_violations(records, load_end_ns=0, options=options)
    assert len(violations) == (expected_text is not None), violations
    assert all(expected_text in violation for violation in violations)


@pytest.mark.parametrize("calls, wrong_result", [
    ("put:a:ok delete_pool::not_empty", "ok"),
    ("delete_pool::ok delete_pool::no_pool", "ok"),
    ("delete_pool::refused read::no_key", "no_pool"),
    ("delete_pool::unknown read::no_pool create_pool::ok read::no_key", "no_pool"),
    ("put:a:ok delete_pool_and_objects::ok create_pool::ok read::no_key", "a"),
    ("complete:part:ok abort::no_upload", "ok"),
    ("upload_part:a:ok complete:part:invalid_part", "ok"),
    ("complete:part:ok delete::ok complete:part:ok read::no_key", "part"),
    ("delete_pool::ok create_pool::ok complete:part:no_upload", "ok"),
])
def test_life_cycle_model_rejects_a_wrong_last_result(calls, wrong_result):
    records = []
    for index, call in enumerate(f"create_pool::ok start_upload:part:ok {calls}".split()):
        op, value, result = call.split(":")
        records.append({"op": op, "value": value or None, "result": result,
                        "start_ns": 2 * index, "end_ns": 2 * index + 1})
    assert is_linearizable(records)
    records[-1]["result"] = wrong_result
    assert not is_linearizable(records)


@pytest.mark.parametrize("part_count, upload_ids", [(0, ["id"]), (1, ["other"]), (1, ["id", "id"])])
def test_check_of_an_open_upload_rejects_a_wrong_listing(part_count, upload_ids):
    parts = [{"PartNumber": 1, "ETag": "tag"}]

    def check_listings(listed_parts, listed_ids):
        client = Mock()
        client.list_parts.return_value = {"Parts": listed_parts}
        client.get_paginator().paginate.return_value = [
            {"Uploads": [{"UploadId": upload_id}]} for upload_id in listed_ids]
        check_open_upload(client, {"Bucket": "b", "Key": "k", "UploadId": "id"}, parts)

    check_listings(parts, ["other", "id"])
    with pytest.raises(WrongAnswer):
        check_listings(parts[:part_count], upload_ids)
