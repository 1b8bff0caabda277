"""Times the same verified calls in C++ and Python, alternately, against a running cluster.

    PYTHONPATH=build/python /usr/bin/python3 -m benchmarks.python_client.compare DIR/admin.toml
"""

import argparse
import asyncio
import os
import statistics
import time
from collections.abc import Awaitable, Callable

import reckon
from harness.processes import BUILD_DIRECTORY, run_command

TIME_CPP_CALLS = BUILD_DIRECTORY / "benchmarks/python_client/time_cpp_calls"
POOL = "default"
KEY = "python-benchmark"
BATCH_SIZE = 256
MIB = 1 << 20
# The operation, the object size and the number of repetitions in one run.
CASES = [
    ("get", 4096, 5000), ("put", 4096, 300), ("get", MIB, 200), ("put", MIB, 30),
    ("get", 64 * MIB, 5), ("put", 64 * MIB, 3),
    ("read_stream", 64 * MIB, 5), ("write_stream", 64 * MIB, 3),
    ("async_get", 4096, 3000), ("async_get_batch", 4096, 50),
]


class Operations:
    """Has one method for each operation of time_cpp_calls.cc."""

    def __init__(self, config_path: str, size_bytes: int) -> None:
        self.client = reckon.Client(config_path)
        self.async_client = reckon.AsyncClient(config_path)
        self.data = os.urandom(size_bytes)

    def put(self) -> None:
        self.client.put(POOL, KEY, self.data)

    def get(self) -> None:
        assert self.client.get(POOL, KEY) == self.data

    def write_stream(self) -> None:
        with self.client.open_writer(POOL, KEY) as writer:
            for offset in range(0, len(self.data), MIB):
                writer.write(memoryview(self.data)[offset:offset + MIB])

    def read_stream(self) -> None:
        with self.client.open_reader(POOL, KEY) as reader:
            for offset in range(0, len(self.data), MIB):
                chunk = reader.read(MIB)
                assert len(chunk) == MIB and self.data.startswith(chunk, offset)

    async def async_get(self) -> None:
        assert await self.async_client.get(POOL, KEY) == self.data

    async def async_get_batch(self) -> None:
        await asyncio.gather(*(self.async_get() for _ in range(BATCH_SIZE)))


async def measure_median_duration(config_path: str, name: str, size: int, count: int) -> float:
    operations = Operations(config_path, size)
    run_operation: Callable[[], Awaitable[None] | None] = getattr(operations, name)
    operations.put()
    durations_s = []
    for _ in range(count):
        start_time = time.perf_counter()
        if awaitable := run_operation():
            await awaitable
        durations_s.append(time.perf_counter() - start_time)
    operations.get()
    operations.client.delete(POOL, KEY)
    return statistics.median_high(durations_s)


def format_runs(durations_s: list[float]) -> str:
    runs_us = [1e6 * duration_s for duration_s in durations_s]
    return f"{statistics.median(runs_us):,.1f} ({min(runs_us):,.1f} to {max(runs_us):,.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--operations", nargs="+", default=[name for name, _, _ in CASES])
    options = parser.parse_args()
    print("| Operation | KiB | C++, us | Python, us |\n|---|---|---|---|")
    for name, size, count in CASES:
        if name not in options.operations:
            continue
        arguments = (options.config_path, name, size, count)
        cpp_runs, python_runs = [], []
        for _ in range(options.runs):
            cpp_runs.append(float(run_command(TIME_CPP_CALLS, *arguments).stdout))
            python_runs.append(asyncio.run(measure_median_duration(*arguments)))
        print(f"| {name} | {size >> 10:,} | {format_runs(cpp_runs)} | {format_runs(python_runs)} |")


if __name__ == "__main__":
    main()
