"""Awaiting native calls on an asyncio event loop."""

from __future__ import annotations

import asyncio
import itertools
import weakref
from typing import TypeVar

from . import _native

T = TypeVar("T")


class CompletionDispatcher:
    """Resolves the futures of one event loop as their calls complete."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._queue = _native.CompletionQueue()
        self._call_ids = itertools.count()
        self._futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self._queue.get_descriptor(), self._resolve_futures)

    async def run_call(self, loop: asyncio.AbstractEventLoop, call: _native.Call[T]) -> T:
        call_id = next(self._call_ids)
        call.start(self._queue, call_id)
        future = self._futures[call_id] = loop.create_future()
        try:
            await future
        finally:
            del self._futures[call_id]
        return call.take_result()

    def _resolve_futures(self) -> None:
        for call_id in self._queue.take_call_ids():
            future = self._futures.get(call_id)
            if future is not None and not future.cancelled():
                future.set_result(None)


_dispatchers = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, CompletionDispatcher]()


async def await_call(call: _native.Call[T]) -> T:
    """Returns the result of `call`. Cancellation returns at once and discards the result."""
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop)
    if dispatcher is None:
        dispatcher = _dispatchers[loop] = CompletionDispatcher(loop)
    return await dispatcher.run_call(loop, call)
