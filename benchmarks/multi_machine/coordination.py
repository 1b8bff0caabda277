"""Barriers between the drivers of one step. They do not depend on the cluster under test."""

import json
import socket
import time
from contextlib import ExitStack
from io import BufferedRWPair
from typing import Any

CONNECT_RETRY_INTERVAL_S = 0.1


class HostGroup(ExitStack):
    """Connects every host to the coordinator. If one driver fails, all fail at their next call."""

    def __init__(self, host: str, coordinator: str, hosts: list[str], port: int,
                 timeout_s: float) -> None:
        super().__init__()
        self.host = host
        self.is_coordinator = host == coordinator
        self.timeout_s = timeout_s
        self.streams: dict[str, BufferedRWPair] = {}
        if self.is_coordinator:
            self.accept_hosts(set(hosts) - {host}, port)
        else:
            self.streams[coordinator] = self.open_stream(self.connect(coordinator, port))
            self.send_value(coordinator, host)

    def open_stream(self, connection: socket.socket) -> BufferedRWPair:
        self.enter_context(connection)
        connection.settimeout(self.timeout_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.enter_context(connection.makefile("rwb"))

    def accept_hosts(self, hosts: set[str], port: int) -> None:
        with socket.create_server(("", port), backlog=len(hosts)) as listener:
            listener.settimeout(self.timeout_s)
            while missing_hosts := hosts - self.streams.keys():
                try:
                    stream = self.open_stream(listener.accept()[0])
                except TimeoutError:
                    raise SystemExit(f"no driver connected from {sorted(missing_hosts)}") from None
                host = json.loads(stream.readline())
                if host not in missing_hosts:
                    raise SystemExit(f"a driver connected with the unexpected --host {host!r}")
                self.streams[host] = stream

    def connect(self, coordinator: str, port: int) -> socket.socket:
        deadline = time.monotonic() + self.timeout_s
        while True:
            try:
                return socket.create_connection((coordinator, port), self.timeout_s)
            except OSError as error:
                if time.monotonic() > deadline:
                    raise SystemExit(f"cannot connect to {coordinator}:{port}: {error}") from None
                time.sleep(CONNECT_RETRY_INTERVAL_S)

    def send_value(self, host: str, value: Any) -> None:
        self.streams[host].write(json.dumps(value).encode() + b"\n")
        self.streams[host].flush()

    def receive_value(self, host: str) -> Any:
        try:
            return json.loads(self.streams[host].readline())
        except (OSError, ValueError):
            raise SystemExit(f"the driver on {host} failed or timed out; see its output") from None

    def gather_values(self, value: Any = None) -> dict[str, Any]:
        """Returns each host's `value` on the coordinator, and nothing on the others."""
        if self.is_coordinator:
            return {self.host: value} | {host: self.receive_value(host) for host in self.streams}
        self.send_value(next(iter(self.streams)), value)
        return {}

    def broadcast_value(self, value: Any = None) -> Any:
        """Returns the coordinator's `value` on every host."""
        if not self.is_coordinator:
            return self.receive_value(next(iter(self.streams)))
        for host in self.streams:
            self.send_value(host, value)
        return value
