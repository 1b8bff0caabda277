"""A Ceph cluster on loopback, from Debian's packages, as a baseline for benchmarks."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from uuid import uuid4

from harness.local_cluster import reserve_ports
from harness.processes import run_command, start_process, wait_until

MONITOR_NAMES = "abc"
# Debian does not link Ceph with tcmalloc, which is its default allocator.
TCMALLOC_PREFIX = (
    "env", "LD_PRELOAD=libtcmalloc_minimal.so.4", f"TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES={2**27}"
)


class CephCluster(ExitStack):
    """Three monitors, a manager and BlueStore OSDs. Leaving the context kills them."""

    def __init__(self, directory: Path, osd_size_mib: int = 4096, is_secure: bool = False,
                 osd_count: int = 6, rack_count: int = 3) -> None:
        super().__init__()
        self.osd_count = osd_count
        self.rack_count = rack_count
        self.directory = directory
        self.config_path = directory / "ceph.conf"
        self.osd_size_mib = osd_size_mib
        # Selects authentication and encryption.
        self.is_secure = is_secure
        self.osd_pids: list[int] = []

    def create(self) -> None:
        self._create_keyring()
        self._start_monitors()
        (self.directory / "mgr.x").mkdir()
        self.start_daemon("ceph-mgr", "x")
        with ThreadPoolExecutor() as executor:
            list(executor.map(self._create_osd, range(self.osd_count)))
        self._install_crush_map()
        self.osd_pids = [self.start_daemon("ceph-osd", index) for index in range(self.osd_count)]
        # Backfill and scrubbing would compete with the benchmark.
        self.run_tool("ceph", "config", "set", "mgr", "mgr/balancer/active", "false", "--force")
        for flag in ("noscrub", "nodeep-scrub"):
            self.run_tool("ceph", "osd", "set", flag)
        wait_until(lambda: self._count_up_osds() == self.osd_count, "every OSD to be up")

    def create_pool(self, name: str, pg_count: int) -> None:
        """Creates a pool with three replicas in distinct racks, and waits until it is clean."""
        self.run_tool(
            "ceph", "osd", "pool", "create", name, pg_count, pg_count, "replicated", "by_rack"
        )
        wait_until(lambda: self._count_clean_pgs(name) == pg_count, f"pool {name} to be clean")

    def create_coded_pool(self, name: str, pg_count: int, k: int, m: int) -> None:
        """Creates a pool with one shard in each of k+m racks, and waits until it is clean."""
        self.run_tool("ceph", "osd", "erasure-code-profile", "set", name, "plugin=isa",
                      f"k={k}", f"m={m}", "crush-failure-domain=rack")
        self.run_tool("ceph", "osd", "pool", "create", name, pg_count, pg_count, "erasure", name)
        wait_until(lambda: self._count_clean_pgs(name) == pg_count, f"pool {name} to be clean")

    def list_pgs(self, pool: str) -> list[Any]:
        listing = json.loads(self.run_tool("ceph", "pg", "ls-by-pool", pool, "-f", "json"))
        return list(listing.get("pg_stats", []))

    def run_tool(self, program: str, *arguments: object) -> bytes:
        return run_command(program, "-c", self.config_path, *arguments).stdout

    def start_daemon(self, program: str, daemon_id: object, *arguments: object) -> int:
        """Returns the pid."""
        return self.enter_context(start_process(
            *TCMALLOC_PREFIX, program, "-f", "-c", self.config_path, "-i", daemon_id, *arguments,
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        )).pid

    def _create_keyring(self) -> None:
        command = ("ceph-authtool", self.directory / "keyring")
        run_command(*command, "--create-keyring")
        rights = [word for kind in ("mon", "mgr", "osd") for word in ("--cap", kind, "allow *")]
        osd_names = [f"osd.{osd_id}" for osd_id in range(self.osd_count)]
        for name in ("mon.", "mgr.x", "client.admin", *osd_names):
            run_command(*command, "--gen-key", "--name", name, *rights)

    def _start_monitors(self) -> None:
        fsid = uuid4()
        lock_port = self.enter_context(reserve_ports()).getsockname()[1]
        addresses = {
            name: f"[v2:127.0.0.1:{lock_port - index}]"
            for index, name in enumerate(MONITOR_NAMES, start=1)
        }
        self.config_path.write_text(Path(__file__).with_name("ceph.conf").read_text().format(
            fsid=fsid, monitor_addresses=" ".join(addresses.values()), directory=self.directory,
            authentication="cephx" if self.is_secure else "none",
            connection_mode="secure" if self.is_secure else "crc",
        ))
        map_path = self.directory / "monmap"
        self.run_tool(
            "monmaptool", "--create", "--fsid", fsid, "--enable-all-features", map_path,
            *(argument for item in addresses.items() for argument in ("--addv", *item)),
        )
        for name in MONITOR_NAMES:
            self.run_tool("ceph-mon", "-i", name, "--mkfs", "--monmap", map_path)
        for name in MONITOR_NAMES:
            self.start_daemon("ceph-mon", name)

    def _create_osd(self, osd_id: int) -> None:
        block_path = self.directory / f"osd.{osd_id}/block"
        block_path.parent.mkdir()
        # Without the zeros, the first write to each extent would also update the file's metadata.
        run_command("fallocate", "--length", f"{self.osd_size_mib}MiB", block_path)
        run_command(
            "dd", "if=/dev/zero", f"of={block_path}", "bs=1M", f"count={self.osd_size_mib}",
            "oflag=direct", "conv=notrunc,fsync",
        )
        osd_uuid = uuid4()
        self.run_tool("ceph", "osd", "new", osd_uuid, osd_id)
        self.run_tool("ceph-osd", "-i", osd_id, "--mkfs", "--osd-uuid", osd_uuid, "--no-mon-config")

    def _install_crush_map(self) -> None:
        map_path = self.directory / "crushmap"
        edit_command = ("crushtool", "-i", map_path, "-o", map_path)
        self.run_tool("ceph", "osd", "getcrushmap", "-o", map_path)
        for osd_id in range(self.osd_count):
            run_command(
                *edit_command, "--add-item", osd_id, 1, f"osd.{osd_id}", "--loc", "root", "default",
                "--loc", "rack", f"rack{osd_id % self.rack_count}",
                "--loc", "host", f"host{osd_id}",
            )
        run_command(*edit_command, "--create-replicated-rule", "by_rack", "default", "rack")
        self.run_tool("ceph", "osd", "setcrushmap", "-i", map_path)

    def _count_up_osds(self) -> int:
        return int(json.loads(self.run_tool("ceph", "osd", "stat", "-f", "json"))["num_up_osds"])

    def _count_clean_pgs(self, pool: str) -> int:
        return sum(pg["state"] == "active+clean" for pg in self.list_pgs(pool))
