"""Streamed gets."""

from __future__ import annotations

import io
import sys
from collections.abc import AsyncIterator, Callable
from typing import TYPE_CHECKING

from . import _native
from ._errors import InvalidArgumentError, NotFoundError, ObjectChangedError
from ._event_loop import await_call
from ._writers import CHUNK_SIZE

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer


class BaseReader:
    """Holds the unread part of the last chunk.

    A read takes the stream and returns it only on success. An interrupted read loses data, so the
    reads after it must fail.
    """

    def __init__(self, stream: _native.Reader) -> None:
        self.stat = stream.get_stat()
        self._stream: _native.Reader | None = stream
        self._chunk = memoryview(b"")

    def _take_stream(self) -> _native.Reader:
        stream, self._stream = self._stream, None
        if stream is None:
            raise InvalidArgumentError("the reader is closed, has failed or has a call in flight")
        return stream

    def _consume_chunk(self, max_size: int) -> memoryview:
        piece, self._chunk = self._chunk[:max_size], self._chunk[max_size:]
        return piece


class RawObjectReader(BaseReader, io.RawIOBase):
    """Positions count from `offset`. `open_stream(offset, length)` opens a range of the object."""

    def __init__(
        self, open_stream: Callable[[int, int | None], _native.Reader], offset: int,
        length: int | None,
    ) -> None:
        super().__init__(open_stream(offset, length))
        self._open_stream = open_stream
        self._offset = offset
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
        destination = memoryview(buffer).cast("B")
        piece = self._read_piece(len(destination))
        destination[:len(piece)] = piece
        return len(piece)

    def readall(self) -> bytes:
        return b"".join(iter(lambda: self._read_piece(sys.maxsize), b""))

    def close(self) -> None:
        self._stream = None
        super().close()

    def _read_piece(self, max_size: int) -> memoryview:
        if self._position >= self._size:
            return memoryview(b"")
        stream = self._take_stream()
        skipped_size = self._position - self._chunk_position
        if 0 <= skipped_size <= len(self._chunk):
            self._consume_chunk(skipped_size)
        else:
            stream, self._chunk = self._reopen_stream(), memoryview(b"")
        self._chunk = self._chunk or stream.read().run()
        piece = self._consume_chunk(max_size)
        self._chunk_position = self._position = self._position + len(piece)
        self._stream = stream
        return piece

    def _reopen_stream(self) -> _native.Reader:
        try:
            stream = self._open_stream(self._offset + self._position, self._size - self._position)
        except NotFoundError as error:
            raise ObjectChangedError("the object was deleted during the read") from error
        if stream.get_stat().version != self.stat.version:
            raise ObjectChangedError("the object was overwritten during the read")
        return stream


class ObjectReader(io.BufferedReader):
    """A seekable binary file with one version of an object, which `stat` describes."""

    def __init__(self, raw: RawObjectReader) -> None:
        super().__init__(raw)
        self.stat = raw.stat


class AsyncObjectReader(BaseReader):
    """Reads one version of an object, which `stat` describes. Iteration yields its chunks."""

    async def read(self, size: int = -1, /) -> bytes:
        """Returns `size` bytes, or fewer at the end. A negative `size` reads to the end."""
        remaining_size = size if size >= 0 else sys.maxsize
        stream = self._take_stream()
        pieces = []
        while remaining_size:
            self._chunk = self._chunk or await await_call(stream.read())
            if not self._chunk:
                break
            pieces.append(self._consume_chunk(remaining_size))
            remaining_size -= len(pieces[-1])
        self._stream = stream
        return b"".join(pieces)

    def close(self) -> None:
        self._stream = None

    async def __aiter__(self) -> AsyncIterator[bytes]:
        while chunk := await self.read(CHUNK_SIZE):
            yield chunk

    async def __aenter__(self) -> AsyncObjectReader:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
