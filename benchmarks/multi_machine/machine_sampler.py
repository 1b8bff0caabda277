"""Records the CPU time, steal, packets and sync latency of this machine once a second."""

import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

Sample = dict[str, float]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def read_protocol_counters(protocol: str) -> dict[str, int]:
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith(f"{protocol}:"))
    return dict(zip(names, map(int, values)))


def read_machine_counters() -> Sample:
    user, nice, system, _, _, interrupt, soft_interrupt, steal = (
        int(field) / TICKS_PER_S for field in Path("/proc/stat").read_text().split()[1:9])
    tcp, udp = read_protocol_counters("Tcp"), read_protocol_counters("Udp")
    return {"machine_cpu_s": user + nice + system + interrupt + soft_interrupt, "steal_s": steal,
            "sent_packets": tcp["OutSegs"] + udp["OutDatagrams"],
            "received_packets": tcp["InSegs"] + udp["InDatagrams"],
            "dropped_datagrams": udp["InErrors"] + udp["SndbufErrors"],
            "retransmitted_packets": tcp["RetransSegs"],
            "opened_connections": tcp["ActiveOpens"] + tcp["PassiveOpens"]}


def read_cpu_times(pids: Iterable[int]) -> dict[int, float]:
    cpu_times = {}
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            cpu_times[pid] = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
    return cpu_times


def measure_sync_ms(descriptor: int) -> float:
    start_time = time.monotonic()
    os.pwrite(descriptor, os.urandom(4096), 0)
    os.fdatasync(descriptor)
    return 1000 * (time.monotonic() - start_time)


def sample_machine(start_time: float, duration_s: int, directory: Path,
                   list_pids: Callable[[], list[int]]) -> list[Sample]:
    """Returns one sample for each second. "process_cpu_s" covers the processes of `list_pids`."""
    samples = []
    with (directory / "sync-probe").open("wb") as probe:
        sleep_until(start_time)
        counters, cpu_times = read_machine_counters(), read_cpu_times(list_pids())
        for second in range(duration_s):
            sync_ms = measure_sync_ms(probe.fileno())
            sleep_until(start_time + second + 1)
            previous_counters, counters = counters, read_machine_counters()
            previous_times, cpu_times = cpu_times, read_cpu_times(list_pids())
            sample = {name: value - previous_counters[name] for name, value in counters.items()}
            sample["process_cpu_s"] = sum(
                value - previous_times.get(pid, 0) for pid, value in cpu_times.items())
            samples.append(sample | {"sync_ms": sync_ms})
    return samples
