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
