"""Streamed puts."""

from __future__ import annotations

import io
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from . import _native
from ._errors import InvalidArgumentError
from ._event_loop import await_call

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

# The most data that one native call copies.
CHUNK_SIZE = 1 << 20


def make_byte_view(data: ReadableBuffer) -> memoryview:
    """Returns the contents of any bytes-like object as a contiguous view of bytes."""
    view = memoryview(data)
    if view.nbytes > _native.MAX_PUT_SIZE:
        raise InvalidArgumentError(
            f"data has {view.nbytes} bytes; the limit of one put is {_native.MAX_PUT_SIZE}"
        )
    return view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())


class BaseWriter:
    """Collects writes into chunks, because each native call costs two thread switches."""

    def __init__(self, stream: _native.Writer) -> None:
        self._stream: _native.Writer | None = stream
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

    def _should_commit(self, exception_type: type[BaseException] | None) -> bool:
        return exception_type is None and self.version is None and not self._is_aborted

    @contextmanager
    def _borrow_stream(self) -> Iterator[_native.Writer]:
        """An exception destroys the stream, so that an object with a gap cannot be committed."""
        stream = self._take_stream()
        yield stream
        if not self._is_aborted:
            self._stream = stream

    def _take_stream(self) -> _native.Writer:
        stream, self._stream = self._stream, None
        if stream is None:
            raise InvalidArgumentError("the writer is closed, has failed or has a call in flight")
        return stream

    def _split_into_chunks(self, view: memoryview) -> Iterator[memoryview | bytearray]:
        """Yields each complete chunk, and buffers the remainder."""
        self._position += len(view)
        while len(view) >= (missing_size := CHUNK_SIZE - len(self._buffer)):
            if self._buffer:
                self._buffer += view[:missing_size]
                yield self._buffer
                self._buffer.clear()
            else:
                yield view[:missing_size]
            view = view[missing_size:]
        self._buffer += view


class ObjectWriter(BaseWriter, io.RawIOBase):
    """A binary file that becomes an object, atomically, at the end of its `with` block.

    Without a `with` block, call `finish()`. Nothing else commits the data.
    """

    _is_in_context = False

    def writable(self) -> bool:
        return True

    def write(self, data: ReadableBuffer, /) -> int:
        """Writes all of `data`, which the caller may then modify, and returns its size."""
        with self._borrow_stream() as stream:
            view = make_byte_view(data)
            for chunk in self._split_into_chunks(view):
                stream.write(chunk).run()
        return len(view)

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
        if self._stream is not None and not self._is_in_context:
            self.abort()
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

    def __del__(self) -> None:
        self.abort()


class AsyncObjectWriter(BaseWriter):
    """Commits an object, atomically, in `finish()` or at the end of its `async with` block."""

    async def write(self, data: ReadableBuffer, /) -> int:
        """Writes all of `data`, which the caller may then modify, and returns its size."""
        with self._borrow_stream() as stream:
            view = make_byte_view(data)
            for chunk in self._split_into_chunks(view):
                await await_call(stream.write(chunk))
        return len(view)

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
