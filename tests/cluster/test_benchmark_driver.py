"""The driver of benchmarks/multi_machine, with one network namespace for each machine."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from benchmarks.multi_machine.verdict import format_repair
from harness.network import Network, can_create_namespaces
from harness.processes import RECKON, TIMEOUT_S, run_command, start_process

HOSTS = {"client": ["c0", "c1"], "monitor": ["m0"], "storage": ["s0", "s1", "s2", "s3"]}
ZONE_HOSTS = {"client": ["c0"], "monitor": ["m0", "m1", "m2"],
              "storage": [f"s{index}" for index in range(6)]}
OLD_PROGRAM = os.environ.get("RECKON_OLD_PROGRAM", RECKON)


class Machines:
    def __init__(self, network, directory, role_hosts):
        self.network = network
        self.directory = directory
        self.role_hosts = role_hosts
        self.hosts = sum(role_hosts.values(), [])
        for host in self.hosts:
            network.add_host(host)
        run_command(RECKON, "cluster", "init", "--dir", directory / "config",
                    "--monitor", *(f"{network.ips[host]}:7100" for host in role_hosts["monitor"]))

    def run_step(self, step, *arguments, get_host_arguments=lambda host: []):
        """Returns the output of the first client host."""
        with ExitStack() as stack:
            processes = [stack.enter_context(start_process(
                *self.network.get_command_prefix(host), sys.executable, "-m",
                "benchmarks.multi_machine.driver", step, *arguments, *get_host_arguments(host),
                "--directory", self.directory / host, "--timeout", TIMEOUT_S,
                cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True,
            )) for host in self.hosts]
            outputs = [process.communicate(timeout=TIMEOUT_S)[0] for process in processes]
        print(outputs[0])
        assert [process.returncode for process in processes] == [0] * len(processes)
        return outputs[0]

    def start_cluster(self, *arguments):
        ips = self.network.ips
        host_lists = [argument for role, hosts in self.role_hosts.items()
                      for argument in [f"--{role}-hosts", *map(ips.get, hosts)]]
        return self.run_step("start", *host_lists, "--config-directory", self.directory / "config",
                             "--program", RECKON, "--nodes-per-host=1", "--pgs=32", "--objects=300",
                             *arguments, get_host_arguments=lambda host: ["--host", ips[host]])

    def run_load(self, name, *arguments):
        verdict = self.run_step("run", name, "--clients=12", *arguments)
        return verdict, json.loads((self.directory / f"c0/reports/{name}.json").read_text())


@pytest.fixture
def machines(tmp_path, request):
    if not can_create_namespaces() or not shutil.which("nft"):
        pytest.skip("needs nft, and permission to create user and network namespaces")
    with Network() as network:
        machines = Machines(network, tmp_path, getattr(request, "param", HOSTS))
        try:
            yield machines
        finally:
            machines.run_step("stop")


def sum_storage_samples(machines, report, name):
    return sum(sample.get(name, 0) for host in HOSTS["storage"]
               for sample in report["machines"][machines.network.ips[host]])


def test_several_loads_run_on_one_preloaded_cluster(machines):
    assert "300 objects of video verified" in machines.start_cluster()

    verdict, report = machines.run_load("flap", "--load", "600:2", "100:2", "--flap=kill",
                                        "--flap-period=4", "--client-lifetime=2s")
    counts = [second["operation_count"] for second in report["series"]]
    assert counts == pytest.approx([600, 600, 100, 100], abs=130)
    assert report["send_count"] >= sum(counts) - report["error_count"] > 0
    assert report["exited_client_count"] > 0
    assert 0 in [node_id for node_id, _ in report["down_events"]]
    assert [len(samples) for samples in report["machines"].values()] == [4] * 7
    assert "after the rate change at second 2" in verdict

    assert "storage cores: user" in verdict and "last client machine: p50" in verdict
    assert len(report["client_machines"]) == 2
    assert sum_storage_samples(machines, report, "cache_hits") > 0
    assert 0.5 < sum_storage_samples(machines, report, "read_count") / sum(counts) < 2

    machines.start_cluster("--uncached")
    verdict, report = machines.run_load("uncached", "--load", "300:2")
    assert sum_storage_samples(machines, report, "read_count") > 0
    assert sum_storage_samples(machines, report, "cache_hits") == 0
    assert "uncached" in verdict.splitlines()[0].partition(":")[2]

    assert "verified" not in machines.start_cluster()
    verdict, report = machines.run_load("cut", "--load", "200:2", "200:3", "--cut-off-at=1",
                                        "--cut-off-duration=3", "--old-program", OLD_PROGRAM,
                                        "--old-share=0.5")
    assert report["series"][2]["operation_count"] > 0
    assert report["series"][2]["ops_per_s"] == 0
    assert report["error_count"] < report["series"][2]["operation_count"]
    assert report["programs"].keys() == {"clients", "old clients"}
    assert "after the end of the cut-off at second 4" in verdict


@pytest.mark.parametrize("machines", [ZONE_HOSTS], indirect=True, ids=["zones"])
def test_zone_faults_include_the_leader_and_one_more_node(machines):
    machines.start_cluster("--zones=3", "--racks=6")
    for fault in ("kill", "cut-off"):
        verdict, report = machines.run_load(fault, "--load", "100:9", f"--zone-fault={fault}",
                                            "--zone-fault-at=1", "--node-kill-at=6")
        assert len(report["faulty_node_ids"]) == 3
        assert set(report["faulty_node_ids"]) <= {node_id for node_id, _ in report["down_events"]}
        assert f"after the zone {fault} at second 1" in verdict


def test_repair_of_a_machine_ends_with_the_last_second_in_which_it_received_data():
    machines = [[{"copied_bytes": 2e6}, {}, {}],
                [{"copied_bytes": 1e6}, {}, {"shard_bytes": 1e6}],
                [{"shard_bytes": 1e6}, {}, {}],
                [{}, {}, {}]]
    assert format_repair(machines, "ok") == (
        "repair: 5 MB, at most 4 MB/s; half/90%/all machines done after 1/3/3 s; health ok")
    assert format_repair(machines[3:], "degraded") == "repair: nothing was copied; health degraded"
