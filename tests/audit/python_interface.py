"""The Python client."""

import asyncio
import importlib
import sys
from contextlib import contextmanager

from audit.values import (
    CallError, Stat, WrongAnswer, get_expected_version, pause_call, read_slowly,
)

WRITE_SIZE = 700_001


def convert_stat(stat):
    return Stat(stat.tag, stat.size_bytes, stat.metadata, stat.version)


class PythonInterface:
    GET_VARIANTS = PUT_VARIANTS = ["blocking", "async", "stream"]
    SLOW_GET_VARIANT = SLOW_PUT_VARIANT = "slow_stream"
    HAS_VERSIONS = HAS_LIFETIMES = True

    def __init__(self, options):
        sys.path.insert(0, str(options.build_directory / "python"))
        self.reckon = importlib.import_module("reckon")
        self.client = self.reckon.Client(options.config)
        self.async_client = self.reckon.AsyncClient(options.config)
        self.runner = asyncio.Runner()
        self.pool = options.pool
        self.timeout = options.timeout

    def close(self):
        self.client.close()
        self.runner.run(self.async_client.close())
        self.runner.close()

    @property
    def epoch(self):
        return self.client.epoch

    @contextmanager
    def translate_errors(self):
        reckon = self.reckon
        results = {
            reckon.NotFoundError: "not_found",
            reckon.ConditionFailedError: "condition_failed",
            reckon.OutcomeUnknownError: "unknown",
            reckon.UnavailableError: "refused",
            reckon.NoSpaceError: "refused",
            reckon.ObjectChangedError: "refused",
        }
        try:
            yield
        except reckon.Error as error:
            if type(error) not in results:
                raise WrongAnswer(repr(error)) from error
            raise CallError(results[type(error)], str(error)) from error

    def put_object(self, key, value, condition):
        options = dict(metadata=value.metadata, tag=value.tag, if_absent=condition.if_absent,
                       if_version=get_expected_version(condition), timeout=self.timeout,
                       expires_in=value.lifetime_s)
        with self.translate_errors():
            if value.variant == "blocking":
                return self.client.put(self.pool, key, value.content, **options)
            if value.variant == "async":
                call = self.async_client.put(self.pool, key, value.content, **options)
                return self.runner.run(call)
            with self.client.open_writer(self.pool, key, **options) as writer:
                for offset in range(0, len(value.content), WRITE_SIZE):
                    writer.write(value.content[offset:offset + WRITE_SIZE])
                    if value.variant == "slow_stream" and offset // WRITE_SIZE % 8 == 7:
                        pause_call()
                return writer.finish()

    def get_object(self, key, variant, offset, length):
        arguments = (self.pool, key, offset, length, self.timeout)
        with self.translate_errors():
            if variant == "blocking":
                data, stat = self.client.get_object(*arguments)
            elif variant == "async":
                data, stat = self.runner.run(self.async_client.get_object(*arguments))
            else:
                with self.client.open_reader(*arguments) as reader:
                    data = read_slowly(reader) if variant == "slow_stream" else reader.read()
                    stat = reader.stat
        return convert_stat(stat), data

    def stat_object(self, key):
        with self.translate_errors():
            return convert_stat(self.client.stat(self.pool, key, timeout=self.timeout))

    def delete_object(self, key, condition):
        with self.translate_errors():
            return self.client.delete(
                self.pool, key, if_version=get_expected_version(condition), timeout=self.timeout
            )

    def list_objects(self, prefix, page_size):
        """The library chooses its own page size."""
        with self.translate_errors():
            entries = self.client.list_objects(self.pool, prefix, timeout=self.timeout)
            return [(key, convert_stat(stat)) for key, stat in entries]
