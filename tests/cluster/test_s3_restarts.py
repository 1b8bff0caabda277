"""S3 writes that wait for a restart of all nodes. See journal/bugs/S3-25.md."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from harness.gateway import LONG_TIMEOUT_OPTIONS, Gateway
from harness.processes import TIMEOUT_S, wait_until


def wait_until_commit_times_are_saved(cluster):
    """Writes other keys until each node has saved a state from after this call."""
    paths = [cluster.get_data_directory(node) / "commit-times" for node in cluster.nodes]
    modified_times = {path: set() for path in paths}
    indexes = count()

    def has_saved_repeatedly():
        cluster.put_object(f"other{next(indexes)}", b"")
        for path in filter(Path.exists, paths):
            modified_times[path].add(path.stat().st_mtime_ns)
        # The first change may be that of a save which had already begun.
        return all(len(times) > 3 for times in modified_times.values())

    wait_until(has_saved_repeatedly, "new files of commit times")


def test_puts_of_recent_keys_wait_for_a_restart_of_all_nodes(cluster):
    gateway = Gateway(cluster, options=LONG_TIMEOUT_OPTIONS)
    targets = [f"/default/playlist{index}" for index in range(8)]
    # A gateway knows the times of its own writes.
    for target in targets:
        cluster.put_object(target.removeprefix("/default/"), b"old")
    wait_until_commit_times_are_saved(cluster)
    # Longer than the margin for clock drift, but within the expiry clock's margin.
    time.sleep(1.5)
    cluster.kill_daemons(cluster.nodes)
    with ThreadPoolExecutor(len(targets)) as executor:
        puts = [executor.submit(gateway.send_signed_request, "PUT", target, b"new")
                for target in targets]
        time.sleep(1)
        cluster.start_daemons(cluster.nodes)
        assert [put.result(TIMEOUT_S).status for put in puts] == [200] * len(targets)
    for target in targets:
        assert cluster.get_object(target.removeprefix("/default/")) == b"new"
