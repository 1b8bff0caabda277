# Results: growing a pool online

One machine with 32 AMD EPYC cores and one disk; [scale.md](../docs/scale.md#growth) has the commands. 1d25e4ec was measured before a rebase.

| Figure | Required | Measured | Before | Commit | State |
|---|---|---|---|---|---|
| 60 to 600 nodes with a flapping rack: failures | None | 0 of 1.7 million, one run | 0 | 1d25e4ec | Met |
| Read p99, ms | 100 | 82 | 737 | | Met |
| Write p99, ms | 500 | 934 | 1,540 | | **Missed** |
| Fullest node, after `map balance` | 1.1 | 1.05 | 1.07 | | Met |
| Data moved by a doubling | Half | 47.5%, one run | | 5b7e61e0 | Met |
| Bulk load: failed puts, of 225,000 | None | 0, 0 | dd961bf7: 42,657 (29% steal), 4,382, 5,612 | 1d25e4ec | Met |
| Nodes that it uses | All within 60 s | 281, 365 after 45 s | 570, 600, 600 | | **Missed** |
| 4,096 buckets: write p99 of a rack failure, ms | No effect | 14 to 34, one run | 12 to 47 | 1ff8fdad | **Missed** |
| Idle leader, 3,840 nodes | 50% | 41.3, 43.8, 43.4 | dd961bf7: 59.6, 67.7, 66.1 | 1ff8fdad | Met |
| Power-on, s | Half of 405c2df | 8.0; earlier 8.9, 7.2, 6.8 | 405c2df: 9.3, 6.6, 10.6 | 1ff8fdad; 52228de3 | **Missed** |

## Where the time of growth goes

It took 330 s. A split costs about 26 ms of CPU time, by the difference between busy and quiet intervals, so the 31,744 splits need at least 31 s on the nodes' 26 cores. Half were done after 205 s, 90% after 290 s and the last after 316 s.
The last ones waited for nothing but their turn. Ranges are over intervals of 5 s, and each latency is the p99 of an interval's worst second.

| Phase | Cores: user, kernel, steal, % | Map writes/s | Handshakes/s | Requests/s that wait for peering | Read, ms | Write, ms |
|---|---|---|---|---|---|---|
| 540 nodes join, 30 s | 28-36, 29-33, 13-20 | 420-1,500 | 1,200-7,600 | 225-1,267 | 42-3,342 | 1,671-5,898 |
| Splits, 286 s | 15-43, 17-29, 0-32 | 160-610 | 320-5,800 | 0-70 | 34-803 | 141-770 |
| The rack is back, 13 s | 22-28, 19-23, 0 | 0-73 | 1,900-2,200 | 17-20 | 2-8 | 37-54 |
| `map balance`, 6 s | 29, 25, 0 | 39 | 1,940 | 46 | 238 | 508 |

Requests above 500 ms spent 78% of their time on their own or a replica's disk, and 8% on peering. During the splits the cores were about half idle: the leader trades their duration, 90 s before, for latency.

## What stands in the way

- **The write p99 of growth.** The joins have the worst seconds, and nothing paces them. Each moves data at once, and makes every node write its map, all on one disk and with the cores 75 to 85% busy or stolen. Admitting nodes gradually is not built.
- **The spread of a bulk load.** The load alone nearly saturates the disk: in one run its write p99 reached 4 s in 15 s without any split or copy. Before, the splits won and puts failed; now they [yield](autoscaling.md#pacing-by-latency). [MON-81](bugs/MON-81.md) is open.
- **4,096 buckets.** After the [redesign](empty-pgs.md) they add 4% to the nodes' CPU time, but 0.45 ms to each node's first epoch: 10 ms of all shared cores, half of the rise.
- **Power-on.** After the [redesign](empty-pgs.md#results), the nodes use 119 to 143 s of CPU time, or 4.6 to 5.5 s on their cores. Half of 405c2df's median is 4.65 s. The profile is flat: connections, seals and stages for each pg.

**Not built or not measured:** three monitors do not carry 10,000 synthetic nodes, so no zone failure was measured there. The fullest node needs `map balance`.
