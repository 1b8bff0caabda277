"""The layout of the cluster, which `start` saves on every machine for the later steps."""

import json
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path

FILE_NAME = "deployment.json"


@dataclass
class Deployment:
    host: str
    monitor_hosts: list[str]
    storage_hosts: list[str]
    client_hosts: list[str]
    program: str
    config_directory: str
    nodes_per_host: int
    node_port: int
    driver_port: int
    racks: int
    zones: int
    pgs: int
    workload: str
    objects: int
    uncached: bool

    @staticmethod
    def load(directory: Path) -> "Deployment":
        if not (directory / FILE_NAME).exists():
            raise SystemExit(f"{directory / FILE_NAME} does not exist; run the step `start` first")
        return Deployment(**json.loads((directory / FILE_NAME).read_text()))

    def save(self, directory: Path) -> None:
        (directory / FILE_NAME).write_text(json.dumps(asdict(self)))

    @property
    def hosts(self) -> list[str]:
        return self.monitor_hosts + self.storage_hosts + self.client_hosts

    @property
    def node_count(self) -> int:
        return len(self.storage_hosts) * self.nodes_per_host

    @property
    def client_config(self) -> Path:
        return Path(self.config_directory) / "admin.toml"

    @property
    def bench_arguments(self) -> list[str]:
        return ["bench", "--prefix=load", f"--workload={self.workload}",
                f"--objects={self.objects}"]

    def get_rack_index(self, node_id: int) -> int:
        return node_id // self.nodes_per_host % self.racks

    def get_node_host(self, node_id: int) -> str:
        return self.storage_hosts[node_id // self.nodes_per_host]

    def get_zone_index(self, host: str) -> int | None:
        """Client hosts have no zone, so that they outlive each one."""
        if not self.zones or host in self.client_hosts:
            return None
        if host in self.monitor_hosts:
            return self.monitor_hosts.index(host) % self.zones
        return self.storage_hosts.index(host) % self.racks % self.zones

    def list_local_node_ids(self) -> range:
        if self.host not in self.storage_hosts:
            return range(0)
        first_id = self.storage_hosts.index(self.host) * self.nodes_per_host
        return range(first_id, first_id + self.nodes_per_host)

    def list_server_ports(self) -> set[int]:
        monitors = tomllib.loads(self.client_config.read_text())["monitors"]
        return ({int(address.rpartition(":")[2]) for address in monitors}
                | set(range(self.node_port, self.node_port + self.nodes_per_host)))
