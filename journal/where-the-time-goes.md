# Where the time goes in the main job

Release 0.4 (commit 405c2df), measured on 2027-01-10. Each row is one run. At full size, no operation failed and no reply was wrong.

## Why many machines

On one machine, 600 nodes share a disk and 32 cores. It cannot show which rate meets the SLO at full size, what uncached reads and real
object sizes cost there, or how long the repair of a rack takes.

## Method

[Setup F](../docs/many-machines.md): 600 nodes in 15 racks on 150 virtual machines, 5 monitors, and 20,000 independent clients with a mean
lifetime of 60 s on 100 machines. Each machine has 4 cores. A rack is killed every 10 s, with damping off. A run lasts 22 to 30 s, and its
figures start at second 15, or second 10 for real sizes. Each machine's CPU states and counters were sampled every second.

The network is a user-space tunnel on the machines' own cores, with a 2 ms round trip. **The hosts were contended:** steal took a mean of
12 to 19% of the cores, and up to 63% on one machine. Release 0.3 did not run on the same machines, so these runs do not show a regression
from its 1,000,000 operations a second.

An uncached run turns both object caches off, and evicts the nodes' files from the page cache every 250 ms. The index fits in memory, and
the hosts may cache the virtual disks.

## The limit

Two probes ran on the same machines within the same 10 minutes, with no encryption and no storage: 4 KiB replies in datagrams, and 667 kB
replies on new TCP connections. A probe cannot avoid a slow server, so a replicated store can have a lower p99.

| Probe | Rate | p50, ms | p99, ms | Unanswered | Server CPU, process / machine |
|---|---|---|---|---|---|
| 4 KiB | 1,000,000/s | 5 | 195 | 0.05% | 32 / 174 us |
| | 1,600,000/s | 9 | 786 | 0.2% | 23 / 129 us |
| | 2,200,000/s | 15 | 2,154 | 0.9% | 19 / 104 us |
| 667 kB | 10,000/s, 6.6 GB/s | 26 | 170 | 0 | 0.67 / 7.3 ms |
| | 20,000/s, 13 GB/s | 32 | 656 | 0.1% | 0.50 / 5.1 ms |
| | 40,000/s, 24 GB/s delivered | 113 | No reply | 6% | 0.44 / 3.5 ms |

A probe's exchange is 2 messages on a server, and a `video` operation is 0.9 x 2 + 0.1 x 10 = 2.8. The limit for `video` is therefore
2.2 million / 1.4 = **1.6 million operations a second**. For real sizes it is 24 GB/s, or about **45,000**.

## Requests

The p50 is that of the median client machine. The shares are of the storage machines' cores, and "Other" is the tunnel, interrupts and the
block layer.

| Load, ops/s | Limit over it | Read p50 / p99, ms | Write p50 / p99, ms | SLO | Nodes | Other | Steal | Idle, disk busy | Idle | Healthy nodes marked down |
|---|---|---|---|---|---|---|---|---|---|---|
| 400,000 | 4 | 3.7 / 65 | 19 / 385 | Met | 16% | 22% | 18% | 7% | 37% | 6 |
| 400,000, uncached | 4 | 5.1 / 75 | 22 / 406 | Met | 19% | 24% | 18% | 7% | 32% | 2 |
| 700,000 | 2.3 | 7.7 / **393** | 44 / **967** | Missed | 21% | 29% | 18% | 8% | 24% | 2 |
| 1,000,000 | 1.6 | 9.1 / **918** | 56 / **1,278** | Missed | 24% | 34% | 15% | 8% | 20% | 3 |
| Real sizes, uncached, 10,000 (5 GB/s) | 4.5 | 17 / **246** | 38 / 500 | Missed | 6% | 15% | 12% | 3% | 65% | 0 |
| The same, 30,000 (15 GB/s) | 1.5 | 24 / **1,311** | 55 / **1,507** | Missed | 11% | 24% | 15% | 5% | 45% | 0 |

