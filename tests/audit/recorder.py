"""Executes calls on one interface, verifies the content of each reply, and records the history."""

import json
import time
from contextlib import contextmanager

from audit.values import CallError, Stat, WrongAnswer, verify_object


def get_time_ns():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


class Recorder:
    """Each method returns its record. `known_stats` has the object last seen under each key."""

    def __init__(self, interface, history_file, client_fields):
        self.interface = interface
        self.history_file = history_file
        self.client_fields = client_fields
        self.known_stats = {}

    @contextmanager
    def record_call(self, op, key, condition=None, **fields):
        record = {**self.client_fields, "op": op, "key": key, "result": "ok", **fields}
        if condition and condition.if_absent:
            record["if_absent"] = True
        if condition and condition.expected_stat:
            record["if_value"] = condition.expected_stat.tag
        record["start_ns"] = get_time_ns()
        try:
            yield record
        except CallError as error:
            record["result"] = error.result
            if error.result in ("refused", "unknown"):
                record["message"] = str(error)
        except WrongAnswer as error:
            record.update(result="unknown", wrong=str(error))
        record.setdefault("end_ns", get_time_ns())
        record["client_epoch"] = self.interface.epoch
        print(json.dumps(record), file=self.history_file, flush=True)

    def record_stat(self, record, stat):
        record.update(end_ns=get_time_ns(), value=stat.tag, version=stat.version)
        self.known_stats[record["key"]] = stat

    def put_object(self, key, value, condition):
        fields = {"value": value.tag, "variant": value.variant, "size": len(value.content)}
        if value.lifetime_s:
            fields["lifetime_s"] = value.lifetime_s
        with self.record_call("put", key, condition, **fields) as record:
            version = self.interface.put_object(key, value, condition)
            self.record_stat(record, Stat(value.tag, len(value.content), value.metadata, version))
        return record

    def get_object(self, key, variant, offset=0, length=None):
        with self.record_call("get", key, variant=variant) as record:
            stat, data = self.interface.get_object(key, variant, offset, length)
            self.record_stat(record, stat)
            verify_object(stat, data, offset, length)
        return record

    def stat_object(self, key):
        with self.record_call("stat", key) as record:
            stat = self.interface.stat_object(key)
            self.record_stat(record, stat)
            verify_object(stat)
        return record

    def delete_object(self, key, condition):
        with self.record_call("delete", key, condition) as record:
            record["version"] = self.interface.delete_object(key, condition)
        return record

    def list_objects(self, prefix, page_size):
        with self.record_call("list", prefix) as record:
            entries = self.interface.list_objects(prefix, page_size)
            record["entries"] = {
                key: {"value": stat.tag, "version": stat.version, "size": stat.size_bytes}
                for key, stat in entries
            }
            expected_keys = sorted(key for key in record["entries"] if key.startswith(prefix))
            if [key for key, _ in entries] != expected_keys:
                raise WrongAnswer("the keys are repeated, out of order or outside the prefix")
        return record
