"""The parameters that every scenario accepts."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

RACK_SIZE = 40
REPLICA_COUNT = 3


@dataclass(frozen=True)
class Options:
    directory: Path
    node_count: int
    pg_count: int
    client_count: int
    object_count: int
    rate: int
    duration_s: int
    node_core_count: int | None
    overrides: list[str]
    bench_options: list[str]

    @property
    def rack_count(self) -> int:
        return max(REPLICA_COUNT, self.node_count // RACK_SIZE)
