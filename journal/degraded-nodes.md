# Keeping a degraded node down

## Problem

Peers report a node with a slow disk or 50% packet loss within two seconds. Once it is down it gets no
requests and shows no symptom, so it was marked up after each hold-down (2 s, 16 s, then every minute),
and stalled writes again. Packet loss broke the SLO in 7 of the first 12 s.

## Options

| Option | Problem |
|---|---|
| A longer first hold-down | Every false report costs that long, and each trial still stalls writes |
| Peers probe the node while it is down | New messages and connections. It would also cover a single broken link. |
| The node tests itself (chosen) | Misses a fault between two storage nodes only, which keeps the doubling hold-down |

`SelfTest` sets `is_degraded` in the heartbeat if fewer than 5 heartbeats in the last second were answered
within 200 ms, or if two consecutive test writes took over 100 ms. The threshold is half because a node
without a lease tries each monitor in turn, and two of five may be dead. The test writes rewrite the
witness file, and run only while the node is down.

The flag only restarts a hold-down, and never marks a node down. So slow monitors cannot remove nodes,
and a node that returns from its first pause is not delayed. A pg that needs the node still releases it.
A node that stays degraded for 10 minutes is marked out.

## Measured

One run each of `benchmarks/scale/run.sh degraded-node FAULT --duration 60 --rate 3000 --clients 2000
--objects 3000`, all four at once on a machine busy with other work:

| Before / after | Times marked down | Seconds outside the SLO | Longest write, ms |
|---|---|---|---|
| `packet-loss` | 3 / 1 | 7 / 2 | 1,664 / 1,399 |
| `slow-disk` | 3 / 1 | 10 / 2 | 3,977 / 1,234 |

## Fixed thresholds were wrong

At a round trip of 60 ms, a heartbeat through a follower takes three round trips, so every node exceeded
200 ms and no hold-down ended. And a disk with writes just under 100 ms passed its test, although an
append waits for two writes. It was readmitted and reported again, and the second penalty then held it
down for 16 s after it had recovered.

Nodes now report measurements, each the median of seven heartbeats, and the leader compares them. A
hold-down does not run while the round-trip time plus two write latencies exceeds both 100 ms and four
times the median of the nodes that are up. Peers report at eight times, so a node near the limit does not
alternate. Test writes come in bursts of four, because a cap on operations per second passes a single
one. A fault that shows in these measurements weighs one failure instead of three.

| | Before | After |
|---|---|---|
| Up again after a pause, with proxies that add a 60 ms round trip | Never | 1.9 s (4.5 s at 150 ms), one run each |
| A simulated disk with 90 ms writes | Readmitted while slow | Down for all 30 s, and up within 3 s of its recovery |

A disk whose bandwidth alone is capped still passes the 4 KiB test writes, and keeps the doubling
hold-down. Peers now do probe a broken link while its node is down
([partial-partitions.md](partial-partitions.md)).
