"""The client of a Reckon object storage cluster.

    client = reckon.Client("admin.toml")
    version = client.put("default", "live/0001.ts", data)
    data = client.get("default", "live/0001.ts")
"""

from ._async_client import AsyncClient
from ._client import Client
from ._errors import (
    AccessDeniedError, ConditionFailedError, CorruptError, Error, InvalidArgumentError,
    NoSpaceError, NotFoundError, ObjectChangedError, OutcomeUnknownError, PoolNotFoundError,
    UnavailableError,
)
from ._readers import AsyncObjectReader, ObjectReader
from ._types import ListedObject, Object, ObjectStat
from ._writers import AsyncObjectWriter, ObjectWriter

__all__ = [
    "AccessDeniedError", "AsyncClient", "AsyncObjectReader", "AsyncObjectWriter", "Client",
    "ConditionFailedError", "CorruptError", "Error", "InvalidArgumentError", "ListedObject",
    "NoSpaceError", "NotFoundError", "Object", "ObjectChangedError", "ObjectReader", "ObjectStat",
    "ObjectWriter", "OutcomeUnknownError", "PoolNotFoundError", "UnavailableError",
]

# Tracebacks and pickles then use the public names.
for _name in __all__:
    globals()[_name].__module__ = __name__

# Freeing one large block raises glibc's dynamic trim threshold; see mallopt(3). Otherwise the heap
# shrinks after every get of 1 MiB, and page faults triple its latency.
bytes(8 << 20)
