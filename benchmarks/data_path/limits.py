"""Measures the limits of the disk under TMPDIR and of loopback TCP. Prints CSV."""

import json
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.data_path.measurement import CsvPrinter, Row
from harness.processes import BUILD_DIRECTORY, run_command

# In this order, on one file for each of six jobs. The first writes into preallocated extents, as a
# log does.
FIO_OPTIONS = {
    "durable-append-8m": "--rw=write --bs=8M --sync=dsync --time_based=0 --runtime=0",
    "durable-overwrite-8m": "--rw=write --bs=8M --sync=dsync --overwrite=1",
    "read-1m": "--rw=randread --bs=1M --iodepth=16",
    "read-4k": "--rw=randread --bs=4k --iodepth=32 --iodepth_batch=16",
    "read-8k": "--rw=randread --bs=8k --iodepth=32 --iodepth_batch=16",
    "durable-4k-1-writer": "--rw=write --bs=4k --sync=dsync --ioengine=psync --numjobs=1",
    "durable-4k-3-writers": "--rw=write --bs=4k --sync=dsync --ioengine=psync --numjobs=3",
}

# Server threads, client threads, connections, requests in flight, reply size.
TCP_ARGUMENTS = {
    "tcp-depth-1": (1, 1, 1, 1, 4096),
    "tcp-16-replies-batched": (6, 6, 72, 72, 16 * 4096),
    "tcp-3000": (6, 16, 3000, 256, 4096),
    "tcp-9000": (6, 16, 9000, 256, 4096),
}


def measure_disk(directory: Path, options: str, duration_s: int = 2) -> Row:
    # As in a node, large buffers consist of huge pages, which can double the rate.
    job = json.loads(run_command(
        "env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
        "fio", "--output-format=json", "--name=limit", f"--directory={directory}", "--size=384M",
        "--numjobs=6", "--group_reporting", "--ioengine=io_uring", "--direct=1", "--time_based",
        f"--runtime={duration_s}", "--iomem_align=2M", *options.split(),
    ).stdout)["jobs"][0]
    result = max(job["read"], job["write"], key=lambda direction: float(direction["iops"]))
    return {"ops_per_s": result["iops"], "mean_ms": result["lat_ns"]["mean"] / 1e6}


def main() -> None:
    printer = CsvPrinter()
    with TemporaryDirectory() as directory:
        for name, options in FIO_OPTIONS.items():
            printer.print_row(measure_disk(Path(directory), options), limit=name)
    for name, arguments in TCP_ARGUMENTS.items():
        output = run_command(BUILD_DIRECTORY / "benchmarks/echo/tcp_limit", *arguments).stdout
        printer.print_row(json.loads(output), limit=name)


if __name__ == "__main__":
    main()
