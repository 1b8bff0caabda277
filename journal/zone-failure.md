# Detecting the failure and the return of a zone

## Problem

The detector discounts one rack before it takes silence for overload. A silent zone therefore doubled or quadrupled the timeout, to 1.4 or 2.8 s, after the election if it had the leader.
When a zone was killed with a follower, the other monitors saw two thirds of the exits at once. That left the zone just above a third, so every pg got a dead substitute there.

## Changes

1. **A zone has a timeout of 500 ms,** which overload does not extend. It applies if over two thirds of its nodes are that silent while over two thirds of all others were heard in the last 250 ms.
   Overload does not separate zones like that. The 300 ms of a rack was rejected: a zone's nodes can all use one monitor, and need up to three heartbeats to leave it.
2. **An exit waits for a later heartbeat from its zone,** for at most that timeout. In a working zone one arrives within the 30 ms that a mass failure waits anyway.
3. **A returning zone crosses a third of its weight with all its nodes.** Below that, a node takes only its own pgs ([zones.md](zones.md)). The node that crosses it moves every pg into the zone,
   two thirds of them to substitutes that each later step would replace. The design had called for smaller steps, which only add such moves.
4. **A retained member answers a listing** of a pg without an undecided entry, as it answers a read ([reads-during-peering.md](reads-during-peering.md)), and a joining primary passes the pg on. One listing
   client had doubled or tripled the longest write of a rack failure. Now a listing makes no pg urgent (`ListingInAZoneFailure.*`).

`ZoneFailureTest.*` has each of the first three alone: a silent zone is down in one epoch within 550 ms, and within 1.2 s with the leader. Their gains under load were not separated.

## Every pg peers at once

`reckon_flap_simulator --zones 3 --fault pause --separate --nodes 150 --pgs 32768 --rate 40000 --write-fraction 1 --clients 2000 --warmup 2 --period 14 --duration 11 --sync-ms 5 --steal 0.1`
has the writes of 400,000 `video` operations a second. One seed, at eb31ea1a with change 4:

| Second | 0, the zone and the leader pause | 1 | 2 | 7, they resume | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|
| Write p99, ms | 1,661 | 664 | 72 | 211 | 180 | 191 | 71 |
| Write p99.9, ms | 1,801 | 749 | 110 | 259 | 223 | 247 | 168 |

No operation failed, and 27,600 pgs were active again within two seconds of the fault. About half of the stall is the election and the detection.

**Wrong guess:** that the leader would bound this, so that record requests needed batching. With 120 real nodes and 32,768 pgs, it used about 2 s of CPU in the 7 s around a failure, heartbeats included.
No function of Reckon had 2% of that, and a quarter was the kernel's wake-ups, which a burst shares. Batching was not built. With a monitor missing, each pg also waits for three witness
writes in sequence, beside those of its stage and its swap; a node shares them among its pgs.

A returning zone copies only what it missed. With `--zones 3 --fault kill --separate --nodes 45 --pgs 1024 --rate 2000 --clients 50 --objects 100000 --object-kib 2 --warmup 2 --period 24 --duration 23`,
it was away for 12 s, in which the clients wrote 4.7 MiB. It copied 4.7 of its 195 MiB, with a write p99 of at most 16 ms.

### Real processes on one machine

With the monitor leader in the failed zone, on 240 nodes and 16,384 pgs at 10,000 `video` operations a second, no operation failed:

| The zone is | Longest operation | After one more node fails | While all return | Steady SLO again after |
|---|---|---|---|---|
| Killed | 2.5 s | 0.4 s | 1.1 s | 7 s; 5 s after the return |
| Paused | 2.4 s | 0.6 s | 0.6 s | 4 s; 3 s after the return |

These are single runs at commit 221fd3f9, on one machine with 32 cores, with clients that share connections:
`benchmarks/scale/run.sh zone kill --nodes 240 --pgs 16384 --objects 10000 --duration 30`.

## On contended machines

Real zone failures at full size stalled for 6.8 and 8.8 s, and twice had 2,000 timeouts. The run above has no slow machine, three monitors without steal, and no hot key. These options add the first two:

```text
reckon_flap_simulator --zones 3 --monitors 5 --separate --machine-nodes 4 --machine-cores 2 --nodes 600 --pgs 32768 --rate 40000 --write-fraction 1
  --clients 2000 --warmup 3 --period 60 --duration 12 --node-kill-at 11 --sync-ms 10 --latency-us 1800 --slowdown 4 --steal 0.15 --steal-ms 6
  --slow-machines 0.08 --slow-steal 0.6 --bursts 0.05 --monitor-steal 0.6 --fault kill
```

| One seed | Before | At 4bda95b0 |
|---|---|---|
| Cut off | Longest write 4.5 s | 3.3 s |
| Killed | Not run | 3.7 s |
| Killed, with `--max-slow-percent 0` | 8,686 failures | 13,547 failures |

The last row is the real run in which no node could be marked slow. Each change was measured alone at a fifth of the size, in one seed, with `--monitor-slowdown 4` and no marking.

| Cause | Change | Longest write, s |
|---|---|---|
| | None | 9.4 |
| Each pg read its record, although its primary had it | The first attempt skips that, and the swap checks it. Members tell each other of a new purge floor. | 8.2 |
| Late attempts shrank a slow machine's window to 2, although their number was not the cause | A minimum of 32 | 7.3; 5.4 with the row above |
| The leader had 48% steal | It hands over | No gain: 152 failures |
| Every node searched a relay to each of its failed peers, through 12 nodes and all monitors. That delayed the detection by 1 to 2 s. | A cluster-wide rate | With a leader three times slower, 8.4 instead of 9.9 |

With a leader that is four times slower, a minimum of 32 collapsed into repeated swaps (42,311 failures, against 207 with 16), so it is 16. Timing only the swap for the window gained little, and was removed.
The serial witness writes were not changed, and record requests are still not batched. A handover to a follower with half of the leader's stalls prolonged the recovery on shared cores, so it needs a quarter.

### The hot key

The next real run had no failure, and stalls of 4.95 s (cut off) and 6.8 s (killed). No pg peered for 3 s. But over 1% of the reads took seconds, two machines dropped datagrams, and in one second 13,600 clients opened
a connection. The hottest key has 1.3% of the reads. Its members fell behind, each client took 500 ms of silence for a broken link, and their handshakes, pings and relayed calls kept those nodes overloaded.

The leader now lists a node with such a backlog as congested, which makes the clients wait. These runs have `--zones 3 --monitors 5 --separate --machine-nodes 4 --machine-cores 2 --nodes 120 --pgs 1024 --rate 8000
--objects 1300 --zipf 0.8 --clients 2000 --warmup 6 --period 60 --duration 9 --sync-ms 5 --latency-us 1800 --steal 0.05 --steal-ms 6 --slowdown 18 --fault kill`.

| Listed delay | Longest operation in three seeds, s |
|---|---|
| None | 3,224 failures; 4.8; 3,166 failures |
| 100 ms | 5.2; 5.4; 3.8 |
| Up to 250 ms (kept) | 5.0; 3.6; 5.0 |

With `--slowdown 25` and 100 ms, the overload still returned when the listing had decayed. This change has not run on real machines.
**Wrong guess:** that monitors' replies waited behind the clients' requests. Only the simulator had that order, and it was corrected.

## Reads within a zone

A client with a zone only changes which member it tries first, so hedging, the queue comparison and the leader's list of congested nodes still move reads away. Hot keys are no longer spread at random for
such clients, since the zones already divide them. In `ReadsInAZone.*`, where half of the reads are of one key, under 2% cross zones.
