"""What readers and writers share."""

import os
from typing import Generic, TypeVar

from ._errors import InvalidArgumentError

NativeStream = TypeVar("NativeStream")


class BaseStream(Generic[NativeStream]):
    """Refuses every call after one that raised, which may have transferred a part of its data.

    A method that starts with `_begin_call()` sets `_is_ready` directly before it returns.
    No call may follow that assignment, because a signal handler can raise at any call.
    """

    def __init__(self, stream: NativeStream) -> None:
        self._stream: NativeStream | None = stream
        self._is_ready = True
        self._process_id = os.getpid()

    def _begin_call(self) -> None:
        was_ready, self._is_ready = self._is_ready, False
        if not was_ready:
            raise InvalidArgumentError("the stream is closed, has failed or has a call in flight")
        self._get_stream()

    def _get_stream(self) -> NativeStream:
        if self._process_id != os.getpid():
            raise InvalidArgumentError("the stream was opened before fork(); open another")
        if self._stream is None:
            raise InvalidArgumentError("the stream is closed or has failed")
        return self._stream
