"""Times the first page of a listing as a pool grows and after a mass deletion. Prints CSV.

    PYTHONPATH=build/python /usr/bin/python3 -m benchmarks.data_path.listing
"""

import argparse
import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable
from itertools import islice

import reckon
from benchmarks.data_path.measurement import CsvPrinter, Row
from benchmarks.data_path.systems import Reckon

POOL = "default"
PAGE_SIZE = 1000
CONCURRENCY = 4096
REPETITION_COUNT = 7


def make_keys(object_count: int) -> list[str]:
    """Returns sorted keys under one page of common prefixes."""
    return sorted(f"video-{index % PAGE_SIZE:04}/{index:08}.ts" for index in range(object_count))


async def call_for_each(call: Callable[[str], Awaitable[object]], keys: list[str]) -> None:
    remaining_keys = iter(keys)

    async def call_for_remaining() -> None:
        for key in remaining_keys:
            await call(key)

    await asyncio.gather(*(call_for_remaining() for _ in range(CONCURRENCY)))


def measure_page(client: reckon.Client, names: list[str], delimiter: str = "") -> Row:
    times_ms = []
    start_cpu_s = time.process_time()
    for _ in range(REPETITION_COUNT):
        start_time = time.monotonic()
        page = list(islice(client.list(POOL, "", delimiter=delimiter), PAGE_SIZE))
        times_ms.append(1000 * (time.monotonic() - start_time))
        assert page == names[:PAGE_SIZE], "the page is wrong"
    return {
        "first_ms": times_ms[0],
        "median_ms": statistics.median(times_ms),
        "client_cpu_ms": 1000 * (time.process_time() - start_cpu_s) / REPETITION_COUNT,
    }


async def measure_listings(system: Reckon, object_count: int) -> None:
    printer = CsvPrinter()
    async with reckon.AsyncClient(system.config_path) as writer:
        client = system.enter_context(reckon.Client(system.config_path))
        for keys in (make_keys(10 * PAGE_SIZE), make_keys(object_count)):
            await call_for_each(lambda key: writer.put(POOL, key, b""), keys)
            printer.print_row(measure_page(client, keys), case="keys", objects=len(keys))
        prefixes = sorted({key[:key.index("/") + 1] for key in keys})
        printer.print_row(measure_page(client, prefixes, "/"), case="prefixes", objects=len(keys))
        await call_for_each(lambda key: writer.delete(POOL, key), keys[:-PAGE_SIZE])
        row = measure_page(client, keys[-PAGE_SIZE:])
        printer.print_row(row, case="after-deletion", objects=PAGE_SIZE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--objects", type=int, default=500_000)
    parser.add_argument("--base-port", type=int, default=12000, help="one port for each process")
    options = parser.parse_args()
    with Reckon() as system:
        system.callback(system.run_launcher, "stop")
        system.run_launcher("start", "--nodes", options.nodes, "--base-port", options.base_port)
        asyncio.run(measure_listings(system, options.objects))


if __name__ == "__main__":
    main()
