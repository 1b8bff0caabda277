"""The blocking client."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

from ._base_client import BaseClient
from ._native import DEFAULT_TIMEOUT, PutOptions
from ._readers import ObjectReader, RawObjectReader
from ._types import Key, ListedObject, Object, ObjectStat
from ._writers import CHUNK_SIZE, ObjectWriter, make_byte_view

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class Client(BaseClient):
    """A connection to a cluster. Thread-safe, and usable after fork().

    A call releases the GIL and retries by itself for `timeout` seconds. For an object over 1 MiB,
    the timeout applies to each chunk.
    """

    def put(
        self, pool: str, key: Key, data: ReadableBuffer, *,
        metadata: Mapping[str, str] | None = None, tag: str = "", if_absent: bool = False,
        if_version: int | None = None, expires_in: float | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        """Stores a bytes-like object durably and returns its version."""
        options = PutOptions(metadata, tag, if_absent, if_version, timeout, expires_in)
        with make_byte_view(data) as view:
            if len(view) <= CHUNK_SIZE:
                return self._get_native_client().put(pool, key, view, options).run()
            with ObjectWriter(self._get_native_client().open_writer(pool, key, options)) as writer:
                writer.write(view)
                return writer.finish()

    def get(
        self, pool: str, key: Key, offset: int = 0, length: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> bytes:
        """Returns the content. The range is clamped to the size of the object."""
        return self._get_native_client().get(pool, key, offset, length, timeout).run()

    def get_object(
        self, pool: str, key: Key, offset: int = 0, length: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Object:
        """Returns the content and the attributes of one version."""
        return self._get_native_client().get_object(pool, key, offset, length, timeout).run()

    def stat(self, pool: str, key: Key, *, timeout: float = DEFAULT_TIMEOUT) -> ObjectStat:
        """Returns the attributes of the current version."""
        return self._get_native_client().stat(pool, key, timeout).run()

    def delete(
        self, pool: str, key: Key, *, if_version: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        """Returns the version of the deletion. Raises NotFoundError if the key is absent."""
        return self._get_native_client().delete(pool, key, if_version, timeout).run()

    def list(
        self, pool: str, prefix: Key = "", *, delimiter: Key = "", start_after: Key = "",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Iterator[str]:
        """Yields the keys that start with `prefix`, in byte order, fetching one page at a time.

        Keys that contain `delimiter` after `prefix` become one entry, which ends with `delimiter`.
        """
        cursor: Key | None = start_after or ""
        while cursor is not None:
            call = self._get_native_client().list_keys(pool, prefix, delimiter, cursor, timeout)
            keys, cursor = call.run()
            yield from keys

    def list_objects(
        self, pool: str, prefix: Key = "", *, start_after: Key = "",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Iterator[ListedObject]:
        """Like `list()`, but yields each key with its version, size, time and tag."""
        cursor: Key | None = start_after or ""
        while cursor is not None:
            call = self._get_native_client().list_objects(pool, prefix, "", cursor, timeout)
            objects, cursor = call.run()
            yield from objects

    def open_reader(
        self, pool: str, key: Key, offset: int = 0, length: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> ObjectReader:
        """Returns a range of the current version as a binary file."""
        stream = self._get_native_client().open_reader(pool, key, offset, length, timeout).run()
        return ObjectReader(RawObjectReader(stream, offset, length))

    def open_writer(
        self, pool: str, key: Key, *, metadata: Mapping[str, str] | None = None, tag: str = "",
        if_absent: bool = False, if_version: int | None = None, expires_in: float | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> ObjectWriter:
        """Returns a binary file that is committed when its `with` block ends without error."""
        options = PutOptions(metadata, tag, if_absent, if_version, timeout, expires_in)
        return ObjectWriter(self._get_native_client().open_writer(pool, key, options))

    def close(self) -> None:
        """Fails the calls in flight. The connections close once no stream is open."""
        self._close_native_client()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
