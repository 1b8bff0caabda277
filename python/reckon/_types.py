"""Arguments and results of the client's calls."""

from typing import NamedTuple, TypeAlias

# A str is encoded as UTF-8 with the surrogateescape handler, so it can represent any key.
Key: TypeAlias = str | bytes


class ObjectStat(NamedTuple):
    """The attributes of one version. The times are in seconds, like `time.time()`."""

    version: int
    size_bytes: int
    modified_time: float
    tag: str
    metadata: dict[str, str]
    expiry_time: float | None = None


class Object(NamedTuple):
    """The requested range of an object, and the attributes of the same version."""

    data: bytes
    stat: ObjectStat


class ListedObject(NamedTuple):
    """An entry of a listing. `stat.metadata` is empty."""

    key: str
    stat: ObjectStat
