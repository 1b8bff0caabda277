"""Writes many objects that never change, and compares listings and reads with their manifest.

The recorder would need too much space for listings of this length. Needs `reckon` in PYTHONPATH.
"""

import argparse
import json
import random
import signal
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

POOL = "default"
PREFIX = "static/"
TIMEOUT_S = 100
# One object in this many is large enough to be erasure-coded, or to have chunks.
CODED_INTERVAL, CHUNKED_INTERVAL = 20, 1000


def describe_stat(stat):
    return [stat.version, stat.size_bytes, stat.tag, str(stat.modified_time)]


def list_entries(client, pause_s=0):
    entries = []
    for key, stat in client.list_objects(POOL, PREFIX, timeout=TIMEOUT_S):
        entries.append([key, describe_stat(stat)])
        if len(entries) % 500 == 0:
            time.sleep(pause_s)
    return entries


def find_listing_violations(manifest, entries, common_prefixes):
    """`manifest` has the stat and the checksum of each key, in key order."""
    expected_entries = [[key, stat] for key, (stat, _) in manifest.items()]
    if entries != expected_entries:
        differing_keys = {json.dumps(entry) for entry in entries}.symmetric_difference(
            map(json.dumps, expected_entries))
        yield (f"a listing has {len(entries)} entries, expected {len(manifest)}; "
               f"differences: {sorted(differing_keys)[:5]}")
    if common_prefixes != sorted({key.rpartition("/")[0] + "/" for key in manifest}):
        yield f"a listing has the wrong common prefixes: {common_prefixes}"


def find_read_violations(manifest, key, stat, content):
    if [stat, zlib.crc32(content)] != manifest[key]:
        yield f"{key!r} has the stat {stat} and {len(content)} bytes, expected {manifest[key]}"


def check_objects(client, manifest, keys, pause_s=0):
    def read_object(key):
        content, stat = client.get_object(POOL, key, timeout=TIMEOUT_S)
        return list(find_read_violations(manifest, key, describe_stat(stat), content))

    common_prefixes = list(client.list(POOL, PREFIX, delimiter="/", timeout=TIMEOUT_S))
    violations = [*find_listing_violations(manifest, list_entries(client, pause_s),
                                           common_prefixes)]
    with ThreadPoolExecutor(8) as executor:
        violations += [text for texts in executor.map(read_object, keys) for text in texts]
    if violations:
        sys.exit("\n".join(f"violation: {violation}" for violation in violations[:20]))


def write_objects(client, object_count):
    def put_object(index):
        key = f"{PREFIX}{index // 7 % 300}/{index}"
        size = (2_200_000 if index % CHUNKED_INTERVAL == 0
                else 20_000 if index % CODED_INTERVAL == 0 else 100)
        content = random.randbytes(size)
        client.put(POOL, key, content, timeout=TIMEOUT_S)
        return key, [describe_stat(client.stat(POOL, key, timeout=TIMEOUT_S)), zlib.crc32(content)]

    with ThreadPoolExecutor(32) as executor:
        return dict(sorted(executor.map(put_object, range(object_count))))


def main():
    import reckon

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "check", "watch", "empty-pool"],
                        help="watch repeats a partial check until SIGTERM")
    parser.add_argument("config")
    parser.add_argument("manifest_path", type=Path)
    parser.add_argument("--objects", type=int, default=3000)
    options = parser.parse_args()
    with reckon.Client(options.config) as client:
        if options.action == "write":
            options.manifest_path.write_text(json.dumps(write_objects(client, options.objects)))
            return
        manifest = json.loads(options.manifest_path.read_text())
        if options.action == "check":
            check_objects(client, manifest, manifest)
        elif options.action == "watch":
            stop_signals = []
            signal.signal(signal.SIGTERM, lambda number, _: stop_signals.append(number))
            check_count = 0
            while not stop_signals:
                with suppress(reckon.UnavailableError):
                    check_objects(client, manifest, random.sample(list(manifest), 100), 0.1)
                    check_count += 1
            print(f"no violation in {check_count} listings of {len(manifest)} keys")
        else:
            def delete_object(key):
                # The object may have expired.
                with suppress(reckon.NotFoundError):
                    client.delete(POOL, key, timeout=TIMEOUT_S)

            with ThreadPoolExecutor(32) as executor:
                list(executor.map(delete_object, list(client.list(POOL, timeout=TIMEOUT_S))))


if __name__ == "__main__":
    main()
