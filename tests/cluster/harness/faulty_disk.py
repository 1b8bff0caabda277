"""A real file system on a loop device whose backing file, served through FUSE, injects faults."""

import ctypes
import errno
import fcntl
import mmap
import os
import stat
import struct
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import fusepy

from harness.processes import run_command, start_process, wait_until

SECTOR_SIZE = 4096
# The smallest size that mkfs.xfs accepts.
DISK_SIZE = 300 << 20
FAILING_DATA = b"the write of these bytes fails. "


class Faults(ctypes.Structure):
    """Shared between a test and the FUSE server."""

    _fields_ = [
        # A write that contains FAILING_DATA fails, and with `tears_writes` destroys its sectors.
        ("fails_writes", ctypes.c_bool),
        ("tears_writes", ctypes.c_bool),
        # Reads and flushes wait while this is set.
        ("is_stalled", ctypes.c_bool),
        ("has_waiting_request", ctypes.c_bool),
        # By sector. A write makes the sector readable again, as a drive that remaps it does.
        ("is_unreadable", ctypes.c_bool * (DISK_SIZE // SECTOR_SIZE)),
    ]


def map_faults(path: Path) -> Faults:
    with path.open("a+b") as file:
        file.truncate(ctypes.sizeof(Faults))
        return Faults.from_buffer(mmap.mmap(file.fileno(), 0))


def get_sectors(offset: int, size: int) -> slice:
    return slice(offset // SECTOR_SIZE, (offset + size) // SECTOR_SIZE)


class ImageServer(fusepy.Operations):
    """A directory in which every name refers to one disk image in memory."""

    def __init__(self, faults: Faults) -> None:
        self.faults = faults
        self.image = mmap.mmap(-1, DISK_SIZE)

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        return {"st_mode": (stat.S_IFDIR if path == "/" else stat.S_IFREG) | stat.S_IRWXU,
                "st_nlink": 1, "st_size": DISK_SIZE}

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        self.wait_while_stalled()
        if any(self.faults.is_unreadable[get_sectors(offset, size)]):
            raise fusepy.FuseOSError(errno.EIO)
        return self.image[offset:offset + size]

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        size = len(data)
        if self.faults.fails_writes and FAILING_DATA in data:
            if self.faults.tears_writes:
                self.image[offset:offset + size] = os.urandom(size)
            raise fusepy.FuseOSError(errno.EIO)
        self.image[offset:offset + size] = data
        self.faults.is_unreadable[get_sectors(offset, size)] = [False] * (size // SECTOR_SIZE)
        return size

    def fsync(self, path: str, is_data_only: int, handle: int) -> None:
        self.wait_while_stalled()

    def wait_while_stalled(self) -> None:
        while self.faults.is_stalled:
            self.faults.has_waiting_request = True
            time.sleep(0.01)


def can_create_faulty_disk() -> bool:
    return all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control")) and (
        run_command("unshare", "--mount", "true", expected_exit_code=None).returncode == 0)


class FaultyDisk(ExitStack):
    """Leaving the context removes the mounts and the loop device."""

    def create(self, directory: Path, file_system: str) -> None:
        """Mounts a new file system on `self.path`, which is below the absent `directory`."""
        self.path, fuse_path = directory / "mount", directory / "fuse"
        self.path.mkdir(parents=True)
        fuse_path.mkdir()
        self.faults = map_faults(directory / "faults")
        self.enter_context(start_process(
            sys.executable, "-m", __name__, directory, cwd=Path(__file__).parents[1]))
        wait_until(fuse_path.is_mount, "the FUSE server")
        self.callback(run_command, "umount", "--lazy", fuse_path)
        self.device = run_command("losetup", "--find", "--show", "--sector-size", SECTOR_SIZE,
                                  fuse_path / "image").stdout.decode().strip()
        self.callback(run_command, "losetup", "--detach", self.device)
        run_command(f"mkfs.{file_system}", "-q", self.device)
        self.mount_file_system()
        self.callback(self.unmount_file_system)

    def mount_file_system(self) -> None:
        run_command("mount", self.device, self.path)

    def unmount_file_system(self) -> None:
        """Repeats the command, because io_uring closes the files of a killed process late."""
        def try_unmount() -> bool:
            run_command("umount", self.path, expected_exit_code=None)
            return not self.path.is_mount()

        wait_until(try_unmount, f"{self.path} to be unused")

    def evict_page_cache(self) -> None:
        for path in filter(Path.is_file, self.path.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def make_sector_unreadable(self, path: Path, offset: int) -> None:
        fibmap_request = 1
        with path.open("rb") as file:
            reply = fcntl.ioctl(file, fibmap_request, struct.pack("i", offset // SECTOR_SIZE))
        [sector] = struct.unpack("i", reply)
        assert sector > 0, f"offset {offset} of {path} is not allocated"
        self.faults.is_unreadable[sector] = True


if __name__ == "__main__":
    root = Path(sys.argv[1])
    fusepy.FUSE(ImageServer(map_faults(root / "faults")), str(root / "fuse"),
                foreground=True, direct_io=True, big_writes=True, allow_other=True)
