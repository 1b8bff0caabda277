# A whole rack peers at once, with damping on and off

Single runs of `benchmarks/scale/run.sh flap` on a quiet 32-core machine; docs/scale.md has the table.

## Problem

When a rack of 40 among 600 nodes fails, 6,500 pgs peer. Each needs about ten calls, three stage
syncs and three witness syncs, and the first time two or three TLS handshakes. All nodes share 26
cores and one disk, so this takes 1 to 2 s, and write p99 misses 500 ms. It still does.

## Changes

Each row also includes whatever else was committed in between, so no gain is isolated.

| `flap kill --damping off` | Read p99 | Write p99 |
|---|---|---|
| At first (0c2ba56) | 909 ms | 1,442 ms |
| Reads during peering; leader requests on their own connection (bc79015) | 130 ms | 1,278 ms |
| No sync when an activation starts; connecting before rejoining (c5f1a10) | 119 ms | 1,016 ms |

Leader requests had shared a connection, and high priority, with heartbeats. They now wait behind
heartbeats and Paxos. Starting an activation had cost each member a second sync, although a crash
only repeats the install from the durable stage. The first version never wrote the install by itself,
and the simulator's disk check refused that; it is now written within a second.

Not built: the leader could have any R nodes witness each Paxos batch, which would replace every pg's
witness syncs and two of its calls. That is the next step. It would not meet the SLO for a rack that
fails every 2 s: detection alone then delays 2.5% of the writes beyond 500 ms.

## Damping

| 600 nodes, period 10 s | Damping | Seconds | Epochs/min | Read p99 | Write p99 |
|---|---|---|---|---|---|
| Pause, together | off | 20 | 48 | 133 ms | 1,278 ms |
| | on | 60 | 36 | 70 ms | 1,409 ms |
| Link, independent | off | 12 | 355 | 15 ms | 319 ms |
| | on | 30 | 390 | 9 ms | 549 ms |

The expectation that damping would help within a minute was wrong. The hold-down exceeds 5 s only
after a node's fifth failure, so in the 60 s run the rack was still marked down five times. Damping
stays on because it bounds that count, where without it the misses last as long as the flap. No run
was long enough to show that gain. A first hold-down longer than 1 s deserves a measurement.

## False failure reports

Two causes were fixed. A new member that waited for request rows from a failed node timed out its
stage, and the primary reported it; the primary now probes it first. And overload implicates a few
nodes at a time, so the limit on simultaneous reports never applied; nodes implicated in the last 5 s
now count, against 1% of the cluster instead of 5%. Some remain: 3 of the 12 later flap runs marked 1
to 3 healthy nodes down, probably because the shared disk delayed an append beyond 500 ms.
