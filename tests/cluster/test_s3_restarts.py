"""S3 writes that wait for a restart of all nodes. See journal/bugs/S3-25.md."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.gateway import Gateway
from harness.processes import TIMEOUT_S


def test_puts_of_recent_keys_wait_for_a_restart_of_all_nodes(cluster):
    gateway = Gateway(cluster)
    targets = [f"/default/playlist{index}" for index in range(8)]
    # A gateway knows the times of its own writes.
    for target in targets:
        cluster.put_object(target.removeprefix("/default/"), b"old")
    # Longer than the interval of the file "commit-times", but within the expiry clock's margin.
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