| Load | Read p99 of the median / 90% / last client machine, ms | Cores stolen from the first 90% / the last 10% |
|---|---|---|
| 400,000 | 33 / 84 / 250 | 0.5 / 1.9 |
| 1,000,000 | 85 / 356 / 3,277 | 0.5 / 1.6 |
| Real sizes, 30,000 | 369 / 893 / 13,894 | 0.5 / 1.3 |

## Phases

| Phase | Least time | Half / 90% / all machines done, s | Why the last were last |
|---|---|---|---|
| Load 200,000 real-size objects: 404 GB of log | 17 s, at the 24 GB/s of its best 4 s | 38 / 51 / 69 | **Slow machines.** 94% of the bytes took 24 s. In seconds 26 to 46, six machines with 1.4 to 2.3 cores stolen held 59% of all waiting puts, while the median machine wrote 2 MB/s. Four of them received 84 to 121 MB/s and logged 27 to 72. |
| Repair a destroyed rack under 15,000 real-size operations a second: 32 GB | About 2 s at that rate, after `node lost` at second 2 | 8 / 11 / 15 | Slow machines, with 1.3 cores stolen against 0.5, and 14% more data. At second 29 a working node was marked down, and copying resumed until second 38. |
| 20,000 clients start at once | One round trip to a monitor | Read p99 is 1.4 to 1.8 s in the first 5 s, at any small-object rate | Not measured. Five monitors serve every first map and ticket. |

## A tenth of the size

15 storage machines, 10 client machines and 2,000 clients, with 4 to 11% steal:

| Load, ops/s | Read / write p99, ms | Note |
|---|---|---|
| 200,000 | 59 / 182 | Meets the SLO at 5 times the full size's rate per core; 98 us an operation in the nodes |
| 280,000 | **193** / 475 | The probe loses 1% at about 330,000/s |
| 120,000, uncached | 44 / 156 | At 40,000, the nodes of one machine with 2.1 cores stolen were marked down 13 times |
| Real sizes, uncached, 3,000 | **145** / 279 | |
| The same, 8,000 | **Timeouts** | 1.6% of the operations fail; the probe loses 6% at 7,000/s |

## Conclusions

| Observation | Evidence | Remedy |
|---|---|---|
| The tail sets the headline rate, not the throughput. | Throughput is within 1.6 times the limit, but only a quarter of the limit meets the SLO, with 20 to 65% of the cores idle. | Move the slow machines' work. |
| Reads avoid a slow machine, and writes cannot. | At 1,000,000 the slowest tenth of the storage machines served a quarter as many reads as the faster half. A put spent a mean of 75 ms in its primary, and a sync took 7 ms. | Take slow nodes out of the replica sets. |
| The slowest client machines have the worst reads. | A client with its load generator uses 109 us an operation, and the probe 39. | A cheaper operation in the client |
| A real-size operation needs several round trips. | 1.8 to 2.0 sends and 1.06 handshakes. On one machine: 1.38 sends for connected clients, which read a manifest and then chunks, and 1.71 for independent ones, which first ask by datagram. | One request for a whole object |
| Nodes do three times the probe's work. | 137 us an operation against 45. Event loops wait 1.16 s a second for a core, and run for 0.78 s. The hottest functions encode and decode the list of up to 128 slow nodes in each reply. | Remove that list. |
| Small writes are amplified. | At 400,000, a machine is primary for 280 mutations a second, logs 8.9 MB and writes 16 MB to its disk. | No zero fill, and less padding |

## After slow-node avoidance and the I/O threads

Steal on real hosts depends on a machine's load, and its emulation on one machine does not. Three questions therefore needed many machines.
All runs are uncached, with a flapping rack, and no reply was wrong.

### Does the set of slow nodes oscillate?

**It did.** At a tenth of the size, the first policy marked 38 of 60 nodes slow, 87 times in a preload and 135 s of load. An idle node looked healthy, and
its load made the next one slow. At 150,000 operations a second, read and write p99 were 262 and 557 ms, against 102 and 311 for 0.4, in one run each with
12 and 6% steal. At 200,000 they were 365 and 795 ms against 7,340 and 7,537, where one client machine set the tail of 0.4.
The policy then got [a lower limit near saturation](slow-nodes.md).

