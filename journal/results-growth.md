# Results: growing a pool online

One machine with 32 AMD EPYC cores and one disk; [scale.md](../docs/scale.md#growth) has the commands.

| Figure | Required | Measured | Before | Commit | State |
|---|---|---|---|---|---|
| 60 to 600 nodes with a flapping rack: failures | None | 0 of 1.2 million, one run | 0 | 8e9e3bf5 | Met |
| Read p99, ms | 100 | 45 | 1d25e4ec, with up to 32% steal: 82 | | Met |
| Write p99, ms | 500 | 188 | 934 | | Met |
| Fullest node, after `map balance` | 1.1 | 1.07 | 1.05 | | Met |
| Data moved by a doubling | Half | 47.5%, one run | | 5b7e61e0 | Met |
| Bulk load: failed puts, of 300,000 | None | 0, 0, 0 | 1d25e4ec: 0, 0 | 8e9e3bf5 | Met |
| Nodes that it uses | All within 60 s | 600 after 8, 3 and 3 s | 281, 365 after 45 s | | Met |
| 4,096 buckets: write p99 of a rack failure, ms | No effect | 14 to 34, one run; not measured after 1193b414 | 12 to 47 | 1ff8fdad | **Missed** |
| Idle leader, 3,840 nodes | 50% | 39, 36, 37 | dd961bf7, the busiest monitor: 60, 68, 66 | 750e63bf | Met |
| The same at 10,000 nodes | Goal: 50% | 79, 89 | They did not come up | 750e63bf | Goal missed |
| Zone failure at 3,840 nodes: marked down; every pg active after a further, s | Measured | 0.97, 0.96, 0.97; 13.9, 10.1, 11.5 | 52228de3: 2.3; 17, as the operator saw it | 750e63bf | Met |
| The same at 10,000 nodes | Measured | 1.14, 1.07; 29.4, 35.2 | | 750e63bf | Met |
| Power-on, s | Half of 405c2df | 7.3, 8.6, 7.2 | 405c2df, alternately: 6.7, 6.2, 5.8 | 862ef16a with e439418a, 1193b414, faedf722 | **Missed** |

The runs of growth and of the bulk load precede the faster growth of the [repair window](repair-pacing.md), and were not repeated with it. The whole run has no counterpart of the earlier build on the same machine.

## The joins

`growth --autoscale --join-only` ran three times with each build, alternately on one idle machine, with the later script. A sync took 0.2 to 0.3 ms before each run, and steal was at most 7% of any 5 s.
No operation failed. [The redesign](node-joins.md) trades the duration of the joins for latency.

| Build | 540 nodes join in, s | Read p99, ms | Write p99, ms | Worst second's write p99, ms | Map writes/s |
|---|---|---|---|---|---|
| 862ef16a | 19, 22, 21 | 121, 680, 623 | 1,343, 2,589, 2,490 | 2,359, 3,473, 4,391 | 730-2,160 |
| 8e9e3bf5 | 69, 71, 69 | 26, 26, 26 | 184, 162, 154 | 418, 356, 401 | 110-890, splits included |

## Where the time of growth goes

The run at 8e9e3bf5 took 231 s. A split costs about 26 ms of CPU time, by the difference between busy and quiet intervals of an earlier run, so the 31,744 splits need at least 31 s on the nodes' 26 cores. Half were done after about 130 s, 90% after 195 s and the last after 211 s.
The last ones waited for nothing but their turn. Ranges are over intervals of 10 s, and each latency is the p99 of an interval's worst second. Steal was at most 1%.

| Phase | Cores: user, kernel, % | Map writes/s | Handshakes/s | Requests/s that wait for peering | Read, ms | Write, ms |
|---|---|---|---|---|---|---|
| 540 nodes join, 69 s | 27-42, 13-27 | 110-680 | 1,000-4,400 | 14-54 | 20-221 | 223-446 |
| The other splits, 142 s | 25-36, 19-26 | 350-540 | 2,000-5,700 | 2-29 | 53-244 | 135-410 |
| The rack is back, 15 s | 18, 15 | 0 | 700 | 6 | 12 | 93 |
| `map balance`, 6 s | 29, 25 | 56 | 2,100 | 44 | 319 | 414 |

The cores were about half idle. The joins wait for the 2 s between batches, and the splits for the limit of one parent for two nodes in each second. The SLO holds for the run, but not for the reads of every second.

## What stands in the way

- **The latency of a bulk load,** for which nothing is required. Its write p99 was 1,819, 1,704 and 1,835 ms. [Spreading](autoscaling.md#spreading-a-new-pool) costs 1.1 to 1.4 s in the first seconds. The worst seconds, with 2.7 to 4.4 s, come after 30 s and are
  spent on the one disk. A pool that was created with 2,048 pgs, and never split, had 754 ms in the last of its 40 s (one run), so the later splits are probably part of that.
- **4,096 buckets.** They added 0.45 ms to each node's first epoch: 10 ms of all shared cores, half of the rise. An epoch now [skips the unaffected pools](empty-pgs.md#pools-in-an-epoch), which leaves at most 0.14 ms in
  `map_benchmark`. The rack failure has not been measured since: two runs reached their limit of 210 s, because the new pgs took 111 and 130 s to become healthy.
- **Power-on.** After the [redesign](empty-pgs.md#results), the nodes use 120 to 154 s of CPU time, or at least 4.6 s on their cores. Half of 405c2df's median is 3.1 s, and the nodes have joined only after 1.9 to 2.4 s. No cost exceeds a sixth of the profile.
- **The idle leader at 10,000 nodes.** Each heartbeat is one TCP read and write, ten times a second for each node ([profile](monitor-load.md#10000-nodes)).

**Not built or not measured:** the return of a zone of 10,000 synthetic nodes. The fullest node needs `map balance`.
