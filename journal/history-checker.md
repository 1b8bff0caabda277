# History checker

## Problem

Fault tests produce histories with hot keys, conditional writes and thousands of unknown outcomes.
The check must be exact: a false alarm would teach people to ignore it.

## Existing checkers

Debian 12 has no package of Porcupine or Knossos. Porcupine is a Go module, which
would add a toolchain and a registry to `make test`. Both also search over all orders of concurrent
writes, and an unknown write is concurrent with everything after its start.

## The search

Every put has a unique value, and every successful reply has a version. So:

1. The successful writes have one possible order. An unknown put whose value was read joins them.
   One value with two versions is a write that was applied twice.
2. An operation that only observes the state (a read, a failed condition) is linearized as soon as
   real time and the state allow. Postponing it can never help.
3. The only choice left is where to insert the other unknown writes. They can explain a "not found",
   a failed condition or a successful delete. Once started, unknown writes of one kind are
   interchangeable, so the search keeps three counts (puts, puts if absent, deletes) instead of a
   set, and discards a prefix when another reaches the same position with no higher count.

The search advances one successful write at a time and never backtracks. Without unknown writes it
holds one prefix, and its cost is a sort plus the operation count times the concurrency.

Comparing versions with real time alone would be simpler, but a "not found" has no version. It would
let one unknown delete excuse any number of lost writes.

## Evidence

- It agrees with a search over all permutations on 100,000 random histories of up to 8 operations,
  of which at least a tenth are valid and a tenth invalid (`tests/unit/checker`).
- With the request table disabled in the product, all four default seeds of the random fault test
  and the lost-reply test fail.
- With leases 1,000 times too long, the four seeds pass, presumably because busy clients learn the
  new map from other nodes before they read from the isolated one. `test_partitions.py` therefore
  confines a client to the isolated node, and fails on that bug.
- A synthetic history of 5 million operations, half of them on 16 keys, takes 9.6 s on one core.
