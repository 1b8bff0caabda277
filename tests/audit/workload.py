"""The random calls of one client."""

import random
import time
import uuid

from audit.values import Condition, Value

KIB = 1 << 10
MIB = 1 << 20
# Group 0 receives half of the calls on shared keys. A listing covers one group.
GROUP_COUNT = 32
KEY_NAMES = ["a", "a b", "a+b", "a/b", "a%2Fb", "b&<c>", "é", "視頻"]
# The object cache, uncopied frames, the bulk connection and direct writes each have one of these.
THRESHOLD_SIZES = [16 * KIB, 32 * KIB, 128 * KIB, 256 * KIB]
LARGE_SIZES = [MIB - 1, MIB, MIB + 1, 2 * MIB, 3 * MIB + 17]
MIN_UNIQUE_SIZE = 16
CALL_INTERVAL_S = 0.005
SLOW_KEY_COUNT = 2
# More than a reader or a socket buffers.
SLOW_SIZE_RANGE = (12 * MIB, 18 * MIB)
MAX_LIFETIME_S = 30


class Workload:
    def __init__(self, recorder, prefix):
        self.recorder = recorder
        self.interface = recorder.interface
        self.prefix = prefix

    def run_random_call(self, is_read_only, has_listings=True):
        """A read-only client never waits for a write, so it exposes stale reads during faults."""
        weights = {self.get_object: 25, self.get_range: 10, self.stat_object: 10,
                   self.list_group: 5 * has_listings, self.list_unique_keys: has_listings}
        if not is_read_only:
            weights |= {self.put_shared_key: 35, self.put_unique_key: 10, self.delete_object: 10}
        random.choices(list(weights), weights.values())[0]()
        time.sleep(CALL_INTERVAL_S)

    def run_slow_calls(self):
        """Each spans many epochs. The puts of other clients replace the objects being read."""
        keys = [f"{self.prefix}slow/{index}" for index in range(SLOW_KEY_COUNT)]
        value = Value(uuid.uuid4().hex, random.randint(*SLOW_SIZE_RANGE),
                      self.interface.SLOW_PUT_VARIANT)
        self.recorder.put_object(random.choice(keys), value, Condition())
        self.recorder.get_object(random.choice(keys), self.interface.SLOW_GET_VARIANT)

    def choose_group(self):
        return f"{self.prefix}shared/{random.choice([0, random.randrange(GROUP_COUNT)])}/"

    def choose_key(self):
        return self.choose_group() + random.choice(KEY_NAMES)

    def generate_value(self):
        # S3 derives the tag from the content, so only other interfaces can identify an empty put.
        smallest_size = 0 if self.interface.HAS_VERSIONS else MIN_UNIQUE_SIZE
        sizes = [smallest_size, random.randint(MIN_UNIQUE_SIZE, 20_000),
                 random.choice(THRESHOLD_SIZES) + random.randint(-1, 1), random.choice(LARGE_SIZES)]
        size = random.choices(sizes, [2, 90, 5, 3])[0]
        return Value(uuid.uuid4().hex, size, random.choice(self.interface.PUT_VARIANTS))

    def list_delete_conditions(self, key):
        return [Condition(), Condition(expected_stat=self.recorder.known_stats.get(key))]

    def get_object(self):
        self.recorder.get_object(self.choose_key(), random.choice(self.interface.GET_VARIANTS))

    def get_range(self):
        key = self.choose_key()
        stat = self.recorder.known_stats.get(key)
        size = stat.size_bytes if stat else 0
        self.recorder.get_object(key, random.choice(self.interface.GET_VARIANTS),
                                 offset=random.randint(0, size), length=random.randint(1, size + 1))

    def stat_object(self):
        self.recorder.stat_object(self.choose_key())

    def list_group(self):
        self.recorder.list_objects(self.choose_group(), page_size=random.choice([3, 1000]))

    def list_unique_keys(self):
        """Takes many pages, from every pg."""
        self.recorder.list_objects(f"{self.prefix}unique/{random.randrange(16):x}", page_size=7)

    def put_shared_key(self):
        key, value = self.choose_key(), self.generate_value()
        # A fresh version lets some conditions on contended keys hold.
        if random.random() < 0.3:
            self.recorder.stat_object(key)
        conditions = [*self.list_delete_conditions(key), Condition(if_absent=True)]
        self.recorder.put_object(key, value, random.choice(conditions))

    def put_unique_key(self):
        """No later write can hide the loss of this one."""
        key = f"{self.prefix}unique/{uuid.uuid4().hex}"
        value = self.generate_value()
        if self.interface.HAS_LIFETIMES and random.random() < 0.3:
            value.lifetime_s = random.randint(1, MAX_LIFETIME_S)
        self.recorder.put_object(key, value, Condition(if_absent=True))

    def delete_object(self):
        key = self.choose_key()
        self.recorder.delete_object(key, random.choice(self.list_delete_conditions(key)))
