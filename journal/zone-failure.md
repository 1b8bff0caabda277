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

## Reads within a zone

A client with a zone only changes which member it tries first, so hedging, the queue comparison and the leader's list of congested nodes still move reads away. Hot keys are no longer spread at random for
such clients, since the zones already divide them. In `ReadsInAZone.*`, where half of the reads are of one key, under 2% cross zones.
