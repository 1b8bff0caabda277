"""Resident memory of a node."""

import pytest

from harness.processes import is_sanitized, read_memory_bytes, wait_until

MIB = 1 << 20


def test_idle_node_releases_freed_memory(start_cluster):
    cluster = start_cluster(node_count=3)
    pids = [cluster.get_pid(node) for node in cluster.nodes]
    if is_sanitized(pids[0]):
        pytest.skip("a sanitizer replaces the allocator")

    def read_max_bytes(field):
        return max(read_memory_bytes(pid, field) for pid in pids)

    limit_bytes = read_max_bytes("VmRSS") + 16 * MIB
    cluster.run_cli("bench", "--workload=get", "--size=1MiB", "--objects=64", "--duration=1s",
                    "--connection-pools=32", "--concurrency=256", "--timeout=60s")
    assert read_max_bytes("VmHWM") > limit_bytes
    wait_until(lambda: read_max_bytes("VmRSS") < limit_bytes,
               f"every node's resident size to fall below {limit_bytes} bytes")
