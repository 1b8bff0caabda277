"""Streamed puts."""

from __future__ import annotations

import io
import os
import sys
import warnings
from collections.abc import Iterator
from typing import TYPE_CHECKING

from . import _native
from ._base_stream import BaseStream
from ._errors import InvalidArgumentError
from ._event_loop import await_call

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

# The most data that one native call copies.
CHUNK_SIZE = 1 << 20


def make_byte_view(data: ReadableBuffer) -> memoryview:
    """Returns the contents of any bytes-like object as a contiguous view of bytes.

    Use it in a `with` block, and keep no slice in a variable. A view in the frame of a traceback
    would prevent the caller from closing or resizing `data`.
    """
    with memoryview(data) as view:
        if view.nbytes > _native.MAX_PUT_SIZE:
            raise InvalidArgumentError(
                f"data has {view.nbytes} bytes; the limit of one put is {_native.MAX_PUT_SIZE}"
            )
        return view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())


class BaseWriter(BaseStream[_native.Writer]):
    """Collects writes into chunks, because each native call costs two thread switches."""

    def __init__(self, stream: _native.Writer) -> None:
        super().__init__(stream)
        self._buffer = bytearray()
        self._position = 0
        self._is_aborted = False
        # The version of the object, once it is committed.
        self.version: int | None = None

    def tell(self) -> int:
        return self._position

    def abort(self) -> None:
        """Discards the data, unless it is committed. The `with` block then ends without error."""
        self._is_aborted = True
        self._stream = None

    def __del__(self) -> None:
        # A wrapper such as gzip.open(writer) calls neither finish() nor close().
        has_data = self._stream is not None and self._is_ready and self._position > 0
        self.abort()
        if has_data and not sys.is_finalizing() and self._process_id == os.getpid():
            warnings.warn(
                f"garbage collection discarded an unfinished writer with {self._position} bytes; "
                "use the writer in a `with` block, or call finish() or abort()",
                RuntimeWarning, stacklevel=2,
            )

    def _should_commit(self, exception_type: type[BaseException] | None) -> bool:
        return exception_type is None and self.version is None and not self._is_aborted

    def _take_stream(self) -> _native.Writer:
        try:
            self._begin_call()
            return self._get_stream()
        finally:
            self._stream = None

    def _split_into_chunks(self, view: memoryview) -> Iterator[slice]:
        """Yields each range of `view` that completes a chunk, and buffers the remainder."""
        self._position += len(view)
        start = 0
        while (end := start + CHUNK_SIZE - len(self._buffer)) <= len(view):
            yield slice(start, end)
            start = end
        self._buffer += view[start:]

    def _bind_write(self, view: memoryview, chunk_range: slice) -> _native.Call[None]:
        if not self._buffer:
            return self._get_stream().write(view[chunk_range])
        chunk, self._buffer = self._buffer, bytearray()
        chunk += view[chunk_range]
        return self._get_stream().write(chunk)


class ObjectWriter(BaseWriter, io.RawIOBase):
    """A binary file that becomes an object, atomically, at the end of its `with` block.

    Without a `with` block, call `finish()`. Nothing else commits the data.
    """

    _is_in_context = False

    def writable(self) -> bool:
        return True

    def write(self, data: ReadableBuffer, /) -> int:
        """Writes all of `data`, which the caller may then modify, and returns its size."""
        self._begin_call()
        with make_byte_view(data) as view:
            size = len(view)
            for chunk_range in self._split_into_chunks(view):
                self._bind_write(view, chunk_range).run()
        self._is_ready = True
        return size

    def finish(self) -> int:
        """Commits the object and returns its version."""
        stream = self._take_stream()
        super().close()
        stream.write(self._buffer).run()
        self.version = stream.finish().run()
        return self.version

    def close(self) -> None:
        """Never commits, because wrappers such as io.TextIOWrapper call it after errors too.

        Inside the writer's `with` block, the end of the block decides. Elsewhere, closing an
        unfinished writer discards the data and raises InvalidArgumentError.
        """
        super().close()
        if self._stream is None or self._is_in_context:
            return
        self.abort()
        if self._is_ready:
            raise InvalidArgumentError(
                "close() discarded the data; use the writer in a `with` block, or call finish()"
            )

    def __enter__(self) -> ObjectWriter:
        self._is_in_context = True
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if self._should_commit(exception_type):
            self.finish()
        else:
            self.abort()
            self.close()


class AsyncObjectWriter(BaseWriter):
    """Commits an object, atomically, in `finish()` or at the end of its `async with` block."""

    async def write(self, data: ReadableBuffer, /) -> int:
        """Writes all of `data`, which the caller may then modify, and returns its size."""
        self._begin_call()
        with make_byte_view(data) as view:
            size = len(view)
            for chunk_range in self._split_into_chunks(view):
                await await_call(self._bind_write(view, chunk_range))
        self._is_ready = True
        return size

    async def finish(self) -> int:
        """Commits the object and returns its version."""
        stream = self._take_stream()
        await await_call(stream.write(self._buffer))
        version = self.version = await await_call(stream.finish())
        return version

    async def __aenter__(self) -> AsyncObjectWriter:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if self._should_commit(exception_type):
            await self.finish()
        else:
            self.abort()