### What do the changes gain at full size?

**Nothing for `video`.** [The manual](../docs/many-machines.md#results) has the latencies of commit 55e078fe and of 0.4, at 800,000 and 20,000 operations a second.
The limits above are 2 and 2.25 times those rates. On these machines the 4 KiB probe had a p99 of 129 ms at 1,100,000 exchanges a second, the
equivalent of 800,000 operations. The 667 kB probe had 587 ms at 20,000. Both already exceed the read SLO.

| Run | Nodes | Other | Steal | Idle, disk busy | Idle | Read / put in the node, ms | Read p99 of the median / 90% / last client machine, ms | Read p99 of the first 5 s, ms |
|---|---|---|---|---|---|---|---|---|
| `video`, 55e078fe | 25% | 35% | 11% | 8% | 21% | 9 / 74 | 131 / 274 / 2,196 | 1,278 |
| | 24% | 35% | 10% | 7% | 24% | 8 / 70 | 99 / 166 / 1,131 | 926 |
| | 23% | 34% | 15% | 7% | 20% | 30 / 96 | 918 / 1,278 / 5,964 | 1,786 |
| `video`, 0.4 | 25% | 36% | 9% | 8% | 22% | 5 / 56 | 69 / 124 / 1,163 | 1,933 |
| | 25% | 35% | 11% | 8% | 20% | 14 / 69 | 291 / 373 / 2,228 | 2,163 |
| | 26% | 37% | 8% | 7% | 22% | 4 / 51 | 53 / 72 / 2,720 | 2,195 |
| `video-real`, 55e078fe | 10% | 23% | 7% | 4% | 56% | 1.3 / 31 | 188 / 283 / 2,458 | 381 |
| `video-real`, 0.4 | 9% | 22% | 10% | 4% | 55% | 1.4 / 41 | 328 / 512 / 2,081 | 926 |

- **The machines are too busy to give up a fifth of the nodes.** Event loops wait for a core twice as long as they run. The leader marked nodes slow 411 times in
  the preload and three runs, 115 times in exchange for another node. About 110 were slow after the first preload, so the lower limit near saturation came late or not at all.
- **The last client machines were last because of steal:** 1.3 to 1.8 cores, against 0.2 to 0.6 for the others. No change to the servers helps them.
- **`video-real` still takes 1.86 sends and 1.04 handshakes** for an operation, and the nodes' CPU time has not fallen.
- **Start-up** is still far from 500 ms for `video`, although a run has a third fewer requests to the monitors.

### Is the flag the cause?

Commit 55e078fe ran on 45 storage and 30 client machines, at the same rate per machine, with three values of `monitor.max_slow_node_percent`. The four variants
alternated for 24 s each; time ran out before the last two runs. Steal was 13 to 20%. Each cell lists the runs in order, in ms.

| Variant | Median client machine: read p50 | Its read p99 | Its write p99 | Read p99 of all clients | Epochs |
|---|---|---|---|---|---|
| 0.4 | 7.6, 6.8, 5.3 | 47, 38, 33 | 287, 211, 328 | 680, 69, 55 | 30, 29, 38 |
| 0% | 9.3, 7.2, 6.3 | 55, 45, 47 | 238, 244, 373 | 109, 1,245, 70 | 27, 35, 33 |
| 5% | 7.4, 6.0 | 48, 38 | 236, 207 | 836, 60 | 46, 41 |
| 20%, the default | 10.1, 6.2 | 73, 34 | 340, 172 | 2,753, 62 | 119, 58 |

The default had both the worst run, with many changes of the flag, and the best write p99, with few. With no flag, reads were 6 to 22% slower than those of 0.4 at the
median, at slightly higher steal; that was not examined. A read p99 above 600 ms came from the last client machines, in every variant.

The default stays at 20%, because 5% cannot remove the slow tenth for which [the flag was built](slow-nodes.md), and two runs decide nothing.
The guess that a stall share can tell a slow machine from a busy one was wrong near saturation. The next attempt should use the machines' idle time, and
not mark nodes during a burst such as a preload or a start-up.

### Does a limit that follows the upper quartile stop the marking in bursts?

**It marks two fifths fewer nodes, and the medians are near those of 0.4.** That needs steal that depends on load, so three variants alternated on 45 storage and 30 client machines,
at 300,000 operations a second for 22 s, with 9 to 13% steal. Latencies are in ms from second 10, and the first three columns are those of the median client machine.

| Variant | Read p50 | Read p99 | Write p99 | Read p99 of all clients | Marked slow | Working nodes marked down |
|---|---|---|---|---|---|---|
| 0.4 | 5.2, 4.7, 5.6 | 42, 29, 35 | 332, 186, 311 | 67, 99, 95 | | 6, 6, 1 |
| Moving mean of the median, 77e3505f | 7.3, 6.8, 5.9 | 42, 37, 32 | 188, 172, 141 | 152, 209, 44 | 33, 33, 31 | 0 |
| [Upper quartile](slow-nodes.md#bursts), e1a97371 | 6.5, 5.4, 4.9 | 37, 32, 29 | 203, 166, 150 | 79, 934, 61 | 18, 23, 19 | 0 |
| The same, each event loop pinned to a core | 5.8, 5.9 | 36, 40 | 274, 328 | 240, 44 | 31, 34 | 0 |

The p99 of all clients follows the steal of the last client machines, which lost over two cores in each run above 200 ms.

Event loops wait for a core twice as long as they run, although one core of four is idle. The guess was that the kernel wakes them on a busy core.
Pinning cut that wait by a fifth, and raised the write p99. The tunnel's two processes take 1.1 cores at a higher priority than the nodes, so
they preempt the loops wherever those run.

## With single-request reads, segment reuse and erasure coding

### What bounds a zone failure, and the conversion of a pool?

On one machine, 32,768 pgs peer through monitors that share cores and a disk with the nodes, and encoding shares one disk with the reads.
Both therefore ran on 45 storage and 30 client machines first, once each, at commit 8def6499.

- **The zone failure held.** At 130,000 operations a second no operation failed, and the longest stall was 2.5 s for a kill and 2.6 s for a cut-off.
- **The conversion was not paced.** It encoded 14 of 17 GB in 6 s, and write p99 rose from 213 to 1,835 ms. Each node had three foreground puts a second, too few for the pacer to see,
  and the delay arose at the shards' holders. Background work now starts slowly, and also watches its own delay.

### What do the changes gain at full size?

The required figures are defined on setup F, where the tunnel costs five times as much for each operation as at a tenth of the size.
[A table below](#earlier-latencies-at-full-size) has the `video` latencies of commit 476eca68 and of 0.4. For `video-real`, read p99 was 1,884, 1,835 and 2,081 ms, with 630, 628 and 3 failures, against
434, 582 and 614 ms and none. On the same machines, the 4 KiB probe had a p99 of 88 ms at 1,100,000 exchanges a
second, the equivalent of 800,000 operations. The 667 kB probe left 1.1% unanswered at 20,000. The limits above are still 2 and 2.25 times those rates.

| Run | Nodes | Other | Steal | Idle, disk busy | Idle | Read / put in the node, ms | Read p99 of the median / 90% / last client machine, ms | Marked slow / down |
|---|---|---|---|---|---|---|---|---|
| `video`, 476eca68 | 24% | 32% | 8% | 6% | 30% | 2.3 / 22 | 36 / 119 / 3,047 | 180 / 0 |
| | 23% | 33% | 9% | 7% | 29% | 37 / 44 | 1,704 / 1,933 / 3,047 | 139 / 0 |
| | 23% | 34% | 8% | 7% | 27% | 4.2 / 32 | 52 / 118 / 9,962 | 263 / 1 |
| `video`, 0.4 | 24% | 34% | 11% | 7% | 25% | 2.3 / 30 | 39 / 106 / 1,704 | 0 / 4 |
| | 24% | 34% | 10% | 6% | 26% | 3.3 / 33 | 36 / 103 / 1,589 | 0 / 4 |
| | 24% | 34% | 9% | 7% | 26% | 1.9 / 26 | 33 / 92 / 1,311 | 0 / 5 |
| `video-real`, 476eca68 | 8% | 18% | 10% | 3% | 61% | 1.2 / 30 | 117 / 266 / 17,039 | 28 / 0 |
| | 9% | 18% | 11% | 4% | 57% | 1.3 / 31 | 120 / 203 / 17,302 | 47 / 0 |
| | 8% | 18% | 12% | 3% | 58% | 1.3 / 34 | 130 / 356 / 9,830 | 53 / 0 |
| `video-real`, 0.4 | 7% | 18% | 10% | 3% | 62% | 1.1 / 27 | 166 / 410 / 2,916 | 0 / 1 |
| | 7% | 18% | 10% | 3% | 61% | 1.2 / 40 | 186 / 598 / 7,078 | 0 / 1 |
| | 7% | 19% | 11% | 3% | 60% | 1.3 / 51 | 197 / 500 / 7,733 | 0 / 0 |

- **The last client machines are saturated.** They lose 2.1 to 2.7 of their four cores, and one of 100 is enough to set the overall p99. No change to the servers helps them.
- **With real sizes, such a machine collapsed.** It could receive about 90 of the 100 MB/s that it needed. It completed 100 to 146 of 200 operations a second, against 181 to 197
  with 0.4, and retransmitted five times as much. The median machine gained a third from [fewer round trips](round-trips.md).
- **A slow leader stalls every read.** In the second `video` run, its machine lost 2.0 to 2.8 cores for 8 s, and reads waited 2 s, probably for their leases. A leader does not yield to a faster monitor.
- **The slow flag still churned,** now without saturation: the median node had 0 to 2% stalls, and bursts of 17 to 30% filled the limit. The runs had 240 to 360 epochs, against 110.
  [The threshold now rises with the count](slow-nodes.md#bursts).
- **The nodes' CPU time has not fallen,** although they log 8.6 MB a second on each machine instead of 15.6.
- **Sends** are 1.56 for a `video-real` operation, against 1.82. A client makes only about 20 operations in such a run, so its start counts for about 0.2 of both.
- **A zone failure** marked 62 nodes slow in its first 3 s, each a further change of members.

### Do the two corrections hold at full size?

The collapse needs a client machine that loses over half of its CPU time, and only setup F has had one in every run. Commit f9743372 therefore ran there again, with 8 to 19% steal.
[The manual](../docs/many-machines.md#results) has the latencies. The 667 kB probe left 0.05% unanswered at 20,000.

| `video-real` | Nodes | Other | Steal | Idle, disk busy | Idle | Read p99 of the median / 90% / last client machine, ms | Sends |
|---|---|---|---|---|---|---|---|
| f9743372 | 9% | 18% | 14% | 5% | 55% | 137 / 315 / 1,753 | 1.43 |
| | 9% | 18% | 16% | 5% | 51% | 184 / 365 / 1,589 | 1.45 |
| | 8% | 18% | 12% | 4% | 58% | 135 / 365 / 5,898 | 1.44 |
| 0.4 | 7% | 18% | 17% | 3% | 54% | 303 / 1,262 / 24,117 | 2.02 |
| | 9% | 19% | 19% | 4% | 50% | 401 / 1,360 / 14,680 | 1.92 |
| | 8% | 18% | 11% | 3% | 60% | 205 / 533 / 1,704 | 2.01 |

- **The receive window's correction held.** No operation failed, and this time 0.4 collapsed on its slowest client machines.
- **The limit of slow nodes [did not](slow-nodes.md#bursts).** In the killed zone's run, the three remaining monitors also lost 0.3 to 2.2 cores, and writes waited for over 5 s during 6 s. After the cut-off,
  about 150 operations a second failed for 14 s, on all client machines alike, so some pgs were stuck; the nodes' logs were not kept.
- **Small operations fail in bursts at 800,000.** One `video` run had 11,745 failures within 6 s of the step to that rate, and one of 476eca68 had 2,233. Release 0.4 had none in its three runs.
  Those in the measured window were all on one saturated client machine. The cause is unknown.

### Earlier latencies at full size

These runs had 8 to 19% steal. `video` had 3 million objects, and 20 and 25 s at its two rates. In its second run the monitor leader's machine lost most of its CPU time.
Read p99 in the first 5 s was 242, 143 and 100 ms, against 1,130, 852 and 786 for 0.4.

| Load, ops/s | Commit | Read p99 | Write p99 | Read p99 of the median client machine | SLO met | Failed in the whole run |
|---|---|---|---|---|---|---|
| `video`, 600,000 | 476eca68 | 248, 100, 61 | 344, 248, 184 | | 1 of 3 | |
| | 405c2df | 274, 81, 77 | 532, 209, 356 | | 2 of 3 | |
| `video`, 800,000 | 476eca68 | 176, 1,884, 299 | 324, 1,999, 516 | 36, 1,704, 52 | 0 of 3 | 0, 0, 2,233 |
| | 405c2df | 244, 360, 93 | 422, 606, 283 | 39, 36, 33 | 1 of 3 | 0 |
| The same, without 0.4 beside it | f9743372 | 373 | 631 | 59 | 0 of 1 | 11,745 |

| The zone is | Commit | Failed | Longest stall, s | Flap SLO met again after, s |
|---|---|---|---|---|
| Killed | 476eca68 | 0 | 8.8 | 9 |
| | f9743372 | 2,071 | Timeout | 12 |
| Cut off | 476eca68 | 0 | 6.8 | 8 |
| | f9743372 | 2,227 | Timeout | 19 |

## With one rule for slow nodes, and a shorter failover

### Do the zone failure and `video` at 800,000 still fail calls?

Both failed only on setup F: at a third of the size, a zone failure stalled for 2.6 s, and no client machine was saturated. The simulator now reproduces both, but only F can
show whether those were its causes.

**No call failed, but these machines had a third of the steal,** and 0.4 met the SLO on them too. So the runs show no regression, and do not prove the fixes.
[The manual](../docs/many-machines.md#results) has the latencies of commit 4bda95b0. The probes did not run; by the earlier ones, the limit is twice the rate of 800,000.

| Run | Nodes | Other | Steal | Idle, disk busy | Idle | Read / put in the node, ms | Read p99 of the median / 90% / last client machine, ms | Marked slow | Log, MB/s of a machine |
|---|---|---|---|---|---|---|---|---|---|
| `video`, 4bda95b0 | 31% | 34% | 4% | 3% | 29% | 2.5 / 23 | 42 / 58 / 178 | 24 | 8.5 |
| `video`, 0.4 | 29% | 36% | 3% | 3% | 29% | 2.3 / 24 | 43 / 60 / 135 | 0 | 16.0 |
| `video`, 4bda95b0 | 31% | 34% | 3% | 3% | 30% | 1.7 / 19 | 37 / 63 / 373 | 20 | 8.4 |
| From 10 s after a zone was killed | 18% | 22% | 1% | 2% | 57% | 1.3 / 10 | 27 / 32 / 156 | 51 | 4.5 |
| The same after a cut-off | 20% | 23% | 3% | 2% | 52% | 1.5 / 11 | 29 / 35 / 176 | 58 | 4.4 |

- **The last client machines are last because of steal:** 0.7 to 1.1 cores, against 0.07.
- **The nodes use 5% more CPU time than those of 0.4,** and the tunnel less, with 12 to 15% fewer packets.
- **The killed zone was down after 0.85 s, and no node logged a slow peering.** Read p99 still stayed above 1.5 s for 5 s. The remaining storage machines had half an idle core, opened 3,000 connections
  each in the first second, and dropped 21,000 datagrams in the fifth. Forty nodes were marked slow meanwhile.
- A profile of one `reckon bench` process at the rate of F is flat: 57% is the kernel, mostly wake-ups, and placement takes 4%.

## Release 0.5

### What does the release do at full size?

Four results depend on separate machines, and have no run on the final data path: `video-real`, replicated and coded; the repair of a rack
under that load; the zone kill after the change for hot keys; and 1,000 nodes with 50,000 clients.

Commit 4cce3541 ran for 8 minutes on setup F, once beside 405c2df for each load. [The manual](../docs/many-machines.md#results) has the latencies. The time did not suffice for three runs of each,
for `video` with 20,000 clients, or for a cut-off zone. On the same machines, the 4 KiB probe had a p99 of 70 ms at 1,100,000 exchanges a second, the equivalent of 800,000 operations.
The 667 kB probe had 523 ms at 20,000, and left 0.15% unanswered. The limits above are 2 and 2.25 times the rates of these runs.

| Run | Nodes | Other | Steal | Idle, disk busy | Idle | Read / put in the node, ms | Read p99 of the median / 90% / last client machine, ms | Sends |
|---|---|---|---|---|---|---|---|---|
| `video-real`, 4cce3541 | 9% | 21% | 2% | 2% | 67% | 1.2 / 18 | 98 / 121 / 2,196 | 1.35 |
| `video-real`, 0.4 | 9% | 21% | 2% | 1% | 67% | 0.9 / 17 | 135 / 193 / 795 | 1.77 |
| `video-real`, 4cce3541 | 10% | 21% | 2% | 2% | 66% | 1.2 / 17 | 98 / 133 / 369 | 1.34 |
| Coded, 10,000 a second | 10% | 19% | 2% | 1% | 68% | 3.1 / 18 | 106 / 139 / 483 | 1.54 |
| From 10 s after a zone was killed | 19% | 22% | 1% | 2% | 57% | 0.8 / 8 | 21 / 31 / 203 | 1.12 |
| 1,050 nodes, 50,000 clients, 4cce3541 | 35% | 34% | 7% | 2% | 22% | 20 / 89 | 8,520 / 9,044 / 9,437 | 1.30 |
| The same, 0.4 | 34% | 37% | 7% | 2% | 20% | 19 / 145 | Timeouts | 1.38 |

- **`video-real` met its SLO, and so did 0.4.** The median client machine gained 27%, with a quarter fewer sends. The nodes' CPU time is unchanged. The last client machines lost 0.7 to 0.9 cores, against 0.05.
  With more steal, f9743372 had read p99s of 336, 328 and 713 ms and write p99s of 492, 590 and 541 ms, against 4,162, 2,163 and 479 ms, and 2,785, 1,737 and 713 ms for 0.4.
- **A coded operation costs the nodes twice the CPU time** of a replicated one. At 20,000 a second and more steal, 476eca68 had a read p99 of 9.2 s and 2,007 failures; that was not repeated.
- **The zone kill stalled for 4.3 s,** against 6.8 s at 4bda95b0, with one run each on other machines.
- **The pacer bounds a repair.** It reached 2.4 GB/s in its second second, a tenth of a bulk load's rate, while 71% of the cores were idle and the disks were 11% busy. The least time for 10.6 GB is about 0.5 s,
  and it took 7 s. All machines finished within a second of each other, so there is no tail. The status was read after the monitors had stopped, so these runs show only that the copying ended.
- **50,000 clients on 1,050 nodes saturate these machines.** The client machines had 12% idle, against 39% with 20,000 clients, and each node's loop waited 2.8 times as long for a core as it ran.
  The run had 16 times the handshakes for each operation, and the leader marked nodes slow 359 times. The median read took about 40 ms, but 1 to 2% of the reads timed out, on all client machines alike.
  The three busiest storage machines served 1.6 times the median's reads, and took 100 to 225 ms for each against 7. The guess is that they had the hottest keys; the run did not record failures by key.
