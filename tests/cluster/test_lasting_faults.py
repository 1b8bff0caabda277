"""Pgs serve while a partial partition lasts (P9).

A seed fixes the faults but not the timing. RECKON_FAULT_SEEDS sets the number of seeds.
"""

import itertools
import os

import pytest

from harness.lasting_faults import LastingFaults
from harness.load import Load
from harness.processes import wait_until
from harness.service_probe import ServiceProbe

SEED_COUNT = int(os.environ.get("RECKON_FAULT_SEEDS", 4))


def find_leader(cluster):
    return cluster.monitors[cluster.query_json("status")["monitors"]["leader"]]


def wait_for_warning(cluster, text):
    def has_warning():
        return text in cluster.run_cli("status", expected_exit_code=None).stdout.decode()

    wait_until(has_warning, f"status to contain {text!r}")


def end_faults(cluster, load):
    cluster.network.unblock_all_links()
    cluster.start_daemons(cluster.daemons)
    cluster.wait_until_healthy()
    load.stop_and_check()


def test_leader_with_an_unreachable_port_is_replaced(start_routed_cluster):
    cluster = start_routed_cluster()
    load = Load(cluster, rate=300)
    leader = find_leader(cluster)
    cluster.network.block_ports(itertools.product(cluster.daemons, [leader]), cluster.PORT)
    load.require_service(max_stall_s=3)
    wait_for_warning(cluster, f"({cluster.get_address(leader)}) is not in the quorum")
    end_faults(cluster, load)


def test_rack_cut_off_from_the_leader_takes_part_in_a_failover(start_routed_cluster):
    cluster = start_routed_cluster()
    load = Load(cluster, rate=300)
    leader = find_leader(cluster)
    rack = [node for node in cluster.nodes if cluster.get_rack(node) == "rack0"]
    cluster.network.block_links([*itertools.product(rack, [leader]),
                                 *itertools.product([leader], rack)])
    load.wait_for_writes()
    cluster.kill_daemons([cluster.nodes[1]])
    load.require_service(max_stall_s=3)
    end_faults(cluster, load)


def test_broken_link_is_relayed_and_named_in_status(start_routed_cluster):
    cluster = start_routed_cluster()
    load = Load(cluster, rate=300)
    cluster.network.block_links([(cluster.nodes[0], cluster.nodes[1])])
    load.require_service(max_stall_s=3)
    wait_for_warning(cluster, "the link from node 0 to node 1 is broken")
    end_faults(cluster, load)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_pgs_serve_during_random_lasting_faults(start_routed_cluster, seed):
    cluster = start_routed_cluster(monitor_count=[3, 5][seed % 2], node_count=[6, 5, 9][seed % 3])
    cluster.run_cli("pool", "create", "large", "--pgs", 512)
    cluster.wait_until_healthy()
    load = Load(cluster, "--pool=large", "--connection-pools=4", rate=300, object_count=2000)
    faults = LastingFaults(cluster, seed, find_leader(cluster))
    faults.inject_faults()
    load.require_service(max_stall_s=5)
    faults.resume_daemons()
    end_faults(cluster, load)


def test_every_kind_of_client_is_served_while_a_rack_is_silent(start_routed_cluster):
    cluster = start_routed_cluster(node_count=12)
    probe = ServiceProbe(cluster, "default")
    rack = [node for node in cluster.nodes if cluster.get_rack(node) == "rack0"]
    hosts = [*cluster.daemons, "load"]
    cluster.network.block_links([*itertools.product(rack, hosts), *itertools.product(hosts, rack)])
    probe.require_service(max_stall_s=5)


@pytest.mark.parametrize("blocked_count", [1, 8])
def test_every_kind_of_client_is_relayed_to_unreachable_nodes(start_routed_cluster, blocked_count):
    cluster = start_routed_cluster(node_count=12)
    probe = ServiceProbe(cluster, "default")
    nodes = [node for node in cluster.nodes if cluster.get_rack(node) != "rack0"]
    cluster.network.block_links(itertools.product(["load"], nodes[:blocked_count]))
    probe.require_service(max_stall_s=5)
