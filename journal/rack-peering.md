# A whole rack peers at once, with damping on and off

Single runs of `benchmarks/scale/run.sh flap` on a quiet 32-core machine; early-scale.md has the table.

## Problem

When a rack of 40 among 600 nodes fails, 6,500 pgs peer. Each needed about ten calls, three stage
syncs and three witness syncs, and the first time two or three TLS handshakes. All nodes share 26
cores and one disk, so this took 1 to 2 s, and write p99 missed 500 ms.

## First changes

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

## The timeline

A temporary log line in each attempt gave these times for a paused rack, with connections already open.

| Step | Median, ms | 90th percentile, ms |
|---|---|---|
| Fault to start of peering | 709 | 833 |
| Seal | 36 | 98 |
| Stage | 274 | 505 |
| Swap and witnesses | 404 | 512 |

The two slow steps are the two that sync. The cores were 45% idle in the profile, with 12% in `send`
and 10% in disk writes. 6,500 pgs need 39,000 syncs, and the disk does about 21,000 a second, so no
tuning could bring this near 100 ms. Batching per peer was not built: a node shares about one affected
pg with each peer.

But only about 100 of the 6,500 pgs have a waiting write. The rest need not peer soon, because their
remaining members [serve reads](reads-during-peering.md).

## Idle pgs peer later

A pg that has changed one member waits for a turn from `PeeringPacer`, unless a request waits for it at
any member. Each node takes an equal share of a cluster-wide rate, so a small cluster notices no delay.
A pg that has changed two members, or is short of members, never waits. If the rack returns before a
pg's turn, one activation is saved, so a faster flap adds little work.

**Wrong guess:** that pacing alone would do, at 2,000 pgs a second within 3 s. Pacing also loses the
shared syncs, so the disk stayed saturated and a stage still took 120 ms. Write p99 of `pause --period
6` fell only from 1,769 to 958 ms. The rate is now 1,000 a second within 5 s, and the
[witness syncs](activation-witnesses.md) are gone. The medians are now under 1 ms for the seal, 1 to
4 ms for the stage and 2 to 10 ms for the swap.

The same log showed wasted attempts. A returning primary trusted its old record (4,390 refused stages
in two cycles), and about 770 swaps were lost, probably to a purge floor that another member had raised.
The primary now always reads the record first, and 5 to 18 swaps are lost in such a run.

The costs: `reckon status` shows idle pgs as peering for up to 5 s; a handover in a cluster of 600
takes seconds; a returning node starts to copy up to 5 s later; and for that long a power loss needs
the failed node, or `reckon node lost`.

## Each change alone

600 nodes, damping off, `--min-epoch-rate 300`, with the [faster detection](rack-failure.md). The link
rows are three alternating runs, with one change disabled by a temporary switch.

| Flap | Variant | Write p99, ms | Longest stall, ms | Disk writes/s |
|---|---|---|---|---|
| `kill --duration 20` | All changes | 90 | 366 | 27,300 |
| | `node.max_idle_peering_delay=0s` | 860 | 1,716 | 16,700 |
| `link --period 3 --duration 12` | All changes | 365, 365, 324 | 1,208, 823, 613 | 24,300 |
| | Always witness | 401, 418, 336 | 987, 1,039, 796 | 34,300 |
| | TCP's backoff left alone | 356, 365, 373 | 1,360, 1,505, 1,842 | 24,400 |

The last row disables two things: closing a returned node's stalled connections, and linear
retransmission timeouts. TCP doubles its interval, so after an outage of 1.5 s it retries at 3 s.
They shorten only the longest stall. The client's [immediate resend](client-retries.md) and the record
read were not measured alone.

## The long independent flap

An earlier 10-minute run had a write p99 of 2.9 s and 164 failures, which suggested that something
accumulates. Nothing was found. That run shared its machine with other work. On a quiet one, with the
changes above, the longest stall of each minute stayed between 376 and 486 ms. The old code was not
rerun, so the two explanations are not separated.

A contended host does ruin these runs. In one virtual machine whose cores waited for the host 30 to 80%
as long as they ran, before the faster detection, two `kill` runs had 384 and 674 failed operations, and
`link --period 2` had a write p99 of 4 s. In the first, the median write took 1.4 s, so writes outside
the rack stalled too, which points to the disk. That was not confirmed.

## Stalls of 2 s when nodes fail silently

Each minute of an independent `pause` or `link` flap had a write of 1.5 to 3 s. We suspected the 1 s
peering timeout. A temporary trace of each slow operation showed that this was the smaller of two causes.

1. **The slowest writes had not been sent at all.** Timeouts had closed the send window of the failed
   primary. A client with an older map on the same connections waited for that window, and a waiting
   operation never polled for a map. It now does if the node has been silent for 1 s, unless all
   nodes are slow.
2. **Peering waited 1 s for the seal of a former member that had just failed.** Marking that node down
   does not change the new replica set, so nothing restarted the attempt. The primary now continues
   after 100 ms if it has a seal quorum, and the swap waits for the lease instead.

Three alternating runs of `flap link --independent --damping off --duration 40`, with 0 to 10% CPU steal:

| Version | Write p99, ms | Write p99.9, ms | Longest write, ms |
|---|---|---|---|
| Before | 365, 360, 356 | 1,024, 1,049, 1,130 | 2,058, 2,028, 2,064 |
| With 1 | 262, 262, 258 | 737, 721, 721 | 1,259, 1,537, 1,153 |
| With 1 and 2 | 244, 307, 252 | 705, 721, 713 | 1,084, 1,024, 949 |

