"""A cluster deployed as on many machines, with one network namespace for each process."""

import signal
from subprocess import Popen

from harness.cluster import Cluster, Daemon
from harness.metrics import sum_samples
from harness.network import Network
from harness.processes import RECKON, TIMEOUT_S, run_command, start_process

CLIENT_HOSTS = ["admin", "load", "interactive"]
RACK_COUNT = 3


class RoutedCluster(Cluster):
    PORT = 7100

    def create(self) -> None:
        self.processes: dict[Daemon, Popen[bytes]] = {}
        self.add_hosts()
        addresses = map(self.get_address, self.monitors)
        run_command(RECKON, "cluster", "init", "--dir", self.directory, "--monitor", *addresses)
        (self.directory / "logs").mkdir()
        self.start_daemons(self.daemons)
        self.wait_until_healthy()
        self.create_pool()
        self.wait_until_healthy()

    def add_hosts(self) -> None:
        self.network = self.enter_context(Network())
        for host in self.daemons + CLIENT_HOSTS:
            self.network.add_host(host)

    def create_pool(self) -> None:
        self.run_cli("pool", "create", "default", "--pgs", 64)

    def get_command_prefix(self, host):
        return self.network.get_command_prefix(host)

    def get_address(self, daemon):
        return f"{self.network.ips[daemon]}:{self.PORT}"

    def get_process(self, daemon):
        process = self.processes[daemon]
        assert process.poll() is None, f"{daemon} exited; see {self.get_log_path(daemon)}"
        return process

    def get_pid(self, daemon: Daemon) -> int:
        return self.get_process(daemon).pid

    def read_metric(self, daemon: Daemon, name: str) -> float:
        result = run_command(*self.get_command_prefix(daemon), "curl", "--silent", "--noproxy", "*",
                             f"http://{self.get_metrics_address(daemon)}/metrics")
        return sum_samples(result.stdout.decode(), name)

    def get_rack(self, node):
        return f"rack{node.id % RACK_COUNT}"

    def get_extra_arguments(self, daemon):
        # With the default, each round of faults would be followed by an idle minute.
        return ["--set", "monitor.max_hold_down=3s"] if daemon.role == "monitor" else []

    def start_daemons(self, daemons: list[Daemon]) -> None:
        """Starts those of `daemons` that are not running."""
        for daemon in daemons:
            if daemon in self.processes:
                continue
            arguments = [
                daemon.role, "run", "--id", daemon.id, "--dir", self.get_data_directory(daemon),
                "--config", self.directory / f"{daemon.role}.toml",
                *self.get_extra_arguments(daemon),
            ]
            if daemon.role == "node":
                arguments += ["--advertise", self.get_address(daemon), "--host", daemon,
                              "--rack", self.get_rack(daemon)]
            with self.get_log_path(daemon).open("a") as log:
                self.processes[daemon] = self.enter_context(start_process(
                    *self.get_command_prefix(daemon), RECKON, *arguments, stdout=log, stderr=log
                ))

    def signal_daemons(self, daemons: list[Daemon], signal_number: int) -> None:
        """Signals those of `daemons` that are running."""
        for daemon in self.processes.keys() & daemons:
            self.get_process(daemon).send_signal(signal_number)

    def kill_daemons(self, daemons: list[Daemon]) -> None:
        self.signal_daemons(daemons, signal.SIGKILL)
        for daemon in self.processes.keys() & daemons:
            self.processes.pop(daemon).wait(TIMEOUT_S)
