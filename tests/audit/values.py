"""Values that identify their put, so that a reader can verify every byte by itself."""

import hashlib
import random
import time
from collections import namedtuple

# The smallest part that S3 accepts before the last one.
PART_SIZE = 5 << 20
# Three pauses can outlast the 10 s for which the chunks of a replaced object need no lease.
MAX_PAUSE_S = 6

# S3 shows no version, and a listing shows no metadata.
Stat = namedtuple("Stat", "tag size_bytes metadata version", defaults=[None, None])
# `expected_stat` is the object that must still be current.
Condition = namedtuple("Condition", "if_absent expected_stat", defaults=[False, None])


class CallError(Exception):
    """A failed call. `result` is a result of the history format."""

    def __init__(self, result, message):
        super().__init__(message)
        self.result = result


class WrongAnswer(Exception):
    """A reply that no order of the operations could explain."""


class Value:
    """The metadata determines the content. The tag is the ETag that S3 gives that content."""

    def __init__(self, seed, size, variant):
        self.metadata = {"seed": seed, "size": str(size), "variant": variant}
        self.variant = variant
        self.lifetime_s = None
        generator = random.Random(seed)
        self.content = generator.randbytes(int(size))
        # The tag of an empty object must be unique too.
        self.tag = hashlib.md5(self.content or generator.randbytes(16)).hexdigest()
        if variant in ("s3_multipart", "s3_slow_multipart"):
            digests = [hashlib.md5(part).digest() for part in self.list_parts()]
            self.tag = f"{hashlib.md5(b''.join(digests)).hexdigest()}-{len(digests)}"

    def list_parts(self):
        return [self.content[offset:offset + PART_SIZE]
                for offset in range(0, len(self.content), PART_SIZE)]


def pause_call():
    """Lets the map change in the middle of a slow call."""
    time.sleep(random.uniform(0, MAX_PAUSE_S))


def read_slowly(stream):
    """Returns the content of `stream`, which it reads with three pauses."""
    blocks = []
    for _ in range(3):
        blocks.append(stream.read(100_000))
        pause_call()
    return b"".join([*blocks, stream.read()])


def get_expected_version(condition):
    return condition.expected_stat and condition.expected_stat.version


def verify_object(stat, data=b"", offset=0, length=0):
    """Raises WrongAnswer unless `stat` and the range `data` belong to one Value."""
    if stat.metadata.keys() != {"seed", "size", "variant"}:
        raise WrongAnswer(f"no put has the metadata of {stat}")
    value = Value(**stat.metadata)
    if (stat.tag, stat.size_bytes) != (value.tag, len(value.content)):
        raise WrongAnswer(f"the tag or size does not match the metadata in {stat}")
    if data != value.content[offset:][:length]:
        raise WrongAnswer(f"{len(data)} wrong bytes for {offset=} {length=} of {stat}")
