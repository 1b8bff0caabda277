# Listing

## Problem

Keys are hashed over up to 32,768 pgs, but a page must be ordered, include every acknowledged write,
and cost the same in a pool of any size.

## Decisions

**The client assigns pgs to members**, and sends one request to each node. The alternative, in which
each node lists the pgs that it is primary of, needs no placement in the client. But any epoch
change between two replies would then lose or repeat a pg, and a page could not go around a dead
primary. A node replies with the pgs that it covered, and the client asks other members for the rest.
[The cost on many nodes](listing-cost.md) decides which member it asks first.

**Each node returns its share, not the limit.** Its share of a page is close to a Poisson variable,
so the client asks for the mean plus three standard deviations plus two. For 1,000 keys that is
about 1,250 rows from 6 nodes and 4,200 from 600, instead of 6,000 and 600,000. A node that ends
before the last key of the page is asked again, for four times as many.

**A step of a scan stops after 1,024 rows or 1 ms**, and a node takes steps for up to 50 ms before it
replies with where to continue. The row limit alone does not bound seeks. The time limit alone would
never apply in the simulator.

**During recovery the member merges raw rows**, tombstones included, from enough holders to cover
the history. Skipping to the next common prefix at each source is wrong there: the one key that
proves that a prefix exists may have a tombstone at another source. Prefixes are collapsed after
the merge. A holder is used only if neither store may have purged a tombstone that the other has
not seen. Skipping the merge fails `IsExactWhileNoMemberHasTheWholeHistory`.

## Measurement

`client_library_benchmark`, pages of 1,000 keys on six local nodes with a cached index, three runs.
The machine was busy with builds, so the figures are indicative.

| Objects in the pool | ms per page |
|---|---|
| 10,000 | 2.4, 4.0, 3.8 |
| 1,010,000 | 2.6, 2.6, 2.4 |

## Deleted keys

A page over a freshly deleted range scanned every tombstone in it, in one round trip per step.

| Option | Outcome |
|---|---|
| Keep tombstones in their own table | Not built. Each erased row leaves a RocksDB deletion marker that an iterator passes until a full compaction, so the cost stays linear. The same holds after a purge. |
| Keep a count of live keys per key range | Not built. Every put and delete would update it, and ranges would have to be split and persisted. |
| Cache the ranges that have no live key (`EmptyRangeTable`) | Chosen |

Every 256th deletion starts a background scan to the next live key, and the deletion of the key at
the end of a range extends that range. So a listing passes about 256 tombstones before it can skip
the rest, in any order of deletion. Creating a key splits its range. The cost on the write path is
one lookup among at most 4,096 ranges per creation and deletion; it was not measured.

At first the search fell far behind a mass deletion, and the first page was as slow as before
(354-411 ms). Two guesses were wrong or minor: that a saturated loop gave it too few turns, and that
its pauses counted disk waits (245 and 247 ms after fixing each). The cause was that a continued scan
opened a cursor at its old start and then sought past the known range. A seek searches each of up to
120 sorted runs in the change buffer, which left little of the 1 ms step. Requests now move to the
end of their range first.

## Large common prefixes

Every node has keys under a large prefix, so each returned the whole page. Each must still seek once
per prefix, because only it knows whether it has a small prefix between two large ones. A digest of
the page would confirm only nodes that have exactly the same prefixes, which fails for prefixes of a
few keys per node. So once replies repeat each other, the client asks 8 nodes, then 128, then the
rest, and sends a seeded 64-bit fingerprint of each prefix that it has. Nodes omit those.

`benchmarks.data_path.listing --objects 200000` on a machine busy with builds, in ms. The last
change to the search came later than the alternating runs, so the six-node deletion row is not
alternated. The 100-node rows are single runs.

| Page of 1,000 | Before | After |
|---|---|---|
| First after 199,000 deletions, 6 nodes | 460, 480, 392 | 6, 23, 12 |
| The same, 100 nodes | 218 | 21 |
| Common prefixes, 6 nodes (several steps per request, and forward seeks) | 57, 60, 44 | 20, 28, 27 |
| Common prefixes, 100 nodes | 156 (client CPU 56) | 69 (client CPU 15) |

The first page of prefixes was slower in those runs, 92-149 ms against 47-71, probably because each
uncached seek now goes to a background thread and loads a whole step.

## Limits

- A page of common prefixes costs each node one seek, and the client about 10 bytes to each node, per
  prefix.
- The empty ranges are in memory, so the first listing after a restart scans the tombstones once. A
  member that lacks part of a pg's history scans them for every page.
- One unavailable pg fails the page.

## One slow member

The first listing after 2 million deletes and a recovery took 6.9 s. By the second limit above, the
returned node passes every tombstone, while the other members know the empty range. After two batches
without a key, the client now moves those pgs to their next member, once. It merges their cursors first, so
that a cluster in which every node has restarted scans the range once per node, not once per pair of nodes.
In `RestartedNodeLeaves*`, a page over 8,000 tombstones takes at most two replies per node, where a scan of
them takes 63. The case of 2 million was not timed again.

## An unreachable member during a slow failover

An idle client's listing once took 7.3 s under several faults. Those faults gave at most 1.9 s in 300 simulated seeds, and
six real runs passed. `SlowFailover.*` forces the probable case: a failover takes over a second, and one node stays up
although neither the client nor a relay reaches it. Listings then took 9 s or failed, for two reasons:

- The timeout doubled in each round of the failover, to allow for long scans. Each later round sent a pg to the
  unreachable node as a probe, and waited up to 4 s for it. A node whose connection loses packets now always gets 500 ms.
- While it waited for that node alone, the client took itself for cut off, and then never asked another member. That
  exception is gone; `RelayedListing.*` takes the same time without it.

They now end within 1.9 s of the time at which the monitors can act again.
