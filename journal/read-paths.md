# Leases against confirmation, and any replica against the primary

Both alternatives are simpler than the default: confirmation needs no clock, and reading from the
primary needs no watermark queries or hedging. Each was built as a switch and run once, on a quiet
32-core machine, with `benchmarks/scale/run.sh`.

| Scenario | Default | `--set node.read_leases=false` | `--bench=--primary-reads` |
|---|---|---|---|
| `hot-key`: gets/s | 424,000 | 353,000 | 158,000 |
| `stall pause --nodes 24 --pgs 1024 --duration 6`: read p50 | 0.23 ms | 0.57 ms | 0.32 ms |
| The same: read p99 | 0.57 ms | 227 ms | 532 ms |
| The same: longest read | 45 ms | 974 ms | 678 ms |
| The same: CPU of each node | 10.9% | 21.2% | 12.6% |

Confirmation is cheap on one hot key, where hundreds of reads share a round. With reads spread over
pgs nothing is shared, and it doubles the nodes' CPU. Worse, one paused member stalls the reads on
all three, so hedging cannot help. Leases stay the default. The switch remains for machines whose
clock can stop.

Primary reads lost on every measure. They remain only as a flag of `reckon bench`.

## Confirmations in a monitor election

An election outlasts the leases, so for a few hundred milliseconds every read needs a confirmation. A
follower asked both other members. Connections are directional, and replication opens them only from
the primary, so among 600 nodes most of those requests began with a handshake
([the profile](rack-failure.md)).

Three alternating runs of `election pause --rate 30000 --duration 12`, with two elections each:

| A follower without a lease | Read p99, ms | Longest operation, ms |
|---|---|---|
| Asks both other members | 201, 201, 141 | 435, 525, 401 |
| Asks only the primary, which asks all members | 75, 168, 82 | 369, 461, 326 |
| The same, on the connection of the primary's appends (chosen) | 11, 1, 1 | 77, 8, 10 |

The first run of the last row had 11% CPU steal, and the others at most 3%. The cost is a second
sequential round trip and a third call for each follower's round. The `read_leases=false` column above
precedes this change.

One further election run at that rate collapsed, with 9,022 errors. The host probably had about 40% steal
at the time, but the cause was not confirmed.

**Wrong guess:** that asking only the primary would do. That still opened one connection instead of two.

A fourth variant ran once by accident, when the primary refused the reverse call. Clients then moved on
to the primary, and read p99 was 1 ms too. It needs no code in the transport, but sends all reads of a
hot key to one node for as long as the monitors have no quorum, so we did not choose it.

A model's review found two faults in the first version, which kept the connection in the activation.
It could be the Bulk connection, and nothing closed it when an outage had stalled it. The transport
now tracks it.

## The collapse after an election

It reproduces in the simulator when monitors share saturated cores with the nodes. A confirmed read costs over twice as
much as one under a lease. The run queue then delays each heartbeat beyond its 300 ms lease, so no lease is ever usable.

[Late leases](server-congestion.md), built for congested links, end that loop too: a lease that arrives expired still covers
the reads that waited for it, so they cost no message. These are single runs of `reckon_flap_simulator --fault election --shared
--nodes 60 --cores 12 --slowdown 12 --steal 0.25 --steal-ms 10 --clients 64 --pgs 1024 --warmup 8 --period 100 --duration 12`.

| `--rate` | Use of the available CPU time before | Worst read p99 of a second | Within the steady SLO again after |
|---|---|---|---|
| 4,200 | 68% | 525 ms | 2 s |
| 5,500 | 81% | 892 ms | 3 s |
| 6,300 | 91% | 1,450 ms | 5 s |
| 5,500, without late leases | | At least 1,943 ms | Not within 12 s |

No operation failed. An earlier attempt, which was not merged, paused a node's confirmations for up to 1 s after four slow
rounds. It also ended the collapse, but needed four constants and a timer.
