"""Runs the same S3 loads on radosgw and on Reckon's gateway in turn, on new clusters. Prints CSV.

Every process inherits this one's CPU affinity, so `taskset` gives both systems the same cores.
"""

import argparse
import os
import shlex
import socket

import boto3
from botocore.config import Config

from benchmarks.data_path.measurement import CsvPrinter, Load, measure_load
from benchmarks.data_path.systems import PG_COUNT, Ceph, Reckon, System
from harness.local_cluster import reserve_ports
from harness.processes import BUILD_DIRECTORY, RECKON, start_process, wait_until

MIB = 2**20
LOADS = {
    "get-4k": Load("get", 256, object_count=10_000),
    "put-4k": Load("put", 256),
    "get-1m": Load("get", 64, MIB, 600),
    "put-1m": Load("put", 64, MIB, duration_s=2),
}
# radosgw would create these with the default rule, which ignores racks.
RADOSGW_PG_COUNTS = {
    ".rgw.root": 4, "default.rgw.log": 4, "default.rgw.control": 4, "default.rgw.meta": 4,
    "default.rgw.buckets.index": 32, "default.rgw.buckets.data": PG_COUNT,
}


class S3System(System):
    """Measures the CPU time of the gateway in place of the storage nodes'."""

    gateway_pid: int
    port: int
    access_key_id = "benchmark"
    secret = "benchmark"

    def reserve_port(self) -> None:
        self.port = self.enter_context(reserve_ports()).getsockname()[1] - 1

    def is_listening(self) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def get_node_pids(self) -> list[int]:
        return [self.gateway_pid]

    def get_load_command(self, thread_count: int) -> list[object]:
        return [
            BUILD_DIRECTORY / "benchmarks/gateway/s3_load", "--threads", 8, "--port", self.port,
            "--access-key-id", self.access_key_id, "--secret", self.secret,
        ]


class ReckonGateway(S3System, Reckon):
    def __init__(self, gateway_program: object, *gateway_options: object) -> None:
        super().__init__()
        self.command = (gateway_program, "gateway", "run", *gateway_options)

    def start_cluster(self) -> None:
        Reckon.start_cluster(self)
        key = self.query_json("key", "create", self.access_key_id, "--read=*", "--write=*")
        self.secret = key["secret_access_key"]
        self.reserve_port()
        self.gateway_pid = self.enter_context(start_process(
            *self.command, "--config", self.config_path, "--listen", f"127.0.0.1:{self.port}",
            "--set=log.level=warning",
        )).pid
        wait_until(self.is_listening, "the gateway to listen")


class RadosGateway(S3System, Ceph):
    def start_cluster(self) -> None:
        self.cluster.create()
        for pool, pg_count in RADOSGW_PG_COUNTS.items():
            self.cluster.create_pool(pool, pg_count)
        self.cluster.run_tool(
            "radosgw-admin", "user", "create", "--uid=benchmark", "--display-name=benchmark",
            "--access-key", self.access_key_id, "--secret", self.secret,
        )
        self.reserve_port()
        self.gateway_pid = self.cluster.start_daemon(
            "radosgw", "rgw", f"--rgw-frontends=beast endpoint=127.0.0.1:{self.port} tcp_nodelay=1",
            "--debug-rgw=0/0", f"--rgw-data={self.directory}",
        )
        wait_until(self.is_listening, "radosgw to listen")
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        boto3.client(
            "s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{self.port}",
            aws_access_key_id=self.access_key_id, aws_secret_access_key=self.secret,
            config=Config(proxies={}),
        ).create_bucket(Bucket="default")


def create_system(description: str, osd_size_mib: int) -> S3System:
    if description == "radosgw":
        return RadosGateway(osd_size_mib)
    if description == "reckon":
        return ReckonGateway(RECKON)
    return ReckonGateway(*shlex.split(description.partition("=")[2]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", default=["radosgw", "reckon"],
                        help="radosgw, reckon or 'NAME=PROGRAM [options of `gateway run`]'")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--osd-size-mib", type=int, default=3072)
    arguments = parser.parse_args()

    printer = CsvPrinter()
    for description in arguments.systems * arguments.runs:
        with create_system(description, arguments.osd_size_mib) as system:
            system.start_cluster()
            for name in arguments.loads:
                row = measure_load(system, LOADS[name])
                row["gateway_cpu_us"] = row.pop("node_cpu_us")
                printer.print_row(row, system=description.partition("=")[0], load=name)


if __name__ == "__main__":
    main()
