"""Records C++, Python and S3 clients on shared keys, and checks the record against the promises.

Inject faults meanwhile by any means. After --duration or SIGTERM, every key is read back. Example:

    reckon key create audit --read default --write default --json >audit-key.json
    PYTHONPATH=tests:tests/cluster /usr/bin/python3 -m audit --config admin.toml \\
        --gateway http://127.0.0.1:9000 --s3-key audit-key.json --output-directory /tmp/audit
"""

import argparse
import json
import multiprocessing
import os
import signal
import sys
import time
import uuid
from contextlib import closing
from pathlib import Path

from audit import verification
from audit.cpp_interface import CppInterface
from audit.life_cycles import rounds
from audit.python_interface import PythonInterface
from audit.recorder import Recorder, get_time_ns
from audit.s3_interface import S3Interface
from audit.workload import Workload
from harness.processes import BUILD_DIRECTORY

INTERFACES = {"cpp": CppInterface, "python": PythonInterface, "s3": S3Interface}
SLOW_INTERFACE_NAMES = ["python", "s3"]
READ_BACK_TIMEOUT_S = 300
SHORT_LIVED_CALL_COUNT = 20


def read_s3_credentials(path):
    key = json.loads(Path(path).read_text())
    return key["access_key_id"], key["secret_access_key"]


