# Planned changes of members

## Problem

When a slow set moved, draining it cost a write p99 of 135 to 319 ms in that second. Peering waited up to 100 ms for the slow member's seal, and then for its
lease. The first write of each moved pg also waited for a whole attempt, because idle pgs [peer later](rack-peering.md).

## Options

| Option | Result |
|---|---|
| The old activation serves until its successor is ready | Breaks P1 and P3: the replica set changes with the epoch. |
| Stage before the epoch | The tail is known only at the seal, so it helps idle pgs alone. Not built. |
| Put the waiting write into the staged tail | Saves one of three syncs, but runs the executor before its activation. Not built. |
| Let the lease expire before the flag, and skip the seal (kept) | No safety rule changes: the swap still checks the lease, and finds none. It adds 315 ms to the detection, which also filters noise. |
| Peer at once after a small, planned change (kept) | The successor is usually ready before the next write. |

A slow node gets leases of duration 0, which confirm its map and cover only the reads that preceded the heartbeat.

## Eager peering

Every node estimates from the map how many pgs an epoch has moved, and keeps the same leaky bucket: 1,500 pgs at once, 6,000 a second. Within it,
a pg with a write in the last 2 s peers at once. A rack now returns eight nodes every 250 ms instead of 100 ms, which fits.

One seed of `reckon_flap_simulator --separate --nodes 60 --racks 10 --pgs 2048 --clients 100 --rate 5000 --write-fraction 0.8 --sync-ms 7
--latency-us 1500 --duration 10`, whose steady write p99 is 15 ms. Each change moves 630 pgs.

| Change | Requests that waited for peering, `--lazy-peering` / eager | Write p99 in that second, ms |
|---|---|---|
| Drain of a rack | 323 / 47 | 44 / 18 |
| Its cancellation | 338 / 75 | 46 / 33 |
| Return of a killed rack | 347 / 126 | 45 / 49 |
| A tenth becomes slow | 340 / 107 | 35 / 15 in the following second |
| Failure of a rack | 558 / 408 | 310 / 312 |

The last row gains little, and a burst at the monitors is risky then, so failures stay lazy. A write that does meet the handover still waits for
two syncs in sequence, 20 to 30 ms here. A drained node that is unresponsive but not marked slow still costs the wait for its seal and lease.
