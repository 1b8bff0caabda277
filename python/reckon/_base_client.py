"""What the blocking and the asyncio client share."""

import os

from . import _native
from ._errors import InvalidArgumentError


class BaseClient:
    _native_client: _native.Client | None

    def __init__(self, config_path: str | os.PathLike[str], *, thread_count: int = 1) -> None:
        """Reads the configuration file. The first call contacts the cluster.

        `thread_count` background threads run streams and asyncio calls. Each starts on first use.
        """
        self._config_path = os.fsencode(os.path.abspath(config_path))
        self._thread_count = thread_count
        self._open_native_client()

    @property
    def epoch(self) -> int:
        """The highest epoch that a completed call has seen, or 0 before the first."""
        return self._get_native_client().get_epoch()

    def _open_native_client(self) -> None:
        self._native_client = _native.Client(self._config_path, self._thread_count)
        self._process_id = os.getpid()

    def _get_native_client(self) -> _native.Client:
        if self._native_client is None:
            raise InvalidArgumentError("the client is closed")
        # A child process needs its own connections, threads and request ids.
        if self._process_id != os.getpid():
            self._open_native_client()
        return self._native_client

    def _close_native_client(self) -> None:
        native_client, self._native_client = self._native_client, None
        if native_client is not None:
            native_client.close()
