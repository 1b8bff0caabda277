"""Records the CPU time, traffic, disk use and sync latency of this machine once a second."""

import os
import re
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

Sample = dict[str, float]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Partitions, and devices that are layered on these, would count each transfer again.
DISK_NAME = re.compile(r"(x?v|s)d[a-z]+|nvme\d+n\d+")
# For each counter, its column in /proc/diskstats and its unit.
DISK_COLUMNS = {"disk_reads": (3, 1), "disk_read_bytes": (5, 512), "disk_writes": (7, 1),
                "disk_written_bytes": (9, 512), "disk_busy_s": (12, 0.001)}
PROCESS_COUNTER_NAMES = ("process_cpu_s", "process_user_s", "loop_running_s", "loop_runnable_s",
                         "loop_wakeups")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def read_protocol_counters(protocol: str) -> dict[str, int]:
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith(f"{protocol}:"))
    return dict(zip(names, map(int, values)))


def read_device_counters() -> Sample:
    disks = [row for row in map(str.split, Path("/proc/diskstats").read_text().splitlines())
             if DISK_NAME.fullmatch(row[2])]
    interfaces = [row for line in Path("/proc/net/dev").read_text().splitlines()[2:]
                  if (row := line.replace(":", " ").split())[0] != "lo"]
    return {"received_bytes": sum(int(row[1]) for row in interfaces),
            "sent_bytes": sum(int(row[9]) for row in interfaces),
            **{name: unit * sum(int(row[column]) for row in disks)
               for name, (column, unit) in DISK_COLUMNS.items()}}


def read_machine_counters() -> Sample:
    user, nice, system, idle, disk_wait, interrupt, soft_interrupt, steal = (
        int(field) / TICKS_PER_S for field in Path("/proc/stat").read_text().split()[1:9])
    tcp, udp = read_protocol_counters("Tcp"), read_protocol_counters("Udp")
    return {"machine_cpu_s": user + nice + system + interrupt + soft_interrupt, "steal_s": steal,
            "idle_s": idle, "disk_wait_s": disk_wait, **read_device_counters(),
            "sent_packets": tcp["OutSegs"] + udp["OutDatagrams"],
            "received_packets": tcp["InSegs"] + udp["InDatagrams"],
            "dropped_datagrams": udp["InErrors"] + udp["SndbufErrors"],
            "retransmitted_packets": tcp["RetransSegs"],
            "opened_connections": tcp["ActiveOpens"] + tcp["PassiveOpens"]}


def read_process_counters(pids: Iterable[int]) -> dict[int, Sample]:
    """The main thread of a daemon is its event loop. A load generator has its loop in another."""
    counters = {}
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            user_s, system_s = (int(field) / TICKS_PER_S for field in fields[11:13])
            running_ns, runnable_ns, wakeup_count = map(
                int, Path(f"/proc/{pid}/schedstat").read_text().split())
            counters[pid] = dict(zip(PROCESS_COUNTER_NAMES, (
                user_s + system_s, user_s, running_ns / 1e9, runnable_ns / 1e9, wakeup_count)))
    return counters


def measure_sync_ms(descriptor: int) -> float:
    start_time = time.monotonic()
    os.pwrite(descriptor, os.urandom(4096), 0)
    os.fdatasync(descriptor)
    return 1000 * (time.monotonic() - start_time)


def sample_machine(start_time: float, duration_s: int, directory: Path,
                   list_pids: Callable[[], list[int]]) -> list[Sample]:
    """Returns one sample for each second. The process counters cover `list_pids`."""
    samples = []
    with (directory / "sync-probe").open("wb") as probe:
        sleep_until(start_time)
        counters, processes = read_machine_counters(), read_process_counters(list_pids())
        for second in range(duration_s):
            sync_ms = measure_sync_ms(probe.fileno())
            sleep_until(start_time + second + 1)
            previous_counters, counters = counters, read_machine_counters()
            previous_processes, processes = processes, read_process_counters(list_pids())
            sample = {name: value - previous_counters[name] for name, value in counters.items()}
            for name in PROCESS_COUNTER_NAMES:
                sample[name] = sum(process[name] - previous_processes.get(pid, {}).get(name, 0)
                                   for pid, process in processes.items())
            samples.append(sample | {"sync_ms": sync_ms})
    return samples
