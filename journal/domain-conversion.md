# Changing a pool's failure domain

## Problem

A pool that predates the zone labels has two replicas in one zone in most pgs, and the only way to a zone pool was to copy every object. Peering already handles any change of a replica set.
What it lacks is a limit: a former member keeps its copy until the new one is complete, and a node copies its pgs in turn, so they all finish late. About 73% of the pgs move a replica, so a single
change would need over a quarter more space.

## Options

| Option | Result |
|---|---|
| Change the field in one epoch | That space, and the peering of most pgs at once |
| A cursor over the pg numbers | It cannot be reversed halfway, and a split would change its meaning |
| **A bit for each sixteenth of the key hashes** | Chosen. A step clears one bit, and a reversal complements them all. |

The pool has its new domain from the start, so the rules for zone labels and old clients apply at once. The leader takes a step when no converted pg has a former holder that awaits its
release. It keeps no other state, so an election changes nothing.

`AssignmentTracker` reported every pg of a pool whose placement fields had changed, which would have made each pg peer 16 times. It now places them all again and reports the differences.
In `ZoneConversion.*`, 128 pgs convert with at most 8 moving at a time, and fewer than 128 wait for peering.

A coded pool is refused, because its slots would have to satisfy the limits of both domains while they move. The random simulation changes the domain as one of its faults.
