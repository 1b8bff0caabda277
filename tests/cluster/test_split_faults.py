"""Splits and changes of the replica count, during faults, lose and leak nothing (P1-P4, P8).

RECKON_FAULT_SEEDS and RECKON_FAULT_ROUNDS lengthen the campaign, as in test_random_faults.py.
"""

import os

import pytest

from audit.static_objects import find_listing_violations, find_read_violations
from audit.verification import read_records
from harness.audit_process import start_audit, stop_and_check
from harness.growing_cluster import CODING_OPTIONS, GrowingCluster, GrowthFaultInjector
from harness.load import Load
from harness.processes import run_command, wait_until

SEED_COUNT = int(os.environ.get("RECKON_FAULT_SEEDS", 1))
ROUND_COUNT = int(os.environ.get("RECKON_FAULT_ROUNDS", 2))
# A closed multipart upload leaves a receipt.
MAX_RECEIPT_SIZE = 100
ABORT_UPLOADS_SCRIPT = """
import sys
from botocore.credentials import Credentials
from harness.gateway import create_s3_client
s3 = create_s3_client(sys.argv[1], Credentials(*sys.argv[2:]))
for page in s3.get_paginator("list_multipart_uploads").paginate(Bucket="default"):
    for upload in page.get("Uploads", []):
        s3.abort_multipart_upload(Bucket="default", Key=upload["Key"], UploadId=upload["UploadId"])
"""


def check_deletion_frees_space(cluster, replica_count):
    gateway = cluster.audit_gateway
    run_command(*cluster.get_python_command("load"), "-c", ABORT_UPLOADS_SCRIPT, gateway.url,
                gateway.credentials.access_key, gateway.credentials.secret_key)
    cluster.run_static_action("empty-pool")
    # The chunks of a failed put may stay for 30 minutes.
    failed_bytes = sum(record["size"] for record in read_records(cluster.directory / "audit")
                       if record["op"] == "put" and record["result"] in ("refused", "unknown"))
    # A primary whose collection failed during a fault would repeat it only after ten minutes.
    cluster.kill_daemons(cluster.nodes)
    cluster.start_daemons(cluster.nodes)
    cluster.wait_until_healthy()

    def has_freed_space():
        # A survey makes the primaries list the garbage that predates their activations.
        cluster.run_cli("node", "ok-to-stop", *(node.id for node in cluster.nodes),
                        expected_exit_code=None)
        record_count = cluster.sum_node_metric("reckon_store_objects")
        data_bytes = cluster.sum_node_metric("reckon_store_data_bytes")
        print(f"{record_count=} {data_bytes=} {failed_bytes=}")
        # A record may have both its replicas and its shards.
        return data_bytes <= (replica_count + 2) * failed_bytes + MAX_RECEIPT_SIZE * record_count

    wait_until(has_freed_space, "the collection")


def check_redundancy_and_collection(cluster, generator):
    """Scrubs, wipes R - 1 random nodes, and finally deletes every object."""
    cluster.check_scrub()
    replica_count = cluster.get_pool()["replica_count"]
    nodes = generator.sample(cluster.nodes, replica_count - 1)
    cluster.kill_daemons(nodes)
    cluster.wipe_directories(nodes)
    cluster.run_static_action("check")
    cluster.start_daemons(nodes)
    cluster.wait_until_healthy()
    check_deletion_frees_space(cluster, replica_count)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_growing_pool_loses_and_leaks_nothing(start_routed_cluster, seed):
    options = ["--pgs=2", f"--failure-domain={('zone', 'rack')[seed // 3 % 2]}"]
    cluster = start_routed_cluster(*options, *(CODING_OPTIONS if seed % 3 == 0 else []),
                                   cluster_type=GrowingCluster, node_count=12)
    cluster.codes_later = seed % 3 == 1
    cluster.run_static_action("write")
    stop_watch = cluster.start_static_watch()
    audit, _ = start_audit(cluster, "--clients=1", "--short-lived-clients=1", "--slow-clients=2",
                           "--timeout=5", uses_narrow_key=seed % 4 < 2)
    load = Load(cluster, "--timeout=5s", "--size=5000", rate=200)
    injector = GrowthFaultInjector(cluster, seed)
    injector.run_checked_round(injector.run_overlap_round)
    for _ in range(ROUND_COUNT - 1):
        injector.run_random_round()
        load.wait_for_writes(50)
    load.stop_and_check()
    stop_and_check(cluster, audit)
    stop_watch()
    check_redundancy_and_collection(cluster, injector.random)


STAT_A, STAT_B = [1, 0, "", "time"], [2, 0, "", "time"]
MANIFEST = {"p/a": [STAT_A, 0], "q/b": [STAT_B, 0]}
ENTRIES = [["p/a", STAT_A], ["q/b", STAT_B]]


@pytest.mark.parametrize("entries, common_prefixes", [
    (ENTRIES[:1], ["p/", "q/"]),
    (ENTRIES + ENTRIES[1:], ["p/", "q/"]),
    (ENTRIES[::-1], ["p/", "q/"]),
    ([ENTRIES[0], ["q/b", STAT_A]], ["p/", "q/"]),
    (ENTRIES, ["p/"]),
])
def test_check_of_static_objects_rejects_a_wrong_listing(entries, common_prefixes):
    assert not list(find_listing_violations(MANIFEST, ENTRIES, ["p/", "q/"]))
    assert list(find_listing_violations(MANIFEST, entries, common_prefixes))


@pytest.mark.parametrize("stat, content", [(STAT_B, b""), (STAT_A, b"x")])
def test_check_of_static_objects_rejects_a_wrong_read(stat, content):
    assert not list(find_read_violations(MANIFEST, "p/a", STAT_A, b""))
    assert list(find_read_violations(MANIFEST, "p/a", stat, content))
