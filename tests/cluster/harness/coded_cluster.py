"""A RoutedCluster with an erasure-coded pool, and random faults that move its shards."""

import json
import os
import signal
import sys
from pathlib import Path

from harness.faults import FaultInjector
from harness.processes import BUILD_DIRECTORY, run_command, wait_until
from harness.routed_cluster import RoutedCluster

DATA_COUNT, PARITY_COUNT = 4, 3
SLOT_COUNT = DATA_COUNT + PARITY_COUNT
MIN_CODED_SIZE = 4096
CHUNK_SIZE = 1 << 20
RACK_COUNT = 4

READ_POOL_SCRIPT = """
import json, sys, zlib, reckon
with reckon.Client(sys.argv[1]) as client:
    keys = list(client.list("default", timeout=60))
    contents = (client.get("default", key, timeout=60) for key in keys)
    json.dump({key: [len(data), zlib.crc32(data)] for key, data in zip(keys, contents)}, sys.stdout)
"""


class CodedCluster(RoutedCluster):
    """No cache hides a missing shard."""

    def get_rack(self, node):
        return f"rack{node.id % RACK_COUNT}"

    def list_rack_nodes(self, rack):
        return [node for node in self.nodes if self.get_rack(node) == rack]

    def get_extra_arguments(self, daemon):
        if daemon.role == "node":
            return ["--set", "node.decoded_cache_size=0B"]
        return super().get_extra_arguments(daemon)

    def create_pool(self):
        self.run_cli("pool", "create", "default", "--pgs=16", "--encode-after=0",
                     f"--erasure-code={DATA_COUNT}+{PARITY_COUNT}",
                     f"--min-coded-size={MIN_CODED_SIZE}")

    def get_python_command(self, host):
        """Returns the arguments that run Python on `host`."""
        paths = [BUILD_DIRECTORY / "python", Path(__file__).parents[1]]
        return [*self.get_command_prefix(host), "env",
                "PYTHONPATH=" + os.pathsep.join(map(str, paths)), sys.executable]

    def read_pool(self):
        """Returns the size and the checksum of each object, by key."""
        command = [*self.get_python_command("load"), "-c", READ_POOL_SCRIPT, self.config_path]
        return json.loads(run_command(*command).stdout)

    def sum_node_metric(self, name):
        return sum(self.read_metric(node, name) for node in self.nodes)

    def wait_until_coded(self, object_sizes):
        """Waits until the nodes have every shard of these objects, and no other."""
        record_sizes = [size for object_size in object_sizes
                        for offset in range(0, object_size, CHUNK_SIZE)
                        if (size := min(CHUNK_SIZE, object_size - offset)) >= MIN_CODED_SIZE]
        coded_bytes, shard_count = sum(record_sizes), SLOT_COUNT * len(record_sizes)
        wait_until(lambda: self.query_json("pool", "list")[0]["coded_bytes"] == coded_bytes,
                   f"{coded_bytes} coded bytes")

        def has_shard_count():
            # A survey makes the primaries list the garbage that predates their activations.
            self.run_cli("node", "ok-to-stop", *(node.id for node in self.nodes),
                         expected_exit_code=None)
            return self.sum_node_metric("reckon_store_shards") == shard_count

        wait_until(has_shard_count, f"exactly {shard_count} shards")


class CodedFaultInjector(FaultInjector):
    """Adds faults of racks, and slot moves that overlap the other faults."""

    def list_faults(self):
        return [*super().list_faults(), self.kill_rack, self.pause_rack]

    def choose_rack(self):
        return self.cluster.list_rack_nodes(f"rack{self.random.randrange(RACK_COUNT)}")

    def kill_rack(self):
        nodes = self.choose_rack()
        self.cluster.kill_daemons(nodes)
        return nodes

    def pause_rack(self):
        nodes = self.choose_rack()
        self.cluster.signal_daemons(nodes, signal.SIGSTOP)
        return nodes

    def start_slot_moves(self):
        node = self.random.choice(self.cluster.nodes)
        weight = self.random.choice([0.2, 3])
        self.cluster.run_cli("node", "reweight", node.id, "--weight", weight, "--timeout=60s")
        print(f"weight of {node}: {weight}")
