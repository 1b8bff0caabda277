"""Random faults for a RoutedCluster."""

import itertools
import random
import shutil
import signal
import time
from contextlib import contextmanager
from datetime import datetime, timezone

REPLICA_COUNT = 3
# Shorter than a lease, about a heartbeat timeout, and long enough for peering and recovery.
FAULT_INTERVALS_S = [0, 0.05, 0.3, 0.7, 1.5]


def log_action(*values):
    print(f"{datetime.now(timezone.utc):%T.%f}", *values, flush=True)


class FaultInjector:
    """Any number of processes may be killed, paused or partitioned. Between two moments of full
    health, at most `replica_count` - 1 nodes and a minority of monitors lose disk contents.
    """

    replica_count = REPLICA_COUNT

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.disk_fault_targets = []
        for daemon in cluster.daemons:
            self.save_directory(daemon)
        cluster.wait_until_healthy()

    def run_round(self, fault_count):
        """Injects overlapping faults into a healthy cluster, and then restores its health."""
        monitors = self.cluster.monitors
        self.disk_fault_targets = (self.random.sample(self.cluster.nodes, self.replica_count - 1)
                                   + self.random.sample(monitors, len(monitors) // 2))
        faults = self.list_faults()
        repairs = self.list_repairs()
        for action in self.random.choices(faults + repairs, k=fault_count) + repairs:
            targets = action()
            log_action(action.__name__, targets or "")
            time.sleep(self.random.choice(FAULT_INTERVALS_S))
        self.cluster.wait_until_healthy()

    def list_faults(self):
        return [
            self.kill_daemons, self.restart_daemons, self.pause_daemons, self.partition_one_way,
            self.partition_both_ways, self.block_random_links, self.wipe_directory,
            self.save_directory, self.restore_directory,
        ]

    def list_repairs(self):
        return [self.start_all, self.resume_all, self.cluster.network.unblock_all_links]

    def choose_daemons(self):
        daemons = self.cluster.daemons
        count = self.random.choice([1, 1, 1, 2, 2, 3, len(daemons) // 2, len(daemons)])
        return self.random.sample(daemons, count)

    def start_all(self):
        self.cluster.start_daemons(self.cluster.daemons)

    def resume_all(self):
        self.cluster.signal_daemons(self.cluster.daemons, signal.SIGCONT)

    def kill_daemons(self):
        daemons = self.choose_daemons()
        self.cluster.kill_daemons(daemons)
        return daemons

    def restart_daemons(self):
        daemons = self.kill_daemons()
        self.cluster.start_daemons(daemons)
        return daemons

    def pause_daemons(self):
        daemons = self.choose_daemons()
        self.cluster.signal_daemons(daemons, signal.SIGSTOP)
        return daemons

    def choose_sides(self):
        """The clients usually reach both sides, which exposes stale reads from either."""
        side = self.choose_daemons()
        other_side = [daemon for daemon in self.cluster.daemons if daemon not in side]
        if self.random.random() < 0.3:
            other_side.append("load")
        return self.random.sample([side, other_side], 2)

    def partition_one_way(self):
        sides = self.choose_sides()
        self.cluster.network.block_links(itertools.product(*sides))
        return sides

    def partition_both_ways(self):
        sides = self.partition_one_way()
        self.cluster.network.block_links(itertools.product(*reversed(sides)))
        return sides

    def block_random_links(self):
        all_links = list(itertools.permutations([*self.cluster.daemons, "load"], 2))
        links = self.random.sample(all_links, self.random.randint(1, 8))
        self.cluster.network.block_links(links)
        return links

    @contextmanager
    def stop_for_disk_access(self, daemon):
        """Yields the data directory of the killed `daemon`, and the path for its saved copy."""
        self.cluster.kill_daemons([daemon])
        directory = self.cluster.get_data_directory(daemon)
        directory.mkdir(exist_ok=True)
        yield directory, directory.with_suffix(".saved")
        self.cluster.start_daemons([daemon])

    def wipe_directory(self):
        daemon = self.random.choice(self.disk_fault_targets)
        with self.stop_for_disk_access(daemon) as (directory, _):
            shutil.rmtree(directory)
        return daemon

    def save_directory(self, daemon=None):
        daemon = daemon or self.random.choice(self.disk_fault_targets)
        with self.stop_for_disk_access(daemon) as (directory, saved_directory):
            replace_directory(saved_directory, source=directory)
        return daemon

    def restore_directory(self, daemon=None):
        daemon = daemon or self.random.choice(self.disk_fault_targets)
        with self.stop_for_disk_access(daemon) as (directory, saved_directory):
            replace_directory(directory, source=saved_directory)
        return daemon


def replace_directory(destination, source):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)
