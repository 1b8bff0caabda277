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

## At 600 nodes

[scale.md](../docs/scale.md#growth) has the figures, from one run each. Growth misses the flap SLO, and a bulk load into a new pool makes
puts time out. Wrong guess: that a window of moving children suffices as pacing. It held on 60 nodes at 1,000 puts a second. On 600 nodes that share one
disk, the same load without splits already has a p50 of 41 ms, and the splits add peering, copies and a map file on every node for each epoch. Which of the three
dominates was not measured. The pool had only 1,541 pgs after 43 s. The window should shrink when the nodes' write latency rises, and a batch should avoid the second after a failover.

## Not done

The upper child is placed anew at once, so a doubling moves half of a pool even where the balance needs less. Each doubling of a
bulk load moves half again; going straight to the target would need children that keep their parent's nodes for a while.
Each node still encodes and saves the whole map whenever any pool changes, which is the largest cost of creating thousands of pools.
