# Detecting the failure of a rack

## Problem

A rack has a replica of 20% of the pgs. When it failed for 2 s of every 4 s, write p99 on 150 machines
was 582 ms (kill) and 795 ms (pause), against 500 ms. Peering did not start for 0.4 s or 0.7 s:

- The leader knew of a killed process in about 20 ms. The rest was the wait for its lease
  ([lease-before-down.md](lease-before-down.md)).
- Leases and timeouts ended over 100 ms, so the rack went down in several epochs. A substitute from the
  first could be a dead node of the same rack.
- After each epoch a monitor paused for 300 us per node, 60 ms in all, before it published the next.

## Changes

1. **Eight or more suspects are marked down together, before their leases expire**, once no further
   one has appeared for 30 ms. Seal and stage then overlap the lease wait, which the swap still makes.
2. **A rack has a timeout of 300 ms.** It applies if most of the rack's nodes, on at least three hosts,
   are silent, and the other racks are not. Nodes that failed earlier do not count, so the survivors
   of a rack keep the full 700 ms. The cost: a switch that pauses for 250 to 600 ms now causes peering.
3. **Leases last 300 ms instead of 400 ms.** This is the floor of every write stall. A lease now lapses
   if a heartbeat takes 200 ms, and reads then need a confirmation round.
4. **The publisher's pause is a token bucket** of 500 ms, so the first epochs of a burst have none.
5. **A rack returns eight nodes at a time, 100 ms apart.**

## Measured

`detection_benchmark kill|pause --seed 1..3` simulates 20 of 120 nodes failing, with no processing time.

| Fault | | Down after, ms | Epochs | Longest put, ms |
|---|---|---|---|---|
| Kill | before | 391, 402, 380 | 2 | 435, 453, 419 |
| | after | 72, 66, 66 | 1 | 330, 304, 322 |
| Pause | before | 671, 682, 661 | 2 | 737, 799, 734 |
| | after | 311, 286, 306 | 1 | 354, 324, 346 |

Real processes, one run for each figure: `benchmarks/scale/run.sh flap FAULT --nodes 280 --pgs 16384
--objects 10000 --duration 8 --period 4 --damping off`. This rack is in 43% of the pgs. The first two
columns precede the pacing of idle pgs in [rack-peering.md](rack-peering.md); the third includes it.

| Write / read p99, ms | Kill | Pause | Pause, `--rate 30000` |
|---|---|---|---|
| Before | 729 / 55 | 1,049 / 67 | |
| All five changes | 516 / 48 | 639 / 83 | 311 / 22, 270 / 19 |
| Without 1 | 647 / 55 | | |
| Without 5 | 487 / 46 | 598 / 44 | 291 / 28, 287 / 26 |

The gains of changes 2 to 4 were not measured one at a time.

The shorter lease costs more confirmation rounds in an election. `election pause --nodes 120 --pgs 4096
--objects 10000 --rate 30000 --duration 12` had 11,886, 12,562 and 14,083, against 7,262 and 7,958 with
400 ms, and marked no node down. Read p99 was 455, 479 and 127 ms against 2 and 116 ms. Other work
overloaded the machine, so whether the lease caused that difference is open.

On an idle machine with 600 nodes the cost is clear. One run from before this work had 6,690 rounds and
a longest operation of 122 ms; three runs after it had 12,279 to 14,453 and 489 to 678 ms. We did not
separate the lease from the other changes. In a profile, OpenSSL's share of the busy samples rose from
under 2% to 29% and 22% in the half seconds of the two elections. It handles only handshakes, so
confirmations appear to open connections that replication never needed: a non-primary asks both other
members. The lease stayed, and [confirmations now use the existing connections](read-paths.md).

**Wrong guess:** that the stepped return would lower write p99. It does not, because the failure sets
it. It stays for the lower read p99 of the last column, which is weak evidence.

## Not built: skipping the lease of a dead process

That would end a stall after a kill in about 100 ms, but needs proof of death. A refused or closed
connection is none, because a firewall or proxy can cause both while the node serves clients. Nor is a
new process with the same store id, which may run on a copy of the disk. A supervisor on the same host
that reports the exit would be proof, at the cost of a second process with the node's key.
