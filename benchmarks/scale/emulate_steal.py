"""Runs a command while real-time processes take a share of every core, as a hypervisor would.

This is milder than steal, because the kernel can move a task away from such a core. Needs root.
"""

import argparse
import multiprocessing
import os
import random
import subprocess
import sys
import time


def occupy_core(core: int, fraction: float, max_duration_s: float, parent_pid: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random(core)
    while os.getppid() == parent_pid:
        time.sleep(generator.uniform(0, max_duration_s * (1 / fraction - 1)))
        end_time = time.monotonic() + generator.uniform(0, max_duration_s)
        while time.monotonic() < end_time:
            pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--percent", type=int, choices=range(1, 91), default=20, metavar="1..90")
    parser.add_argument("--max-ms", type=int, default=50, help="the longest interval of steal")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    processes = [
        multiprocessing.Process(target=occupy_core, daemon=True, args=(
            core, options.percent / 100, options.max_ms / 1000, os.getpid()))
        for core in os.sched_getaffinity(0)
    ]
    for process in processes:
        process.start()
    exit_code = subprocess.call(options.command)
    if not all(process.is_alive() for process in processes):
        sys.exit("a process that emulates steal has exited, so the result is invalid")
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
