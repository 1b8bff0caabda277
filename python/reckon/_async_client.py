"""The asyncio client."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Mapping
from typing import TYPE_CHECKING

from ._base_client import BaseClient
from ._event_loop import await_call
from ._native import DEFAULT_TIMEOUT, PutOptions
from ._readers import AsyncObjectReader
from ._types import Key, ListedObject, Object, ObjectStat
from ._writers import CHUNK_SIZE, AsyncObjectWriter, make_byte_view

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class AsyncClient(BaseClient):
    """The calls of `Client` as coroutines, for any number of event loops.

    Cancellation takes effect at once. A cancelled mutation may still be applied, as after
    OutcomeUnknownError, but never partially.
    """

    async def put(
        self, pool: str, key: Key, data: ReadableBuffer, *,
        metadata: Mapping[str, str] | None = None, tag: str = "", if_absent: bool = False,
        if_version: int | None = None, expires_in: float | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        client = self._get_native_client()
        options = PutOptions(metadata, tag, if_absent, if_version, timeout, expires_in)
        with make_byte_view(data) as view:
            if len(view) <= CHUNK_SIZE:
                return await await_call(client.put(pool, key, view, options))
            async with AsyncObjectWriter(client.open_writer(pool, key, options)) as writer:
                await writer.write(view)
                return await writer.finish()

    async def get(
        self, pool: str, key: Key, offset: int = 0, length: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> bytes:
        return await await_call(self._get_native_client().get(pool, key, offset, length, timeout))

    async def get_object(
        self, pool: str, key: Key, offset: int = 0, length: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Object:
        call = self._get_native_client().get_object(pool, key, offset, length, timeout)
        return await await_call(call)

    async def stat(self, pool: str, key: Key, *, timeout: float = DEFAULT_TIMEOUT) -> ObjectStat:
        return await await_call(self._get_native_client().stat(pool, key, timeout))

    async def delete(
        self, pool: str, key: Key, *, if_version: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> int:
        return await await_call(self._get_native_client().delete(pool, key, if_version, timeout))

    async def list(
        self, pool: str, prefix: Key = "", *, delimiter: Key = "", start_after: Key = "",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> AsyncIterator[str]:
        cursor: Key | None = start_after or ""
        while cursor is not None:
            call = self._get_native_client().list_keys(pool, prefix, delimiter, cursor, timeout)
            keys, cursor = await await_call(call)
            for key in keys:
                yield key

    async def list_objects(
        self, pool: str, prefix: Key = "", *, start_after: Key = "",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> AsyncIterator[ListedObject]:
        cursor: Key | None = start_after or ""
        while cursor is not None:
            call = self._get_native_client().list_objects(pool, prefix, "", cursor, timeout)
            objects, cursor = await await_call(call)
            for listed_object in objects:
                yield listed_object

    async def open_reader(
        self, pool: str, key: Key, offset: int = 0, length: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> AsyncObjectReader:
        call = self._get_native_client().open_reader(pool, key, offset, length, timeout)
        return AsyncObjectReader(await await_call(call))

    async def open_writer(
        self, pool: str, key: Key, *, metadata: Mapping[str, str] | None = None, tag: str = "",
        if_absent: bool = False, if_version: int | None = None, expires_in: float | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> AsyncObjectWriter:
        options = PutOptions(metadata, tag, if_absent, if_version, timeout, expires_in)
        return AsyncObjectWriter(self._get_native_client().open_writer(pool, key, options))

    async def close(self) -> None:
        await asyncio.to_thread(self._close_native_client)

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
