"""The S3 servers under test. Each stores the bucket "default" in six directories."""

import json
import os
import socket
import subprocess
import time
from contextlib import suppress
from typing import Any, NoReturn

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from benchmarks.data_path.systems import PG_COUNT, Ceph, Reckon, System
from harness.local_cluster import reserve_ports
from harness.processes import BUILD_DIRECTORY, run_command, start_process, wait_until

DISK_COUNT = 6
RACK_COUNT = 3
SEAWEEDFS_START_DELAY_S = 15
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

    def start_server(self, *command: object) -> int:
        """Returns the pid."""
        return self.enter_context(
            start_process(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        ).pid

    def create_client(self, access_key_id: str, secret: str) -> Any:
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        return boto3.client(
            "s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{self.port}",
            aws_access_key_id=access_key_id, aws_secret_access_key=secret,
            config=Config(proxies={}),
        )

    def create_bucket(self) -> None:
        """Waits until the bucket accepts a put."""
        wait_until(self.is_listening, "the S3 server to listen")
        client = self.create_client(self.access_key_id, self.secret)

        def try_put() -> object:
            with suppress(ClientError):
                client.create_bucket(Bucket="default")
            with suppress(ClientError):
                return client.put_object(Bucket="default", Key="probe", Body=b"probe")
            return None

        wait_until(try_put, "the first put")

    def disable_data_cache(self) -> NoReturn:
        raise NotImplementedError("every S3 load is cached")

    def get_node_pids(self) -> list[int]:
        return [self.gateway_pid]

    def get_load_command(self, thread_count: int) -> list[object]:
        return [
            BUILD_DIRECTORY / "benchmarks/gateway/s3_load", "--threads", 16, "--port", self.port,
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
        self.create_bucket()


class Minio(S3System):
    """One process with its default erasure code, which writes each byte twice. Needs `minio`."""

    def start_cluster(self) -> None:
        self.reserve_port()
        # MINIO_CI_CD permits drives on the root file system.
        self.gateway_pid = self.start_server(
            "env", f"MINIO_ROOT_USER={self.access_key_id}", f"MINIO_ROOT_PASSWORD={self.secret}",
            "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=1", "minio", "server",
            "--address", f"127.0.0.1:{self.port}", "--certs-dir", self.directory / "certificates",
            self.directory / f"disk{{1...{DISK_COUNT}}}",
        )
        self.create_bucket()


class SeaweedFs(S3System):
    """Six volume servers, with three replicas and the fsync option. Needs `weed`."""

    def start_cluster(self) -> None:
        self.reserve_port()
        ports = iter(range(self.port - 1, 0, -1))

        def start_daemon(kind: str, *options: str) -> str:
            """Returns its address."""
            port, grpc_port = next(ports), next(ports)
            self.start_server("weed", "-logtostderr", kind, "-ip=127.0.0.1", f"-port={port}",
                              f"-port.grpc={grpc_port}", *options)
            return f"127.0.0.1:{port}.{grpc_port}"

        master = "-master=" + start_daemon(
            "master", f"-mdir={self.directory}", "-peers=none", "-defaultReplication=020"
        )
        for index in range(DISK_COUNT):
            (directory := self.directory / f"disk{index}").mkdir()
            start_daemon("volume", master, f"-dir={directory}", f"-rack={index % RACK_COUNT}",
                         "-max=30")
        (config_path := self.directory / "s3.json").write_text(json.dumps({"identities": [{
            "name": self.access_key_id, "actions": ["Admin"],
            "credentials": [{"accessKey": self.access_key_id, "secretKey": self.secret}],
        }]}))
        filer_address = start_daemon("filer", master, f"-defaultStoreDir={self.directory}")
        self.gateway_pid = self.start_server(
            "weed", "-logtostderr", "s3", f"-filer={filer_address}", "-ip.bind=127.0.0.1",
            f"-port={self.port}", f"-port.grpc={next(ports)}", "-port.iceberg=0",
            f"-config={config_path}",
        )
        # A new master postpones the creation of volumes, and puts then time out.
        time.sleep(SEAWEEDFS_START_DELAY_S)
        self.create_bucket()
        run_command("weed", "shell", master,
                    stdin=b"fs.configure -locationPrefix=/buckets/default/ -fsync -apply\n")
