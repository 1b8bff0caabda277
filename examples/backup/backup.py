#!/usr/bin/env python3
"""Copies the objects of a pool to a ZIP archive and back, with their exact keys, tags and metadata.

Exits with 0 only if every object was copied, and names the others. See docs/operations.md.
"""

import argparse
import json
import math
import os
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from zipfile import BadZipFile, ZipFile

import reckon

FORMAT_VERSION = 1
# Written last, so an archive without it is incomplete.
SUMMARY_NAME = "summary.json"
BLOCK_SIZE = 1 << 20
MAX_READ_ATTEMPT_COUNT = 4
# A restored lifetime counts from the end of the transfer, by a storage node's clock.
MAX_EXPIRY_DIFFERENCE_S = 300


class Entry(NamedTuple):
    """The member INDEX.json. `data_name` is the member that has the content."""

    key: str
    tag: str
    metadata: dict[str, str]
    expiry_time: float | None
    data_name: str


def save_content(client: reckon.Client, pool: str, key: str, archive: ZipFile) -> Entry:
    # An attempt that fails leaves a member to which no entry refers.
    data_name = f"{len(archive.infolist())}.data"
    with (client.open_reader(pool, key) as reader,
          archive.open(data_name, "w", force_zip64=True) as member):
        shutil.copyfileobj(reader, member, BLOCK_SIZE)
    return Entry(key, reader.stat.tag, reader.stat.metadata, reader.stat.expiry_time, data_name)


def save_object(client: reckon.Client, pool: str, key: str, archive: ZipFile) -> Entry:
    for _ in range(MAX_READ_ATTEMPT_COUNT - 1):
        with suppress(reckon.ObjectChangedError):
            return save_content(client, pool, key, archive)
    return save_content(client, pool, key, archive)


def save_objects(client: reckon.Client, pool: str, prefix: str, archive: ZipFile) -> list[str]:
    object_count, errors = 0, []
    for key in client.list(pool, prefix):
        try:
            entry = save_object(client, pool, key, archive)
        except reckon.PoolNotFoundError:
            raise
        except reckon.NotFoundError:
            continue
        except (reckon.CorruptError, reckon.ObjectChangedError, reckon.UnavailableError) as error:
            errors.append(f"{key!r} is not in the archive: {error}")
            continue
        archive.writestr(f"{object_count}.json", json.dumps(entry._asdict()))
        object_count += 1
    summary = {"format_version": FORMAT_VERSION, "object_count": object_count, "errors": errors}
    archive.writestr(SUMMARY_NAME, json.dumps(summary))
    print(f"saved {object_count} objects")
    return errors


def run_save(client: reckon.Client, arguments: argparse.Namespace) -> list[str]:
    os.umask(0o077)
    with ZipFile(arguments.archive, "x") as archive:
        errors = save_objects(client, arguments.pool, arguments.prefix, archive)
    for path in (arguments.archive, arguments.archive.parent):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    return errors


def read_entries(archive: ZipFile, errors: list[str]) -> Iterator[Entry]:
    """Also adds the errors of the backup to `errors`."""
    if SUMMARY_NAME not in archive.namelist():
        raise BadZipFile("the archive is incomplete, because its backup did not finish")
    summary = json.loads(archive.read(SUMMARY_NAME))
    if summary["format_version"] != FORMAT_VERSION:
        raise BadZipFile(f"the archive has the later format version {summary['format_version']}")
    errors += summary["errors"]
    for index in range(summary["object_count"]):
        try:
            yield Entry(**json.loads(archive.read(f"{index}.json")))
        except (BadZipFile, KeyError) as error:
            errors.append(f"object {index} of the archive is not restored: {error}")


def has_equal_object(client: reckon.Client, pool: str, entry: Entry, archive: ZipFile) -> bool:
    with client.open_reader(pool, entry.key) as reader, archive.open(entry.data_name) as member:
        if (reader.stat.tag, reader.stat.metadata) != (entry.tag, entry.metadata):
            return False
        expiry_times = (reader.stat.expiry_time or math.inf, entry.expiry_time or math.inf)
        if not math.isclose(*expiry_times, abs_tol=MAX_EXPIRY_DIFFERENCE_S):
            return False
        while block := member.read(BLOCK_SIZE):
            if reader.read(len(block)) != block:
                return False
        return not reader.read(1)


def restore_object(
    client: reckon.Client, entry: Entry, archive: ZipFile, arguments: argparse.Namespace
) -> bool:
    """Returns False if the object's lifetime has ended."""
    expires_in = None
    if arguments.without_lifetimes:
        entry = entry._replace(expiry_time=None)
    if entry.expiry_time is not None:
        expires_in = entry.expiry_time - time.time()
        if expires_in <= 0:
            return False
    if arguments.access == "private":
        entry.metadata.setdefault("x-amz-acl", "private")
    if not arguments.overwrite:
        # A writer would send the whole content, and use quota, before its condition fails.
        with suppress(reckon.NotFoundError, reckon.AccessDeniedError):
            if has_equal_object(client, arguments.pool, entry, archive):
                return True
            raise FileExistsError(entry.key)
    # The member's checksum is verified at its end, which precedes the commit.
    with archive.open(entry.data_name) as member, client.open_writer(
        arguments.pool, entry.key, metadata=entry.metadata, tag=entry.tag,
        if_absent=not arguments.overwrite, expires_in=expires_in,
    ) as writer:
        shutil.copyfileobj(member, writer, BLOCK_SIZE)
    return True


def run_restore(client: reckon.Client, arguments: argparse.Namespace) -> list[str]:
    errors: list[str] = []
    restored_count = expired_count = 0
    with ZipFile(arguments.archive) as archive:
        for entry in read_entries(archive, errors):
            try:
                if restore_object(client, entry, archive, arguments):
                    restored_count += 1
                else:
                    expired_count += 1
            except (FileExistsError, reckon.ConditionFailedError):
                errors.append(f"{entry.key!r} exists and differs; --overwrite replaces it")
            except (BadZipFile, reckon.CorruptError, reckon.InvalidArgumentError) as error:
                errors.append(f"{entry.key!r} is not restored: {error}")
    print(f"restored {restored_count} objects")
    if expired_count:
        print(f"skipped {expired_count} expired objects; --without-lifetimes restores them")
    return errors


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    save = commands.add_parser("save", help="write a new archive")
    save.set_defaults(run_command=run_save)
    save.add_argument("pool")
    save.add_argument("archive", type=Path)
    save.add_argument("--prefix", default="", help="save only the keys that start with this")
    restore = commands.add_parser("restore", help="store an archive's objects; can be repeated")
    restore.set_defaults(run_command=run_restore)
    restore.add_argument("archive", type=Path)
    restore.add_argument("pool")
    restore.add_argument("--access", required=True, choices=["original", "private"],
                         help="keep each object's ACL, or make all private even in a public bucket")
    restore.add_argument("--overwrite", action="store_true", help="replace existing objects")
    restore.add_argument("--without-lifetimes", action="store_true",
                         help="restore expired objects too, and let none expire")
    config_path = os.environ.get("RECKON_CONFIG")
    for command in (save, restore):
        command.add_argument("--config", default=config_path, required=not config_path,
                             help="client configuration file; default: $RECKON_CONFIG")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    try:
        with reckon.Client(arguments.config) as client:
            errors = arguments.run_command(client, arguments)
    except (reckon.Error, BadZipFile, OSError) as failure:
        errors = [str(failure)]
    for error in errors:
        print(f"error: {error}", file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
