"""Times each kind of operation on idle, new and busy clients, and checks its result.

usage: probe_service.py CONFIG POOL

Prints a line when its clients are ready, and starts the operations after reading one. Then prints
a JSON list with the description, duration and error of each operation.
"""

import itertools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import reckon

CONFIG_PATH, POOL = sys.argv[1:]
LISTED_KEYS = [f"listed/{index:02}" for index in range(50)]
# The first operations meet the failover. The last ones meet a cluster that has completed it.
START_DELAYS_S = [0, 0.3, 1, 2, 4, 8]
TIMEOUT_S = 30


def make_content(key, size_bytes):
    return key.encode().ljust(size_bytes, b".")


def put_small_object(client, key):
    client.put(POOL, key, make_content(key, 100), timeout=TIMEOUT_S)


def put_large_object(client, key):
    client.put(POOL, key, make_content(key, 1 << 20), timeout=TIMEOUT_S)


def get_small_object(client, key):
    assert bytes(client.get(POOL, key, timeout=TIMEOUT_S)) == make_content(key, 100)


def get_large_object(client, key):
    assert bytes(client.get(POOL, key, timeout=TIMEOUT_S)) == make_content(key, 1 << 20)


def list_keys(client, key):
    assert list(client.list(POOL, prefix="listed/", timeout=TIMEOUT_S)) == LISTED_KEYS


# Maps each operation to the one that writes its key beforehand, and so opens its connections.
PREPARATIONS = {
    put_small_object: put_small_object, get_small_object: put_small_object,
    put_large_object: put_large_object, get_large_object: put_large_object,
    list_keys: put_small_object,
}


class Probe:
    """One operation. An idle client makes no other call, and a new one starts with it."""

    def __init__(self, client_kind, operation, delay_s, busy_client):
        self.key = f"{client_kind}/{operation.__name__}/{delay_s}"
        self.operation, self.delay_s = operation, delay_s
        self.client = reckon.Client(CONFIG_PATH) if client_kind == "idle" else busy_client
        PREPARATIONS[operation](self.client, self.key)
        if client_kind == "new":
            self.client = None

    def time_operation(self):
        time.sleep(self.delay_s)
        start_time = time.monotonic()
        error = None
        try:
            self.operation(self.client or reckon.Client(CONFIG_PATH), self.key)
        except (reckon.Error, AssertionError) as exception:
            error = repr(exception)
        return {"key": self.key, "duration_s": time.monotonic() - start_time, "error": error}


def main():
    busy_client = reckon.Client(CONFIG_PATH)
    for key in LISTED_KEYS:
        put_small_object(busy_client, key)
    probes = [Probe(*arguments, busy_client) for arguments in
              itertools.product(["idle", "new", "busy"], PREPARATIONS, START_DELAYS_S)]
    print(flush=True)
    sys.stdin.readline()
    with ThreadPoolExecutor(len(probes)) as executor:
        futures = [executor.submit(probe.time_operation) for probe in probes]
        for key in itertools.cycle(LISTED_KEYS):
            if all(future.done() for future in futures):
                break
            get_small_object(busy_client, key)
            time.sleep(0.005)
    json.dump([future.result() for future in futures], sys.stdout)


if __name__ == "__main__":
    main()
