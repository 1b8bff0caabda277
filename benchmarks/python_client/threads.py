"""Measures verified gets of one Python client on many threads, against a running cluster.

    PYTHONPATH=build/python /usr/bin/python3 -m benchmarks.python_client.threads DIR/admin.toml
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

import reckon

POOL = "default"
DURATION_S = 1


def measure_get_rate(client: reckon.Client, thread_count: int, size_bytes: int) -> float:
    objects = {f"python-benchmark/{index}": os.urandom(size_bytes) for index in range(thread_count)}
    for key, data in objects.items():
        client.put(POOL, key, data)
    end_time = time.monotonic() + DURATION_S

    def count_gets(key: str) -> int:
        get_count = 0
        while time.monotonic() < end_time:
            assert client.get(POOL, key) == objects[key]
            get_count += 1
        client.delete(POOL, key)
        return get_count

    with ThreadPoolExecutor(thread_count) as executor:
        return sum(executor.map(count_gets, objects)) / DURATION_S


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path")
    with reckon.Client(parser.parse_args().config_path) as client:
        print("size_bytes,thread_count,gets_per_s")
        for size_bytes in (4096, 1 << 20):
            for thread_count in (1, 32):
                rate = measure_get_rate(client, thread_count, size_bytes)
                print(f"{size_bytes},{thread_count},{rate:.0f}")


if __name__ == "__main__":
    main()