def parse_options():
    parser = argparse.ArgumentParser(
        prog="audit", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--config", required=True, help="client configuration file")
    parser.add_argument("--gateway", required=True, nargs="+", metavar="URL")
    parser.add_argument("--s3-key", required=True, type=read_s3_credentials, dest="s3_credentials",
                        metavar="FILE", help="output of `reckon key create --json`")
    parser.add_argument("--output-directory", required=True, type=Path, help="must not exist")
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--pool", default="default")
    parser.add_argument("--prefix", default=f"audit-{uuid.uuid4().hex[:8]}/", help="must be unused")
    parser.add_argument("--clients", type=int, default=6, help="processes for each interface")
    parser.add_argument("--short-lived-clients", type=int, default=2, metavar="COUNT",
                        help="processes that keep opening new clients, which send datagrams")
    parser.add_argument("--slow-clients", type=int, default=0, metavar="COUNT",
                        help="processes that pause within large uploads and downloads")
    parser.add_argument("--no-faults", action="store_true", help="every call must succeed")
    parser.add_argument("--life-cycle-clients", type=int, default=0, metavar="COUNT",
                        help="processes that race pool and upload life cycles, in pools audit-*")
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--timeout", type=float, default=2, help="seconds for a C++ or Python call")
    return parser.parse_args()


def run_client(options, phase_name, index, run_phase, interface_names=tuple(INTERFACES)):
    interface_name = interface_names[index % len(interface_names)]
    name = f"client-{phase_name}-{index}-{interface_name}"
    with (options.output_directory / f"{name}.jsonl").open("w") as history_file:
        interface = INTERFACES[interface_name](options)
        recorder = Recorder(interface, history_file, {"client": name, "interface": interface_name})
        run_phase(Workload(recorder, options.prefix), index)


def run_short_lived_clients(options, index, is_running):
    """A client sends no datagram to a node that it is connected to, as after any listing."""
    with (options.output_directory / f"client-short-lived-{index}.jsonl").open("w") as history_file:
        while is_running():
            with closing(PythonInterface(options)) as interface:
                fields = {"client": f"client-{uuid.uuid4().hex}", "interface": "python"}
                workload = Workload(Recorder(interface, history_file, fields), options.prefix)
                for _ in range(SHORT_LIVED_CALL_COUNT):
                    if is_running():
                        workload.run_random_call(is_read_only=index % 3 == 2, has_listings=False)


def run_life_cycle_client(options, phase_name, index, run_phase):
    path = options.output_directory / f"life-cycle-{phase_name}-{index}.jsonl"
    with path.open("ab", buffering=0) as history_file:
        run_phase(rounds.RoundRunner(options, history_file), index)


def start_process(target, *arguments):
    context = multiprocessing.get_context("fork")
    process = context.Process(target=target, args=arguments, daemon=True)
    process.start()
    return process


def start_clients(options, phase_name, run_phase, run_life_cycle_phase):
    """Calls `run_phase(workload, index)` or `run_life_cycle_phase(runner, index)` in each."""
    return [
        start_process(target, options, phase_name, index, function)
        for target, function, count in [
            (run_client, run_phase, options.clients * len(INTERFACES)),
            (run_life_cycle_client, run_life_cycle_phase, options.life_cycle_clients),
        ]
        for index in range(count)
    ]


def join_clients(processes, timeout_s):
    for process in processes:
        process.join(timeout_s + verification.MAX_CALL_DURATION_S)
        if process.exitcode != 0:
            sys.exit(f"violation: a client hung or crashed: {process}")


def run_load(options):
    stop_event = multiprocessing.Event()
    parent_pid = os.getpid()

    def is_running():
        return not stop_event.is_set() and os.getppid() == parent_pid

    def run_phase(workload, index):
        is_read_only = index // len(INTERFACES) % 3 == 2
        while is_running():
            workload.run_random_call(is_read_only)

    def run_slow_phase(workload, _):
        while is_running():
            workload.run_slow_calls()

    def run_rounds(runner, _):
        while is_running():
            runner.run_round()

    processes = start_clients(options, "load", run_phase, run_rounds)
    processes += [start_process(run_short_lived_clients, options, index, is_running)
                  for index in range(options.short_lived_clients)]
    processes += [
        start_process(run_client, options, "slow", index, run_slow_phase, SLOW_INTERFACE_NAMES)
        for index in range(options.slow_clients)
    ]
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    signal.sigtimedwait([signal.SIGTERM], options.duration)
    signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    stop_event.set()
    join_clients(processes, timeout_s=0)


def read_back_keys(options):
    """Lists the prefix through each interface, and gets each key through one."""
    keys = verification.list_written_keys(verification.read_records(options.output_directory))
    pools = sorted(rounds.read_histories(options.output_directory))
    deadline = time.monotonic() + READ_BACK_TIMEOUT_S

    def retry_read(call, *arguments):
        while time.monotonic() < deadline and call(*arguments)["result"] not in ("ok", "not_found"):
            time.sleep(0.1)

    def run_phase(workload, index):
        if index < len(INTERFACES):
            retry_read(workload.recorder.list_objects, options.prefix, 1000)
        for key in keys[index::options.clients * len(INTERFACES)]:
            retry_read(workload.recorder.get_object, key, "blocking")

    def read_pools(runner, index):
        for pool in pools[index::options.life_cycle_clients]:
            while (time.monotonic() < deadline
                   and runner.record_call(pool, "read") in ("refused", "unknown")):
                time.sleep(0.1)

    join_clients(start_clients(options, "final", run_phase, read_pools), READ_BACK_TIMEOUT_S)


def main():
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    run_load(options)
    load_end_ns = get_time_ns()
    read_back_keys(options)

    records = verification.read_records(options.output_directory)
    violations = verification.find_violations(records, load_end_ns, options)
    for (interface, op), counts in sorted(verification.count_results(records).items()):
        print(f"{interface:7}{op:7}",
              *(f"{name}={count}" for name, count in sorted(counts.items())))
        if not counts["ok"]:
            violations.append(f"no {op} succeeded through {interface}")
    histories = rounds.read_histories(options.output_directory)
    violations += rounds.find_violations(histories, load_end_ns)
    print(f"life cycles: pools={len(histories)} calls={sum(map(len, histories.values()))}")
    if violations:
        sys.exit("\n".join(f"violation: {violation}" for violation in violations))
    print(f"no violation in {len(records)} calls")


if __name__ == "__main__":
    main()
