"""The clusters under test, behind one interface."""

import json
import os
from abc import abstractmethod
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event, Thread
from typing import Any, Callable, ContextManager, Iterator

from benchmarks.ceph.cluster import TCMALLOC_PREFIX, CephCluster
from harness.local_cluster import reserve_ports
from harness.processes import BUILD_DIRECTORY, RECKON, run_command

PG_COUNT = 256
EVICTION_INTERVAL_S = 0.02


@contextmanager
def repeat_in_background(action: Callable[[], object], interval_s: float) -> Iterator[None]:
    stop_event = Event()

    def repeat_action() -> None:
        while not stop_event.wait(interval_s):
            action()

    thread = Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class System(ExitStack):
    """A cluster in a new directory under TMPDIR. Leaving the context removes both."""

    def __init__(self) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(TemporaryDirectory()))

    @abstractmethod
    def start_cluster(self) -> None: ...

    @abstractmethod
    def get_node_pids(self) -> list[int]: ...

    @abstractmethod
    def get_load_command(self, thread_count: int) -> list[object]:
        """Returns a command that takes the options of `reckon bench`."""

    @abstractmethod
    def disable_data_cache(self) -> ContextManager["System"]:
        """Yields a cluster that reads object data from the disk. Its indexes stay cached."""


class Reckon(System):
    def __init__(self, *start_arguments: object, program: Path = RECKON) -> None:
        super().__init__()
        self.program = program
        self.start_arguments = start_arguments
        self.config_path = self.directory / "admin.toml"

    def start_cluster(self) -> None:
        lock_port = self.enter_context(reserve_ports()).getsockname()[1]
        self.callback(self.run_launcher, "stop")
        self.run_launcher(
            "start", "--pgs", PG_COUNT, "--base-port", lock_port - 30, *self.start_arguments
        )

    def run_launcher(self, subcommand: str, *arguments: object) -> None:
        run_command(self.program, "cluster", subcommand, "--dir", self.directory, *arguments)

    def query_json(self, *arguments: object) -> Any:
        command = (self.program, *arguments, "--json", "--config", self.config_path)
        return json.loads(run_command(*command, expected_exit_code=None).stdout)

    def get_node_pids(self) -> list[int]:
        pids = (int(path.read_text()) for path in sorted(self.directory.glob("node-*/pid")))
        return [pid for pid in pids if Path(f"/proc/{pid}/exe").exists()]

    def get_load_command(self, thread_count: int) -> list[object]:
        return [self.program, "bench", "--config", self.config_path, "--threads", thread_count]

    @contextmanager
    def disable_data_cache(self) -> Iterator[System]:
        # A second cluster, because the sizes of the object caches are fixed when a node starts.
        arguments = (*self.start_arguments, "--set", "store.object_cache_size=0B",
                     "--set", "store.large_object_cache_size=0B")
        cluster = self.enter_context(Reckon(*arguments, program=self.program))
        cluster.start_cluster()
        with cluster.disable_page_cache():
            yield cluster

    def disable_page_cache(self) -> ContextManager[None]:
        return repeat_in_background(self._evict_segments, EVICTION_INTERVAL_S)

    def _evict_segments(self) -> None:
        for path in self.directory.glob("node-*/segment-*"):
            with suppress(FileNotFoundError), path.open("rb") as segment:
                os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Ceph(System):
    def __init__(self, osd_size_mib: int, is_secure: bool = False, **layout: int) -> None:
        super().__init__()
        self.cluster = self.enter_context(
            CephCluster(self.directory, osd_size_mib, is_secure, **layout))

    def start_cluster(self) -> None:
        self.cluster.create()
        self.cluster.create_pool("default", PG_COUNT)

    def get_node_pids(self) -> list[int]:
        return self.cluster.osd_pids

    def get_load_command(self, thread_count: int) -> list[object]:
        # A librados handle, with its three network threads, stands for each thread.
        return [
            *TCMALLOC_PREFIX, BUILD_DIRECTORY / "benchmarks/ceph/rados_load",
            "--config", self.cluster.config_path, "--threads", thread_count,
        ]

    @contextmanager
    def disable_data_cache(self) -> Iterator[System]:
        command = ("ceph", "config", "set", "osd", "bluestore_default_buffered_read")
        self.cluster.run_tool(*command, "false")
        yield self
        self.cluster.run_tool(*command, "true")
