# STORE-1: a scrub forgot corrupt objects beyond 65,536

**Found by.** The model tester of the store. A node lost segments, a scrub ran, and health returned to `ok`. After
two more disk losses, 82,037 of 330,000 objects were lost.

**Cause.** The set of corrupt keys is bounded, and dropped a key without recording that it had.

**Fix.** A displaced key sets a flag that checkpoints save. While it is set the node reports corruption, and only a
whole scrub that displaces nothing clears it. That scrub starts once the set is half empty, or a minute after the
last one. While the set is full, a scrub displaces only keys whose repair has been attempted, and waits for more
attempts. So one scrub offers every corrupt object for repair, even behind 65,536 irreparable ones, such as those of
a pool with one replica.

**Rejected.** An unbounded set would put millions of keys into memory and into one index row. A scrub that only
waits for room never ends if the listed objects are irreparable.

**Elsewhere.** Placeholders and disputed keys share the set, and the flag covers them. The index rebuild keeps the
flag. See also STORE-15.

**Cost.** After an overflow, health stays `degraded` for one more scrub, and a node with over 65,536 irreparable
objects scrubs continuously. Two checkpoint fields, which 0.3 ignores.

**Test.** `StoreScrubTest.*`.
