# Finding a node's pgs: witnesses

## Problem

Placing all 32,768 pgs takes about 14 ms at 600 nodes. At 7 epochs a second on 600 nodes that is
59 cores.

## Options

1. For each changed node, hash it against every pg. Not built: a rack of 40 costs 1.3 million hashes
   per epoch, and a node that goes down says nothing about who replaces it.
2. Keep the pgs in which the node ranks within R + slack racks, and rebuild when more than `slack`
   racks have failures. Not built: with 3 to 5 racks every pg qualifies, and single failures in
   many racks force a rebuild.
3. Witnesses, like watched literals in a SAT solver. Chosen.

## Decision

Adding or improving another node never brings a node into a replica set. So the last computed set
of a pg proves that the node is outside it for as long as those members stay eligible and no worse.
A pg is placed again only if a witness fails or the node is a member. Witnesses are not replaced
when a better node returns, so after its first failure a flapping rack witnesses nothing. While the
node itself is down its witnesses are frozen, and checked once when it returns.

The cost is 2 bytes per replica: 192 KiB for 32,768 pgs. A property test compares the tracker with
placing every pg, over random changes of every kind and skipped epochs.

| Nodes (racks) | First map | Each epoch of a rack flap |
|---|---|---|
| 100 (3) | 14 ms | 1.6 ms |
| 300 (7) | 11 ms | 0.23 ms |
| 600 (15) | 14 ms | 0.12 ms |
| 1,000 (25) | 17 ms | 0.10 ms |
| 10,000 (250) | 62 ms | 0.06 ms |

From `map_benchmark` on a shared machine, so indicative. What remains per epoch is placing the
node's own pgs.
