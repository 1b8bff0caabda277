"""Runs loads of 667 kB on six nodes that each have an emulated hard disk. Prints CSV. Needs root.

Each disk is ext4 on a loop device, whose backing file serves one request at a time through FUSE.
"""

import argparse
import os
import stat
import time
from contextlib import ExitStack
from multiprocessing import Process
from pathlib import Path

import fusepy

from benchmarks.data_path.measurement import MIB, CsvPrinter, Load, measure_load
from benchmarks.data_path.systems import Reckon
from harness.processes import run_command, wait_until

NODE_COUNT = 6
DISK_SIZE_BYTES = 4096 * MIB
# For a request that does not continue the previous one, and for a flush.
ACCESS_TIME_S = 0.008
TRANSFER_BYTES_PER_S = 200e6
OBJECT_SIZE_BYTES = 667_000


class HardDisk(fusepy.Operations):  # type: ignore
    """Presents the file at `image_path` under every name."""

    def __init__(self, image_path: Path) -> None:
        self.descriptor = os.open(image_path, os.O_RDWR)
        self.head_offset = 0
        self.idle_time = 0.0

    def occupy_disk(self, duration_s: float) -> None:
        # The overhead of FUSE since the previous request counts toward the duration.
        self.idle_time = max(self.idle_time, time.monotonic() - 0.0005) + duration_s
        time.sleep(max(0, self.idle_time - time.monotonic()))

    def transfer_range(self, offset: int, size: int) -> None:
        self.occupy_disk(ACCESS_TIME_S * (offset != self.head_offset) + size / TRANSFER_BYTES_PER_S)
        self.head_offset = offset + size

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        file_type = stat.S_IFDIR if path == "/" else stat.S_IFREG
        return {"st_mode": file_type | stat.S_IRWXU, "st_nlink": 1, "st_size": DISK_SIZE_BYTES}

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        self.transfer_range(offset, size)
        return os.pread(self.descriptor, size, offset)

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        self.transfer_range(offset, len(data))
        return os.pwrite(self.descriptor, data, offset)

    def fsync(self, path: str, is_data_only: int, handle: int) -> int:
        self.occupy_disk(ACCESS_TIME_S)
        return 0


def mount_hard_disk(stack: ExitStack, directory: Path) -> None:
    image_path = directory.with_name(f"image-{directory.name}")
    fuse_directory = directory.with_name(f"fuse-{directory.name}")
    directory.mkdir()
    fuse_directory.mkdir()
    run_command("mkfs.ext4", "-E", "lazy_itable_init=0,lazy_journal_init=0", image_path,
                f"{DISK_SIZE_BYTES // MIB}M")
    Process(daemon=True, target=lambda: fusepy.FUSE(
        HardDisk(image_path), str(fuse_directory), foreground=True, nothreads=True, big_writes=True
    )).start()
    wait_until(fuse_directory.is_mount, f"{fuse_directory} to be mounted")
    stack.callback(run_command, "umount", "--lazy", fuse_directory)
    device = run_command(
        "losetup", "--find", "--show", "--direct-io=on", fuse_directory / "disk"
    ).stdout.decode().strip()
    stack.callback(run_command, "losetup", "--detach", device)
    run_command("mount", device, directory)
    stack.callback(run_command, "umount", directory)
    (directory / "lost+found").rmdir()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=int, default=20, help="of each load, in seconds")
    duration_s = parser.parse_args().duration
    loads = {
        "put": Load("put", 96, OBJECT_SIZE_BYTES, duration_s=duration_s),
        "get": Load("get", 96, OBJECT_SIZE_BYTES, 1000, duration_s=duration_s),
        "video-200": Load("video", size_bytes=OBJECT_SIZE_BYTES, object_count=1000, ops_per_s=200,
                          duration_s=duration_s),
    }
    printer = CsvPrinter()
    with Reckon("--set", "store.large_object_cache_size=0B") as system:
        for index in range(NODE_COUNT):
            mount_hard_disk(system, system.directory / f"node-{index}")
        system.start_cluster()
        with system.disable_page_cache():
            for name, load in loads.items():
                row = measure_load(system, load)
                # The disk counters are those of the device that holds the images.
                printer.print_row({key: row[key] for key in row if "disk" not in key}, load=name)


if __name__ == "__main__":
    main()
