"""Rounds in which several clients create, delete and fill one pool, and close one upload."""

import json
import random
import uuid
from concurrent.futures import ThreadPoolExecutor

from audit.life_cycles.calls import Calls
from audit.life_cycles.model import is_linearizable
from audit.recorder import get_time_ns
from audit.values import CallError, WrongAnswer

SESSION_COUNT = 3
CALLS_PER_SESSION = 7
INTERFACES = {
    "create_pool": ["cli", "s3"], "delete_pool": ["cli", "s3"], "delete_pool_and_objects": ["cli"],
    "read": ["python", "s3"], "put": ["python", "s3"], "delete": ["python", "s3"],
}
OPERATION_WEIGHTS = [
    dict(create_pool=5, delete_pool=3, delete_pool_and_objects=1, read=4, put=4, delete=2),
    dict(upload_part=3, complete=4, abort=1, read=3, delete=2),
    dict(create_pool=3, delete_pool=3, upload_part=2, complete=4, abort=1, read=2, delete=1),
]


class RoundRunner:
    """Its clients outlive the pools, so their maps become stale."""

    def __init__(self, options, history_file):
        self.sessions = [Calls(options) for _ in range(SESSION_COUNT)]
        self.history_file = history_file

    def record_call(self, pool, op, value=None, upload=None, session=None):
        interface = random.choice(INTERFACES.get(op, ["s3"]))
        call = getattr(session or random.choice(self.sessions), f"call_{interface}")
        record = dict(pool=pool, op=op, value=value, interface=interface, start_ns=get_time_ns())
        try:
            record["result"] = call(pool, op, value, upload)
        except CallError as error:
            record.update(result=error.result, message=str(error))
        except WrongAnswer as error:
            record.update(result="unknown", wrong=str(error))
        self.history_file.write(json.dumps({**record, "end_ns": get_time_ns()}).encode() + b"\n")
        return record["result"]

    def run_round(self):
        pool, upload = f"audit-{uuid.uuid4().hex[:12]}", {}
        parts = [uuid.uuid4().hex for _ in range(2)]
        weights = random.choice(OPERATION_WEIGHTS)
        if self.record_call(pool, "create_pool") != "ok":
            return
        if "complete" in weights and self.record_call(
                pool, "start_upload", parts[0], upload) != "ok":
            return

        def run_session(session):
            for op in random.choices(list(weights), weights.values(), k=CALLS_PER_SESSION):
                part = random.choice(parts)
                value = {"put": uuid.uuid4().hex, "upload_part": part, "complete": part}.get(op)
                self.record_call(pool, op, value, upload, session)

        with ThreadPoolExecutor() as executor:
            list(executor.map(run_session, self.sessions))


def read_histories(output_directory):
    """Returns the records of each pool name."""
    histories = {}
    for path in output_directory.glob("life-cycle-*.jsonl"):
        for record in map(json.loads, path.read_text().splitlines()):
            histories.setdefault(record["pool"], []).append(record)
    return histories


def find_violations(histories, load_end_ns):
    for pool, records in histories.items():
        yield from (f"pool {pool}: {record}" for record in records if "wrong" in record)
        if not any(record["start_ns"] > load_end_ns
                   and record["result"] not in ("refused", "unknown") for record in records):
            yield f"pool {pool} could not be read after the load"
        if not is_linearizable(records):
            yield f"the history of pool {pool} is not linearizable"
