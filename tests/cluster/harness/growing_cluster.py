"""A RoutedCluster whose pool splits and changes its replica count during random faults."""

import json
import mmap
import signal
import time
from pathlib import Path

from harness.cluster import NO_STALL_MARKS
from harness.coded_cluster import (
    DATA_COUNT, MIN_CODED_SIZE, PARITY_COUNT, CodedCluster, CodedFaultInjector,
)
from harness.faults import log_action, replace_directory
from harness.processes import TIMEOUT_S, run_command, start_process, wait_until

ZONE_COUNT, RACK_COUNT = 3, 6
CODING_OPTIONS = [f"--erasure-code={DATA_COUNT}+{PARITY_COUNT}", "--encode-after=0",
                  f"--min-coded-size={MIN_CODED_SIZE}"]
OPTIONS_BY_ROLE = {
    # With the defaults, a short run has no index checkpoint or tombstone purge.
    "node": ["--set=store.checkpoint_interval=2MiB", "--set=node.purge_interval=2s"],
    "monitor": [NO_STALL_MARKS],
}
MAX_PG_COUNT = 1024
FULL_CAPACITY = "16MiB"


class GrowingCluster(CodedCluster):
    # Whether the fault injector may give the pool an erasure code.
    codes_later = False
    has_corruption = False

    def create(self, *pool_options):
        self.pool_options = pool_options
        self.capacities = {}
        super().create()

    def create_pool(self):
        self.run_cli("pool", "create", "default", *self.pool_options)

    def get_rack(self, node):
        return f"rack{node.id % RACK_COUNT}"

    def list_zone_daemons(self, zone_index):
        return [daemon for daemon in self.daemons if daemon.id % ZONE_COUNT == zone_index]

    def get_extra_arguments(self, daemon):
        arguments = [*super().get_extra_arguments(daemon), f"--zone=zone{daemon.id % ZONE_COUNT}"]
        arguments += OPTIONS_BY_ROLE[daemon.role]
        if daemon in self.capacities:
            arguments.append(f"--set=store.capacity={self.capacities[daemon]}")
        return arguments

    def get_pool(self):
        pools = wait_until(lambda: json.loads(
            self.run_cli("pool", "list", "--json", expected_exit_code=None).stdout or "[]"
        ), "the pool list")
        return next(pool for pool in pools if pool["name"] == "default")

    def set_pool(self, *options):
        self.run_cli("pool", "set", "default", *options, "--timeout=60s")

    def wait_until_stable(self):
        def has_reached_targets():
            pool = self.get_pool()
            return pool["state"] == "active" and pool["pg_count"] == pool["target_pg_count"]

        wait_until(has_reached_targets, "the pool's target pg and replica counts")
        self.wait_until_healthy()

    def get_static_command(self, action):
        return [*self.get_python_command("load"),
                Path(__file__).parents[2] / "audit/static_objects.py", action, self.config_path,
                self.directory / "static-objects.json"]

    def run_static_action(self, action, *options):
        """See audit/static_objects.py."""
        run_command(*self.get_static_command(action), *options)

    def start_static_watch(self):
        """Returns a function that stops the watch, and asserts that it found no violation."""
        process = self.enter_context(start_process(*self.get_static_command("watch")))

        def stop_watch():
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0

        return stop_watch

    def run_scrub(self):
        def get_idle_status():
            status = self.query_json("scrub", "status")
            return all(node["state"] == "idle" for node in status["nodes"]) and status

        self.run_cli("scrub", "start")
        return wait_until(get_idle_status, "the scrub")

    def check_scrub(self):
        status = self.run_scrub()
        assert status["damaged_objects"] == status["differing_pgs"] == []
        assert not any(node["corrupt_key_count"] or node["reconciled_version_count"]
                       for node in status["nodes"]), status


