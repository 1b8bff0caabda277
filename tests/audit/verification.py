"""Checks the records of all clients against the promises."""

import bisect
import itertools
import json
import re
import subprocess
from collections import Counter

# See kFirstPlaceholderVersion in tests/checker/operation.h.
FIRST_PLACEHOLDER_VERSION = 1 << 62
# Detects hangs. A call may be several requests, and a gateway has its own timeout.
MAX_CALL_DURATION_S = 90
MAX_REPORTED_VIOLATION_COUNT = 20
# S3 refuses these requests without any fault.
EXPECTED_REFUSAL_PATTERN = re.compile(r"\((InvalidRange|ConditionalRequestConflict)\)")


def read_records(output_directory):
    """Skips the incomplete last line of a running client."""
    return [json.loads(line) for path in sorted(output_directory.glob("client-*.jsonl"))
            for line in path.read_text().split("\n")[:-1]]


def list_written_keys(records):
    return sorted({record["key"] for record in records if record["op"] == "put"})


def expand_listings(records):
    """Replaces each listing by a read of every key that it showed or could have shown."""
    keys = list_written_keys(records)
    for record in records:
        if record["op"] != "list":
            yield record
        elif record["result"] == "ok":
            prefix, entries = record["key"], record["entries"]
            first_index = bisect.bisect_left(keys, prefix)
            end_index = bisect.bisect_right(keys, prefix, key=lambda key: key[:len(prefix)])
            fields = {name: record[name] for name in ("client", "start_ns", "end_ns")}
            for key in entries.keys() | keys[first_index:end_index]:
                yield {**fields, "op": "stat", "variant": "list", "key": key,
                       "result": "ok" if key in entries else "not_found", **entries.get(key, {})}


def list_expiries(records):
    """Yields a deletion that may take effect at any time after each lifetime."""
    for record in records:
        if "lifetime_s" in record:
            time_ns = record["start_ns"] + record["lifetime_s"] * 10**9
            yield {"client": "expiry", "op": "delete", "key": record["key"], "result": "unknown",
                   "start_ns": time_ns, "end_ns": time_ns}


def assign_versions(operations):
    """Gives each value the version that a reply showed, or else a placeholder."""
    versions = {operation["value"]: operation["version"] for operation in operations
                if "value" in operation and operation.get("version")}
    placeholders = itertools.count(FIRST_PLACEHOLDER_VERSION)

    def get_version(value):
        return versions.setdefault(value, next(placeholders)) if value else next(placeholders)

    for operation in operations:
        if "if_value" in operation:
            operation = {**operation, "if_version": get_version(operation["if_value"])}
        if operation["result"] == "ok" and not operation.get("version"):
            operation = {**operation, "version": get_version(operation.get("value"))}
        yield operation


def find_call_violations(records):
    """Yields the violations that are independent of the order of the operations on a key."""
    epochs = Counter()
    sizes = {record["value"]: record["size"] for record in records if record["op"] == "put"}
    for record in records:
        call = f"{record['client']}: {record['op']} of {record['key']!r} at {record['start_ns']} ns"
        if "wrong" in record:
            yield f"{call}: {record['wrong']}"
        if record["client_epoch"] < epochs[record["client"]]:
            yield f"{call}: the epoch decreased to {record['client_epoch']}"
        epochs[record["client"]] = record["client_epoch"]
        if record["end_ns"] - record["start_ns"] > MAX_CALL_DURATION_S * 1e9:
            yield f"{call}: took more than {MAX_CALL_DURATION_S} s"
        for key, entry in record.get("entries", {}).items():
            if sizes.get(entry["value"]) != entry["size"]:
                yield f"{call}: no put has the tag and size of {key!r}: {entry}"


def find_failed_calls(records):
    for record in records:
        if "message" in record and not EXPECTED_REFUSAL_PATTERN.search(record["message"]):
            yield (f"{record['client']}: {record['op']} of {record['key']!r} failed without a "
                   f"fault: {record['message']}")


def find_unread_keys(records, load_end_ns):
    """A listing does not count, because it reads no content."""
    read_keys = {record["key"] for record in records
                 if record["op"] == "get" and record["result"] in ("ok", "not_found")
                 and record["start_ns"] > load_end_ns}
    for key in list_written_keys(records):
        if key not in read_keys:
            yield f"{key!r} could not be read after the load"


def find_order_violations(records, options):
    history_path = options.output_directory / "history.jsonl"
    with history_path.open("w") as history_file:
        for operation in assign_versions([*expand_listings(records), *list_expiries(records)]):
            print(json.dumps({name: value for name, value in operation.items() if name != "wrong"}),
                  file=history_file)
    result = subprocess.run([options.build_directory / "tests/checker/check_history", history_path],
                            stderr=subprocess.PIPE, text=True)
    if result.returncode != 0:
        yield f"{history_path}: exit code {result.returncode}: {result.stderr.strip()}"


def find_violations(records, load_end_ns, options):
    checks = [find_call_violations(records), find_unread_keys(records, load_end_ns),
              find_order_violations(records, options)]
    if options.no_faults:
        checks.append(find_failed_calls(records))
    return [violation for check in checks
            for violation in itertools.islice(check, MAX_REPORTED_VIOLATION_COUNT)]


def count_results(records):
    """Returns a Counter of results for each (interface, op)."""
    counts = {}
    for record in records:
        counts.setdefault((record["interface"], record["op"]), Counter())[record["result"]] += 1
    return counts