The slowest writes that remained in a trace had met two failures in a row: the substitute was in the
flapping rack too, and each detection takes 0.7 s. The slowest reads were of a pg whose primary had
failed with a write in flight.

## Fewer round trips for a waiting write

Since idle pgs peer later, a write that finds its pg idle waits for a whole attempt. That happens to 2 to 3% of the writes in
a flap, so the attempt's round trips set the write p99. Three of its steps were sequential without need:

1. The primary connects to its members while it reads the record.
2. A primary that knows the record sends the seals while it reads it again. It repeats them if the activation or the purge
   floor has changed, so no stage is wasted, as it was when the read was skipped.
3. A stage carries the request rows that its receiver may lack. That saves a call, and for a returned node a handshake.

Seeds 1 to 3 of `reckon_flap_simulator --fault kill --separate --nodes 30 --pgs 512 --rate 600 --write-fraction 1
--idle-peering-ms 64 --latency-us 10000 --warmup 2 --duration 19`, where a round trip takes about 11 ms:

| Changes | None | Only 1 | Only 2 | Only 3 | All |
|---|---|---|---|---|---|
| Write p99, ms | 128, 128, 135 | 124, 127, 131 | 113, 122, 120 | 113, 118, 122 | 103, 106, 107 |

With 60 nodes, 20% steal and a stall of up to 300 ms in one frame of 200, one seed showed no gain: 304 against 298 ms. Those
stalls then set the p99. The wait for the failed node's lease is unchanged. No run on separate machines isolates these changes.

## Damping

These runs precede the pacing.

| 600 nodes, period 10 s | Damping | Seconds | Epochs/min | Read p99 | Write p99 |
|---|---|---|---|---|---|
| Pause, together | off | 20 | 48 | 133 ms | 1,278 ms |
| | on | 60 | 36 | 70 ms | 1,409 ms |
| Link, independent | off | 12 | 355 | 15 ms | 319 ms |
| | on | 30 | 390 | 9 ms | 549 ms |

The expectation that damping would help within a minute was wrong. The hold-down exceeds 5 s only
after a node's fifth failure, so in the 60 s run the rack was still marked down five times. Damping
stays on because it bounds that count, where without it the misses last as long as the flap. None of
those runs was long enough to show that gain. A first hold-down longer than 1 s deserves a measurement.

Three alternating runs of `flap pause --independent --duration 110` at cb61cde do show it:

| Damping | Nodes marked down | Write p99, ms | Longest operation after 60 s, ms | Disk writes/s | CPU of a node |
|---|---|---|---|---|---|
| off | 439 | 229, 217, 270 | 840, 1,143, 1,011 | 28,000 | 1.31 to 1.38% |
| on | 200 | 104, 105, 102 | 7, 11, 7 | 16,800 | 0.91 to 0.96% |

The cost is that a rack that has stopped flapping stays down for up to a minute, during which its older
objects have one copy fewer that is up.

## A contended host

These 30 s runs at cb61cde had damping on. The three that missed the SLO met it at 87ad13a, over 60 s with
1 to 14% steal, and only the allocator's configuration differs between those commits.

| Nodes | Fault | Read p99, ms | Write p99, ms | Longest write, ms | Steal |
|---|---|---|---|---|---|
| 600 | link, independent | 9 | 248 | 1,118 | 11% |
| 1,000 | link, together | 22 | 137 | 506 | 16% |
| 600 | pause, independent | 12 | 311 | 999 | 21% |
| 600 | kill, independent | 28 | **2,048** | 5,842 | 30% |
| 1,000 | kill, together | 42 | **2,228** | 3,675 | 32% |
| 1,000 | pause, together | 32 | **573** | 2,014 | 33% |

Shortly before cb61cde, two 20 s runs that killed a whole rack among 1,000 nodes also missed it, with 20
to 22% steal.

Two of six 10-minute runs at 87ad13a missed it, both with 600 nodes and damping off. Neither was repeated.

| Fault | Longest operation in each minute, s |
|---|---|
| link, independent | 1.2, 1.4, 3.5, 3.5, 1.4, 2.1, 9.4, 10.0, 1.5, 2.5 |
| kill, together | 0.5, 0.5, 0.4, 0.5, 0.4, 0.5, 0.3, 0.5, 0.4, 10.0 |

In 2 s samples around the minutes with stalls over 3 s, steal peaked at 25 to 31%, and disk writes fell
from about 95 MiB/s to 43 to 65. That is a correlation, not a profile. Three of the six runs had their
longest stall in the tenth minute, when `node.purge_interval` first elapses. But an 80 s run of the second
flap with that interval at 60 s had no operation over 0.56 s. It had a fifth of the objects, so a cost that
grows with the stores is not excluded. The next step is to record steal and fsync latency for each second.

## Earlier results

At 9ee72d9 and shortly before, 26 of 32 flap runs met the SLO. Killing a whole rack among 1,000 nodes
had a write p99 of 1,802 ms over 20 s, and of 819 ms over 10 minutes, with three healthy nodes marked
down; [map-deltas.md](map-deltas.md) has that fix. Four short independent flaps missed it on a contended
host. The longest write of a 10-minute independent pause of 600 nodes took 2,958 ms.

## False failure reports

Two causes were fixed. A new member that waited for request rows from a failed node timed out its
stage, and the primary reported it; the primary now probes it first. And overload implicates a few
nodes at a time, so the limit on simultaneous reports never applied; nodes implicated in the last 5 s
now count, against 1% of the cluster instead of 5%. Some remain: 3 of the 12 later flap runs marked 1
to 3 healthy nodes down, probably because the shared disk delayed an append beyond 500 ms.
