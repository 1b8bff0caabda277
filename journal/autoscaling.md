# Autoscaling: shares with budgets, because pgs never merge

## Problem

Every pool was created with 32 to 64 pgs for each node, the **full count**, because it could not grow. 600 nodes therefore
accepted 32 buckets. With [splits](pg-split.md), a pool can start small, but something must decide when it grows.

## Policy

`decide_pg_count()` is a pure function of a pool's bytes, records and load, and of the cluster's totals. The options were
compared by arithmetic, not by runs.

| Option | Why not alone |
|---|---|
| A size for each pg | At any size that suits full disks, a new bucket takes a bulk load on a few nodes for hours. |
| Share of the capacity | The same. It is the only rule whose sum over all pools is bounded, at four full counts, so it has no budget. |
| Share of the stored data | The k-th of equal pools gets 1/k of the full count and keeps it: about nine full counts for 4,096 pools. |
| Share of the load | Each bucket that is loaded alone has all the load, so the 33rd would reach the pg limit as before. |
| A fraction of the remaining budget | It decays geometrically: about 30 bulk loads exhaust it. |

A pool gets the maximum of the three shares. The data share adds pgs up to 3 full counts in total. The load share gets only an eighth of
the full count, which puts 12 to 24 replicas on each node, up to 16 full counts: over 100 successive bulk loads. Later ones
grow with their disk space only, and status says so. One pg for two records stops a hot key from splitting its pool.

A new pool has 32 pgs, and fewer from the 33rd pool on. The first minimum was 4. With it, 4,096 pools had 17,900 pgs, nearly all
in that tail, and on 60 nodes they raised the write p99 of a rack failure from 127 to 999 ms (one run, on a machine that was
compiling). With a minimum of 1 they have about 6,700.

## Reports

Polling would need a connection from the leader to every node, and a sample of nodes misses a pool with one pg. Heartbeats are the
leader's largest cost. So each node sends its own request, every 2 s while its figures change and otherwise every 20 s, and the leader keeps running sums.

## Pacing

The monitors cannot see bytes or row migration, only records. A batch has at most two parents for each node, and begins when at most half
as many upper children still have a former holder. A parent may have one copy down. Requiring full health would stop a
doubling for as long as a rack flaps.

## What splits changed elsewhere

| Place | Finding |
|---|---|
| Scans of the pg records | They walked the ids of one map and skipped unknown ones, so a split during a scan hid both children from a drain or a fence. They now walk key hashes. The first test let the mutation survive, because no commit fell into a scan of 64 us. |
| Map deltas | Any change of a pool sent every pool: about 125 kB at 4,096, so four batches filled the nodes' window of deltas. Nodes now get only the changed pools, and clients do from client level 5. |
| Assignment tracker | It had a counter for each node in each pool, 10 MB at 4,096 pools and 600 nodes. Small pools have none. |
| Balancer | It counts pgs, so thousands of empty ones would have displaced data. It ignores pools that autoscaling has left small. |
| `monitor recover` | Capping a child's uncertain locator count at 1 still refused a child that had none (1 in about 5,000 seeds). Nodes now finish the migration first, and a parent's count is compared with the shards of its whole range. |
| Status | An upper child has no former member, so each batch made the health `unavailable` for a moment. |

## Pacing by latency

Wrong guess: that a window of moving children suffices. It held on 60 nodes, but on 600 that share one disk, 2 to 19% of the puts of a bulk load timed out
([results](results-growth.md)).

**Where the time went.** The slow requests spent 95% of their time on their own or a replica's disk, and under 1% on peering. `BulkLoad` in `load_test` reproduces that with a shared disk which the puts keep two thirds busy.
There the doublings copied as many bytes as the puts wrote, since each moves half of all that came before. Each node paces its copies, but its smallest window, 64 KiB, already exceeds its
share of the puts. So only the leader can bound the sum.

