"""Measures the CPU time of a verified listing of 300 keys on many nodes, and its latency while one
node is paused. Then deletes the keys by their prefix. Prints CSV.

    PYTHONPATH=build/python:tests/cluster /usr/bin/python3 -m benchmarks.data_path.listing_cost
"""

import argparse
import asyncio
import os
import signal
import statistics
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import reckon
from benchmarks.data_path.measurement import CsvPrinter, Row
from benchmarks.data_path.systems import Reckon
from harness.processes import RECKON, read_process_field, run_command

TITLE_COUNT = 50
SEGMENT_COUNT = 300
DURATION_S = 4

Call = Callable[[int], Awaitable[None]]


def make_title_keys(title: int) -> list[str]:
    return [f"title-{title:04}/{segment:05}.ts" for segment in range(SEGMENT_COUNT)]


def read_node_counters(pids: list[int]) -> Row:
    """Reads the POSIX CPU clocks, because the ticks in /proc are too coarse for idle processes.
    The wake-ups are those of the event loops."""
    return {
        "node_cpu_ms": 1000 * sum(time.clock_gettime(~pid << 3 | 2) for pid in pids),
        "node_wakeups": sum(read_process_field(pid, "status", "voluntary_ctxt_switches")
                            for pid in pids),
    }


def measure_node_rates(pids: list[int], start_time: float, start_counters: Row) -> Row:
    """Returns the increase of each counter per second."""
    duration_s = time.monotonic() - start_time
    return {name: (count - start_counters[name]) / duration_s
            for name, count in read_node_counters(pids).items()}


async def run_calls(call: Call, concurrency: int) -> list[float]:
    """Returns the latencies in ms."""
    latencies: list[float] = []
    deadline = time.monotonic() + DURATION_S

    async def repeat_call() -> None:
        while (start_time := time.monotonic()) < deadline:
            await call(len(latencies))
            latencies.append(1000 * (time.monotonic() - start_time))

    await asyncio.gather(*(repeat_call() for _ in range(concurrency)))
    return latencies


async def measure_calls(pids: list[int], idle_rates: Row, call: Call, concurrency: int) -> Row:
    start_time, start_counters = time.monotonic(), read_node_counters(pids)
    start_cpu_s = time.process_time()
    latencies = await run_calls(call, concurrency)
    client_cpu_s = time.process_time() - start_cpu_s
    calls_per_s = len(latencies) / (time.monotonic() - start_time)
    rates = measure_node_rates(pids, start_time, start_counters)
    return {name: (rate - idle_rates[name]) / calls_per_s for name, rate in rates.items()} | {
        "client_cpu_ms": 1000 * client_cpu_s / len(latencies),
        "median_ms": statistics.median(latencies),
        "max_ms": max(latencies),
    }


async def measure_pool(system: Reckon, pg_count: int, printer: CsvPrinter) -> None:
    pool, pids = f"pgs-{pg_count}", system.get_node_pids()
    run_command(system.program, "pool", "create", pool, "--pgs", pg_count,
                "--config", system.config_path)
    async with reckon.AsyncClient(system.config_path) as client:

        async def list_title(index: int) -> None:
            title = index % TITLE_COUNT
            keys = [key async for key in client.list(pool, f"title-{title:04}/")]
            assert keys == make_title_keys(title), f"the listing of title {title} is wrong"

        async def get_segment(index: int) -> None:
            await client.get(pool, f"title-{index % TITLE_COUNT:04}/{index % SEGMENT_COUNT:05}.ts")

        while system.query_json("status")["health"] != "ok":
            await asyncio.sleep(1)
        for title in range(TITLE_COUNT):
            await asyncio.gather(*(client.put(pool, key, bytes(1024))
                                   for key in make_title_keys(title)))
        await run_calls(list_title, 1)
        start_time, start_counters = time.monotonic(), read_node_counters(pids)
        await asyncio.sleep(DURATION_S)
        idle_rates = measure_node_rates(pids, start_time, start_counters)
        printer.print_row(idle_rates, case="idle-second", pgs=pg_count)
        for case, call, concurrency in (("get", get_segment, 1), ("list", list_title, 1),
                                        ("list-32", list_title, 32)):
            row = await measure_calls(pids, idle_rates, call, concurrency)
            printer.print_row(row, case=case, pgs=pg_count)
        asyncio.get_running_loop().call_later(1, os.kill, pids[0], signal.SIGSTOP)
        try:
            row = await measure_calls(pids, idle_rates, list_title, 1)
        finally:
            os.kill(pids[0], signal.SIGCONT)
        printer.print_row(row, case="list-paused", pgs=pg_count)


def measure_deletion(system: Reckon, pg_count: int) -> Row:
    start_time = time.monotonic()
    totals = system.query_json("delete", f"pgs-{pg_count}/title-", "--prefix")
    assert totals["object_count"] == TITLE_COUNT * SEGMENT_COUNT, totals
    return {"deletes_per_s": totals["object_count"] / (time.monotonic() - start_time)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=RECKON)
    parser.add_argument("--nodes", type=int, default=300)
    parser.add_argument("--pgs", type=int, nargs="+", default=[4096, 32768])
    parser.add_argument("--base-port", type=int, default=12000, help="one port for each process")
    options = parser.parse_args()
    printer = CsvPrinter()
    with Reckon(program=options.program.absolute()) as system:
        system.callback(system.run_launcher, "stop")
        system.run_launcher("start", "--nodes", options.nodes, "--racks", 15, "--pgs", 16,
                            "--base-port", options.base_port)
        for pg_count in options.pgs:
            asyncio.run(measure_pool(system, pg_count, printer))
        printer.print_row(measure_deletion(system, options.pgs[0]), case="delete-prefix")


if __name__ == "__main__":
    main()
