# Empty pgs in a failover and a power-on

## Problem

Thousands of buckets can have more pgs than the pool that holds the data. A rack failure gives a fifth of them new members, and the
[pacer](rack-peering.md) started them all within 5 s, beside the pgs that clients wait for. After a power loss, all of them peered at once.

## Decisions

**An empty pg peers on demand, and otherwise slowly.** If more pgs have moved than can peer in 5 s, a primary whose replica has never had an entry waits 5 s and then a
random time, so that the cluster starts 500 such pgs a second. Any request ends the wait, and so do a pool deletion and a first quota. The primary's knowledge may be outdated, which
delays only background work. A node learns of a power-on from the monitors' generation, because its own epochs may show none of the other restarts.

| Option | Why not |
|---|---|
| Never activate a pg before its first write | One listing activates the whole bucket, and `monitor recover` derives a pool's pg count from its activations |
| Peer only on demand | A pg whose recorded members all leave, one after another, is lost although it is empty. Drains would not end either. |
| Defer in every epoch | A rolling restart would then restart all members of a pg before it has peered, and block it while the last is down |
| Defer idle pgs with data too | The same blocking risk then applies to data, for minutes instead of 5 s |

The primary omits a deferred pg from its heartbeats, and the leader counts it as a routine failover: the pg is `peering`, and the health `degraded`. If it lacks a seal quorum, it is still `blocked`.

**A member sends a sealed notice only if the primary can need one.** Every follower of a pg without a write since its activation sent one after 5, 15 and 45 s. Followers start an activation only with its first
append, so they all counted as waiting. Each notice needed a connection in the direction that peering does not use. A slow power-on of 600 nodes opened 108,000 connections, of which
peering needs about 60,000. A notice is useful only from a process that has staged an attempt with the current members, and has sealed it since.

**A node skips the placement of a pg in which a node of its own rack ranks better.** That takes about 4 hashes instead of 600, for 39 of 40 pgs. The better node also stands in for the members in the
[tracker](assignment-tracking.md), so the first failure of another rack makes a node place under 300 of 32,768 pgs instead of 6,500. Placement was 9% of the CPU time of a power-on.

**A node scans for chunks only in the pools of its pgs.** After every activation it opened an index cursor for each of the 4,096 pools, although among 600 nodes it has a pg of about 30.

## Pools in an epoch

The tracker visited every pool in each epoch, and the pacer counted their pgs twice. The pacer now keeps its counts until a setting changes. The tracker remembers the pools in which it has placed a pg fully, about one in 40 of those with a single pg,
and the rack peers that stand in for all other members. Unless one of those peers fails or a setting changes, it visits only those pools. The first failure of a single node still costs its 39 rack peers the whole pass.

| `map_benchmark`, `track_rack_failure_beside_pools`, two alternating runs on a busy machine | One pool, ms | 4,096 pools, ms |
|---|---|---|
| 862ef16a | 0.15, 0.15 | 0.47, 0.79 |
| 1193b414 | 0.15, 0.24 | 0.29, 0.26 |

The pacer's part was not timed.

## Results

**The power-on of a pool with data is slower than in release 0.4** ([figures](../docs/scale.md#power-on)); the aim was half the time. Earlier runs, which did not alternate, had suggested equal times. The nodes used 130, 154 and 120 s of CPU time,
against 113, 108 and 104. The cause of that difference is not identified; 405c2df was not profiled. The profile that
suggested the notices and the placement came from an overloaded machine, where the power-on took 25 s. On an idle one most pgs have peered before the first notice at 5 s.

A further run, of 6.7 s, was profiled. Its 116 s of node CPU time need 4.5 s on the nodes' 26 cores, so it is within twice that limit.

| Seconds | Phase | The machine's 32 cores: busy, idle with disk waits, % | Disk |
|---|---|---|---|
| 0 to 1 | The processes start and replay their logs | 61, 30 | Reads 1 GB |
| 1 to 2.2 | The monitors recover, and the nodes register | 59, 5 | Writes 38 MB/s |
| 2.2 to 6.7 | Peering | 68-72, 14-21 | Writes 90 to 104 MB/s, with up to 554 threads waiting |

Of the busy samples, durable writes in the kernel took 16%, `send` 14%, connections and handshakes 5%, opening the stores 4%, placement 3% and the file of commit times 2%. Counters of a run with 160 nodes show no repeated work: 537 failed
attempts for 8,192 pgs, and 18,080 log writes for their 24,576 stages. Each pg needs two connections, two seals, three durable stages and two calls to the monitors, so halving the time needs another protocol.

One run created 4,095 default pools on 600 nodes, 64 at a time, and the cluster was not healthy 120 s later. Its logs were not kept. One possible cause is that the load had nodes marked down,
since deferred pgs then take up to 2 ms for each pg of the cluster. A rack failure beside those pools was therefore not measured in that run.
At 5b7e61e0 that took 101 s, and at 1ff8fdad 1 s, in one run each. We attributed the difference to the scan for chunks, but at 750e63bf it took 130 and 111 s again. Those runs recorded no reasons for marking nodes down, so the cause is still open.

## Not built

Seals and stages as datagrams would save the connections of a power-on, but the first write of each pg would then pay for them.
