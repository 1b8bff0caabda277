# Holes in range copying and purging

Both were found by tracing interleavings while writing `src/pg`.

## Ranges must be copied strictly newest first

The starting design copies "newest first, from all holders in parallel", and lets a substitute copy just the
range that has one live holder. [Rule S9](../docs/guarantees.md#safety-rules) covers a replacing
version that is pending at the receiver. It
can also lie in another range that the receiver lacks:

1. A has k@25, which replaced k@5. D holds (30, 40].
2. D copies (0, 10] from A. k is not in it, and D claims (0, 10].
3. D now claims the write k@5 and has neither it nor a later version.

So a store claims a range only when it holds everything above it. One pg copies one page at a time,
from a random holder; parallelism comes from many pgs. A substitute that must copy an old range
copies the newer gaps first.

This order also removes the delayed copy reply of S10. The floor cannot pass a gap that a member has
not reported, and a seal cancels the copy in flight. (That missed one case:
[lost-purge-floor.md](lost-purge-floor.md).)

## The purge floor can empty a member that has just staged

1. New members stage under floor 0. One is an old holder with (0, 10].
2. A delayed holder update from the old activation raises the floor to 20.
3. The swap succeeds. The member installs its stage, sees floor 20, and starts the pg empty.

It is now a continuous member without state. If that happens to every new member, the tail is lost
and no seal reply ever has state. The swap therefore also compares the purge floor. A sealed
activation sends only finitely many updates, so this cannot starve peering.

## A pending entry can predate a purged tombstone

The simulator found this one, in 1 of 105,000 seeds. A store below the purge floor starts the pg
empty, but the code skipped that for a store with watermark 0, as having nothing to drop. A disk
restored to a moment when the pg's first entry, k@1, was pending has watermark 0. It adopted floor 2,
committed k@1 during peering, and copied a range from which the deletion k@2 had been purged. The
condition is now "has any entry".
