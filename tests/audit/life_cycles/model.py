"""The sequential model of one pool name, one key and one upload, and a linearizability check."""

from collections import namedtuple
from functools import cache

# `part` is the content of the open upload. `closing_request` is the request that closed it.
State = namedtuple("State", "has_pool value part closing_request", defaults=[None] * 3)
NO_POOL = State(has_pool=False)


def apply_call(state, op, value):
    """Returns the result and the next state. A read's result is the value."""
    if op == "create_pool":
        return "ok", state._replace(has_pool=True)
    if not state.has_pool:
        return "no_pool", state
    if op == "delete_pool" and state.value:
        return "not_empty", state
    if op in ("delete_pool", "delete_pool_and_objects"):
        return "ok", NO_POOL
    if op == "read":
        return state.value or "no_key", state
    if op in ("put", "delete"):
        return "ok", state._replace(value=value)
    if op == "start_upload":
        return "ok", state._replace(part=value)
    if state.closing_request == (op, value):
        return "ok", state
    if not state.part:
        return "no_upload", state
    if op == "upload_part":
        return "ok", state._replace(part=value)
    if op == "complete" and value != state.part:
        return "invalid_part", state
    return "ok", State(True, value or state.value, None, (op, value))


def is_linearizable(records):
    """A call with the result "unknown" takes effect at most once, at any time after its start."""
    calls = [record for record in records if record["result"] != "refused"
             and (record["op"], record["result"]) != ("read", "unknown")]

    @cache
    def has_order(remaining, state):
        end_times = [calls[index]["end_ns"] for index in remaining
                     if calls[index]["result"] != "unknown"]
        if not end_times:
            return True
        for index in remaining:
            call = calls[index]
            result, next_state = apply_call(state, call["op"], call["value"])
            is_legal = next_state != state if call["result"] == "unknown" else (
                result == call["result"])
            if (is_legal and call["start_ns"] <= min(end_times)
                    and has_order(remaining - {index}, next_state)):
                return True
        return False

    return has_order(frozenset(range(len(calls))), NO_POOL)