class GrowthFaultInjector(CodedFaultInjector):
    """Each round orders changes of the pool, injects faults while they proceed, and ends once they
    are complete and the cluster is healthy.
    """

    def __init__(self, cluster, seed):
        super().__init__(cluster, seed)
        self.drained_node = None

    def run_random_round(self):
        rounds = [self.run_overlap_round] * 4 + [
            self.run_absence_round, self.run_cold_start_round, self.run_recovery_round,
            self.run_repair_round, self.run_lost_node_round,
        ]
        self.run_checked_round(self.random.choice(rounds))

    def run_checked_round(self, run_round):
        pool = self.cluster.get_pool()
        self.replica_count = pool["replica_count"]
        log_action(run_round.__name__, pool["pg_count"], self.replica_count, pool["erasure_code"])
        run_round()
        self.cluster.wait_until_stable()

    def run_overlap_round(self):
        self.start_other_change()
        self.start_split()
        self.run_round(fault_count=7)
        if self.cluster.has_corruption:
            # Only a scrub finds all corrupt records, and so ends the damage.
            self.cluster.run_scrub()
            self.cluster.has_corruption = False

    def run_absence_round(self):
        """A node or a rack misses several doublings."""
        nodes = self.random.choice([self.random.sample(self.cluster.nodes, 1), self.choose_rack()])
        self.random.choice([self.cluster.kill_daemons, self.pause])(nodes)
        log_action("absent", nodes)
        self.start_split(factor=4)
        self.wait_for_split(max_wait_s=20)
        self.start_other_change()
        self.resume_all()
        self.start_all()

    def run_cold_start_round(self):
        """The monitors restart with one that lags and one on an old disk, and without the third."""
        cluster = self.cluster
        old_monitor, lagging_monitor, _ = self.random.sample(cluster.monitors, 3)
        cluster.kill_daemons([lagging_monitor])
        self.start_other_change()
        self.start_split()
        self.sleep_briefly()
        cluster.kill_daemons(self.random.choice([cluster.monitors, cluster.daemons]))
        self.restore_directory(old_monitor)
        cluster.start_daemons([lagging_monitor, *cluster.nodes])
        time.sleep(self.random.choice([1, 5]))
        self.start_all()

    def run_recovery_round(self):
        """`monitor recover` starts from a directory that may predate many changes."""
        cluster = self.cluster
        survivor, *lost_monitors = cluster.monitors
        self.start_other_change()
        cluster.kill_daemons(self.random.sample(cluster.nodes, self.random.randint(0, 1)))
        self.start_split()
        self.sleep_briefly()
        # The keys of the load are suspended until they are confirmed.
        cluster.network.block_links(("load", daemon) for daemon in cluster.daemons)
        cluster.kill_daemons(cluster.daemons)
        cluster.wipe_directories(lost_monitors)
        directory = cluster.get_data_directory(survivor)
        if self.random.random() < 0.7:
            replace_directory(directory, source=directory.with_suffix(".saved"))
        cluster.start_daemons(cluster.nodes)
        print(cluster.run_cli(
            "monitor", "recover", "--id", survivor.id, "--dir", directory, "--admin-config",
            cluster.config_path, host=survivor, config_path=cluster.directory / "monitor.toml",
        ).stdout.decode())
        self.start_all()
        cluster.run_cli("access", "confirm", "--all", "--timeout=60s")
        cluster.network.unblock_all_links()
        cluster.wait_until_stable()
        # A node refuses a directory from before the command.
        for node in cluster.nodes:
            self.save_directory(node)

    def run_repair_round(self):
        """The pgs split while empty disks are refilled."""
        daemons = self.random.sample(self.cluster.nodes, self.replica_count - 1)
        if self.cluster.get_pool()["failure_domain"] == "zone" and self.random.random() < 0.5:
            daemons = self.cluster.list_zone_daemons(self.random.randrange(ZONE_COUNT))
        self.start_split()
        self.sleep_briefly()
        self.cluster.kill_daemons(daemons)
        self.cluster.wipe_directories(daemons)
        log_action("wiped", daemons)
        self.start_all()
        self.start_split()

    def run_lost_node_round(self):
        """A node that was declared lost returns after a split, with its disk or an empty one."""
        cluster = self.cluster
        node = self.random.choice(cluster.nodes)
        self.start_split()
        self.sleep_briefly()
        cluster.kill_daemons([node])
        log_action("lost", node)
        # The command is refused until the node is down and its pgs have peered without it.
        wait_until(lambda: cluster.run_cli("node", "lost", node.id,
                                           expected_exit_code=None).returncode == 0, "node lost")
        self.start_split()
        self.wait_for_split(max_wait_s=20)
        if self.random.random() < 0.5:
            cluster.wipe_directories([node])
        self.start_all()

    def sleep_briefly(self):
        time.sleep(self.random.uniform(0, 1.2))

    def pause(self, daemons):
        self.cluster.signal_daemons(daemons, signal.SIGSTOP)

    def wait_for_split(self, max_wait_s):
        """A split may wait for an absent node."""
        deadline = time.monotonic() + max_wait_s
        wait_until(lambda: time.monotonic() > deadline
                   or (pool := self.cluster.get_pool())["pg_count"] == pool["target_pg_count"],
                   "the split")

    def start_split(self, factor=2):
        pg_count = min(MAX_PG_COUNT, factor * self.cluster.get_pool()["target_pg_count"])
        log_action("start_split", pg_count)
        self.cluster.set_pool("--pgs", pg_count)

    def start_other_change(self):
        self.random.choice([self.start_replica_change] * 3 + [
            self.start_slot_moves, self.toggle_drain, self.start_coding, self.start_conversion])()

    def start_replica_change(self):
        pool = self.cluster.get_pool()
        is_limited = (pool["erasure_code"] or self.cluster.codes_later
                      or pool["failure_domain"] == "zone")
        counts = {2, 3} if is_limited else {1, 2, 3, 4, 5}
        count = self.random.choice(sorted(counts - {pool["target_replica_count"]}))
        log_action("start_replica_change", count)
        self.replica_count = min(self.replica_count, count)
        self.cluster.set_pool("--replicas", count)

    def start_coding(self):
        if self.cluster.codes_later:
            log_action("start_coding")
            self.cluster.set_pool(*CODING_OPTIONS)

    def start_conversion(self):
        pool = self.cluster.get_pool()
        if not pool["erasure_code"] and pool["target_replica_count"] <= ZONE_COUNT:
            domain = "rack" if pool["failure_domain"] == "zone" else "zone"
            log_action("start_conversion", domain)
            self.cluster.set_pool("--failure-domain", domain)

    def toggle_drain(self):
        node = self.drained_node or self.random.choice(self.cluster.nodes)
        weight = 1 if self.drained_node else 0
        self.drained_node = None if self.drained_node else node
        log_action("reweight", node, weight)
        self.cluster.run_cli("node", "reweight", node.id, "--weight", weight, "--timeout=60s")

    def list_faults(self):
        return [*super().list_faults(), self.kill_zone, self.pause_zone, self.fill_node,
                self.corrupt_log, self.corrupt_index]

    def list_repairs(self):
        return [self.restore_capacities, *super().list_repairs()]

    def choose_rack(self):
        return self.cluster.list_rack_nodes(f"rack{self.random.randrange(RACK_COUNT)}")

    def kill_zone(self):
        daemons = self.cluster.list_zone_daemons(self.random.randrange(ZONE_COUNT))
        self.cluster.kill_daemons(daemons)
        return daemons

    def pause_zone(self):
        daemons = self.cluster.list_zone_daemons(self.random.randrange(ZONE_COUNT))
        self.pause(daemons)
        return daemons

    def corrupt_files(self, pattern, byte_count):
        nodes = [daemon for daemon in self.disk_fault_targets if daemon.role == "node"]
        if not nodes:
            return None
        node = self.random.choice(nodes)
        with self.stop_for_disk_access(node) as (directory, _):
            paths = [path for path in sorted(directory.glob(pattern)) if path.stat().st_size]
            for path in self.random.choices(paths, k=byte_count) if paths else []:
                with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
                    content[self.random.randrange(len(content))] ^= 0xFF
        self.cluster.has_corruption = True
        return node

    def corrupt_log(self):
        return self.corrupt_files("segment-*", byte_count=30)

    def corrupt_index(self):
        return self.corrupt_files("index/*.sst", byte_count=2)

    def fill_node(self):
        node = self.random.choice(self.cluster.nodes)
        with self.stop_for_disk_access(node):
            self.cluster.capacities[node] = FULL_CAPACITY
        return node

    def restore_capacities(self):
        for node in list(self.cluster.capacities):
            with self.stop_for_disk_access(node):
                del self.cluster.capacities[node]
