"""The C++ client, through driver.cc."""

import json
import subprocess

from audit.values import CallError, Stat, WrongAnswer, get_expected_version

RESULTS = {
    "not_found": "not_found",
    "condition_failed": "condition_failed",
    "outcome_unknown": "unknown",
    "unavailable": "refused",
    "no_space": "refused",
    "object_changed": "refused",
}


class CppInterface:
    GET_VARIANTS = ["blocking", "async", "stream"]
    PUT_VARIANTS = [*GET_VARIANTS, "multipart"]
    HAS_VERSIONS, HAS_LIFETIMES = True, False

    def __init__(self, options):
        self.common_fields = {"pool": options.pool, "timeout_ms": int(options.timeout * 1000)}
        self.epoch = 0
        self.driver = subprocess.Popen(
            [options.build_directory / "tests/audit/audit_driver", options.config],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        )

    def call_driver(self, op, key, data=b"", **fields):
        request = {"op": op, "key": key, "data_size": len(data), **self.common_fields, **fields}
        self.driver.stdin.writelines([json.dumps(request).encode(), b"\n", data])
        self.driver.stdin.flush()
        reply = json.loads(self.driver.stdout.readline())
        data = self.driver.stdout.read(reply.pop("data_size"))
        self.epoch = reply.pop("epoch")
        if "error" not in reply:
            return reply, data
        if reply["error"] not in RESULTS:
            raise WrongAnswer(reply)
        raise CallError(RESULTS[reply["error"]], reply["message"])

    def put_object(self, key, value, condition):
        reply, _ = self.call_driver(
            "put", key, value.content, variant=value.variant, metadata=value.metadata,
            tag=value.tag, if_absent=condition.if_absent,
            if_version=get_expected_version(condition),
        )
        return reply["version"]

    def get_object(self, key, variant, offset, length):
        reply, data = self.call_driver("get", key, variant=variant, offset=offset, length=length)
        return Stat(**reply), data

    def stat_object(self, key):
        return Stat(**self.call_driver("stat", key)[0])

    def delete_object(self, key, condition):
        reply, _ = self.call_driver("delete", key, if_version=get_expected_version(condition))
        return reply["version"]

    def list_objects(self, prefix, page_size):
        reply, _ = self.call_driver("list", prefix, limit=page_size)
        return [(key, Stat(**stat)) for key, stat in reply["entries"]]