**`SplitWindow`** takes the median append latency that the nodes with client traffic already report. Its baseline is the lowest since the splits began, and rises slowly while few children move, so a higher client load
cannot stop the growth. No batch begins while the latency is twice the baseline, and the limit on moving children then shrinks.

The table has 60 simulated nodes with 500 puts a second for 44 s, and one or two seeds for each row.

| Variant | Failed, of 22,000 | Write p99, ms | Pgs, from 4 |
|---|---|---|---|
| No splits | 0 | 95 | 4 |
| Before | 1,769 | Timeouts | 185 |
| Only: a split limit causes no write of the map file | 3,234 | Timeouts | 199 |
| Only: appends count as client traffic for a node's pacer | 2,733 | Timeouts | 199 |
| Only the window, with a baseline that followed within 5 s | 0 | 1,133 | 28 |
| All three, with the slower baseline and one batch a second | 0 | 324, 703 | 20, 20 |

The kept version lacks the second change. In `BulkLoad`, on 40 nodes, it fails no put with eight seeds, against 376 to 621 without the window.

Simulated growth from 15 to 96 nodes, on four shared cores with a flapping rack, showed two more costs:

| Variant | Read p99, ms | Pgs after 60 s, from 256 | Why |
|---|---|---|---|
| The window alone | 3 | 779 | Nine tiny batches a second made each node write its map 18 times. That load kept the window small. |
| One batch a second, and one map write for each | 36; 160 in the worst second | 4,096 after 42 s | The children of a large batch peer at once. The burst is over before a median of seven heartbeats shows it. |
| **Also at most one parent for two nodes** | 12 | 2,528 | |

**Costs.** Splits under load are slower even where nothing is shared. With a disk for each of 40 nodes, a bulk load had 276 pgs after 30 s instead of 2,048, and later doublings copy more. On a saturated
shared disk it did not reach every node ([MON-81](bugs/MON-81.md)). Below 32 nodes the window is off, because their smallest windows add up to little; that bound is an estimate.

**Tried and removed.** A member that only receives appends copies as if it were idle, which is common while a pool has fewer pgs than nodes. Counting appends as traffic lowered the write p99 from 65 to 26 ms with separate disks, and
gained nothing with a shared one. It would also have changed every repair. `RackRepairLoad` could not judge that: its ratio of two p99s exceeds the bound for one seed in five, with or without the change.

## Spreading a new pool

Yielding is wrong while a pool grows faster than it can be copied: each second of delay adds a second of the load to every later doubling. Wrong guess: that copying each object once needs a new placement rule.
The protocol never required that a parent's data has moved, and an upper child that splits again before it has peered copies nothing. So when the autoscaler first raises a pool with at most 16 MiB for each node,
the leader doubles it without any pause, until a node has 8 replicas on average. Only one pool does so in 10 s, and none below 32 nodes.

The table has `BulkLoad` on the shared disk, with 10,000 puts in 30 s.

| Variant | Seeds | Pgs | Copied in seed 1, MiB | Failed | Write p99, s |
|---|---|---|---|---|---|
| Before | 5 | 8 to 11 | 227 | 0 | 1.2 to 2.2 |
| Spreading at the usual 2,000 objects, after 7 s | 5 | 146 to 150 | 138 | 4 in one seed | 4.2 to 8.3 |
| That, and copies begin with a busy node's window | 5 | 149 to 153 | 140 | 2 in one seed | 1.9 to 7.8 |
| **Spreading once ten more rounds of growth would reach the threshold,** after 1 to 2 s | 8 | 169 to 192 | 59 | 0 | 0.4 to 0.7 |

Nothing paces those copies, so their amount decides. With the early start, the smaller window changed no p99 by more than 5%, and was removed. A bucket that has split before does not spread again,
so a later bulk load into it still yields.

## Not done

The upper child is placed anew at once, so a doubling moves half of a pool even where the balance needs less.
Each node still encodes and saves the whole map whenever any pool changes, which is the largest cost of creating thousands of pools.
