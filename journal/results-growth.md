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
| 4,096 buckets: write p99 of a rack failure, ms | No effect | 14 to 34, one run | 12 to 47 | 1ff8fdad | **Missed** |
| Idle leader, 3,840 nodes | 50% | 41.3, 43.8, 43.4 | dd961bf7: 59.6, 67.7, 66.1 | 1ff8fdad | Met |
| Power-on, s | Half of 405c2df | 8.0; earlier 8.9, 7.2, 6.8 | 405c2df: 9.3, 6.6, 10.6 | 1ff8fdad; 52228de3 | **Missed** |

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
- **4,096 buckets.** After the [redesign](empty-pgs.md) they add 4% to the nodes' CPU time, but 0.45 ms to each node's first epoch: 10 ms of all shared cores, half of the rise.
- **Power-on.** After the [redesign](empty-pgs.md#results), the nodes use 119 to 143 s of CPU time, or 4.6 to 5.5 s on their cores. Half of 405c2df's median is 4.65 s. The profile is flat: connections, seals and stages for each pg.

**Not built or not measured:** three monitors do not carry 10,000 synthetic nodes, so no zone failure was measured there. The fullest node needs `map balance`.
