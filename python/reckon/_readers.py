"""Streamed gets."""

from __future__ import annotations

import io
import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeVar

from . import _native
from ._base_stream import BaseStream
from ._errors import InvalidArgumentError
from ._event_loop import await_call
from ._writers import CHUNK_SIZE

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

T = TypeVar("T")


class BaseReader(BaseStream[_native.Reader]):
    """Holds the unread part of the last chunk."""

    def __init__(self, stream: _native.Reader) -> None:
        super().__init__(stream)
        self.stat = stream.get_stat()
        self._chunk = memoryview(b"")

    def _consume_chunk(self, max_size: int) -> memoryview:
        piece, self._chunk = self._chunk[:max_size], self._chunk[max_size:]
        return piece


class RawObjectReader(BaseReader, io.RawIOBase):
    """Positions count from `offset`. `stream` was opened with `offset` and `length`."""

    def __init__(self, stream: _native.Reader, offset: int, length: int | None) -> None:
        super().__init__(stream)
        available_size = max(self.stat.size_bytes - offset, 0)
        self._size = available_size if length is None else min(length, available_size)
        self._position = 0
        self._chunk_position = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self._size}
        if whence not in origins or origins[whence] + offset < 0:
            raise InvalidArgumentError(f"cannot seek to offset={offset} from whence={whence}")
        self._position = origins[whence] + offset
        return self._position

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        return self._run_read(self._copy_piece, buffer)

    def readall(self) -> bytes:
        return self._run_read(b"".join, iter(lambda: self._read_piece(sys.maxsize), b""))

    def close(self) -> None:
        self._stream = None
        super().close()

    def _run_read(self, function: Callable[..., T], argument: object) -> T:
        """An exception destroys the stream, because `function` may have consumed some data."""
        try:
            self._get_stream()
            return function(argument)
        except BaseException:
            self._stream = None
            raise

    def _copy_piece(self, buffer: WriteableBuffer) -> int:
        with memoryview(buffer).cast("B") as destination:
            piece = self._read_piece(len(destination))
            destination[:len(piece)] = piece
        return len(piece)

    def _read_piece(self, max_size: int) -> memoryview:
        if self._position >= self._size:
            return memoryview(b"")
        skipped_size = self._position - self._chunk_position
        if 0 <= skipped_size <= len(self._chunk):
            self._consume_chunk(skipped_size)
        else:
            self._chunk = self._get_stream().read_at(self._position).run()
        self._chunk = self._chunk or self._get_stream().read().run()
        piece = self._consume_chunk(max_size)
        self._chunk_position = self._position = self._position + len(piece)
        return piece


class ObjectReader(io.BufferedReader):
    """A seekable binary file with one version of an object, which `stat` describes."""

    def __init__(self, raw: RawObjectReader) -> None:
        super().__init__(raw)
        self.stat = raw.stat
        # One buffered read makes several raw ones, and loses their data if it raises in between.
        self._run_read = raw._run_read

    def read(self, size: int | None = -1, /) -> bytes:
        return self._run_read(super().read, size)

    def read1(self, size: int = -1, /) -> bytes:
        return self._run_read(super().read1, size)

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        return self._run_read(super().readinto, buffer)

    def readinto1(self, buffer: WriteableBuffer, /) -> int:
        return self._run_read(super().readinto1, buffer)

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._run_read(super().readline, size)

    def readlines(self, hint: int = -1, /) -> list[bytes]:
        return self._run_read(super().readlines, hint)

    def peek(self, size: int = 0, /) -> bytes:
        return self._run_read(super().peek, size)


class AsyncObjectReader(BaseReader):
    """Reads one version of an object, which `stat` describes. Iteration yields its chunks."""

    async def read(self, size: int = -1, /) -> bytes:
        """Returns `size` bytes, or fewer at the end. A negative `size` reads to the end."""
        remaining_size = size if size >= 0 else sys.maxsize
        self._begin_call()
        pieces = []
        while remaining_size:
            self._chunk = self._chunk or await await_call(self._get_stream().read())
            if not self._chunk:
                break
            pieces.append(self._consume_chunk(remaining_size))
            remaining_size -= len(pieces[-1])
        data = b"".join(pieces)
        self._is_ready = True
        return data

    def close(self) -> None:
        self._stream = None

    # A generator would report the end of the data after an exception.
    def __aiter__(self) -> AsyncObjectReader:
        return self

    async def __anext__(self) -> bytes:
        if chunk := await self.read(CHUNK_SIZE):
            return chunk
        raise StopAsyncIteration

    async def __aenter__(self) -> AsyncObjectReader:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
