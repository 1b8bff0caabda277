# Results: real object sizes

The customer's mean object has 667 kB. Each commit alternated with release 0.4 (405c2df) or Ceph, on setup F or a guest with 32 vCPUs, with defaults and every
reply verified. Cells list the runs in order, and ratios are of medians. For dd961bf7, the host withheld 36 and 68 s of CPU time in the third pair, and at most 3 s in the others; a 4 KiB sync took 0.3 to 0.4 ms.
Ceph's first run also had steal.

| Measure | Required | Measured | 0.4 | Commit | Result |
|---|---|---|---|---|---|
| Uncached `video-real` on setup F at 20,000 ops/s while a rack flaps: read p99, ms | 250 | 174, 127 | 201 | 4cce3541 | Met with 2% steal; [**missed**](where-the-time-goes.md#release-05) by f9743372 with 14% |
| Its write p99, ms | 500 | 246, 197 | 303 | 4cce3541 | Likewise |
| Node CPU of an uncached get, us per MiB | 0.6 times | 1,391, 1,320, 1,622 | 1,260, 1,306, 1,190 | dd961bf7 | **Missed**: 1.10 |
| Node CPU of a replicated put, us per MiB | 0.6 times | 4,787, 4,391, 6,325 | 5,295, 5,629, 7,086 | dd961bf7 | **Missed**: 0.85 |
| Cached gets of one process, GB/s | 8 | 8.04, 8.55, 4.12 | 4.86, 4.45, 2.97 | dd961bf7 | Met in two of three runs |
| Replicated puts of one process, tmpfs, MiB/s | 2 times | 1,420, 1,473, 943 | 1,031, 1,108, 797 | dd961bf7 | **Missed**: 1.38 |
| Sends for each operation, setup F | 1.2 | 1.35, 1.34 | 1.77 | 4cce3541 | **Missed** |
| Small put p99 beside saturating large puts, ms | 20 | 37, 36, 14 | 72, 91, 78 | dd961bf7 | **Missed** in two of three runs |
| 1 MiB cached gets a second, over encrypted Ceph | 1.5 times | 10,902, 10,940, 10,765 | Ceph: 6,405, 8,733, 8,772 | 37ef734d | **Missed**: 1.25 |
| 1 MiB puts a second on tmpfs, likewise | 2 times | 2,210, 2,394, 2,516 | Ceph: 1,528, 1,724, 1,788 | 37ef734d | **Missed**: 1.39 |

[The manual](../docs/performance.md#large-objects) has one stream of 1 GiB through each interface. Puts take 547 to 601 MiB/s in all four.

## What stands in the way

| Miss | Obstacle | Redesign |
|---|---|---|
| Latency on F with steal | The slowest client machines lose over half of their cores and set the p99. The median machine had 135 to 184 ms, and the nodes' machines were over half idle. A bare 667 kB probe left 0.05% unanswered at that rate. | [Round trips](round-trips.md), [full size](where-the-time-goes.md#do-the-two-corrections-hold-at-full-size) |
| CPU time | The cipher, TCP and the disk alone take 0.68 and 0.61 of release 0.4's total. Handoffs took back what the removed passes saved. | [I/O threads](io-threads.md), [turns at the loop](loop-threads.md#what-stands-in-the-way) |
| Puts on tmpfs | The loops are now half idle instead of over 90% busy. `fallocate` takes 27% of the nodes' CPU time there, one segment at a time, while Ceph overwrites allocated pages. | [The same](loop-threads.md#what-stands-in-the-way) |
| Gets against Ceph | At 9,000 a second, 25 of 32 vCPUs were busy, half of them in the load generator, which verifies each reply. | [The same](loop-threads.md#what-stands-in-the-way) |
| Sends | Without faults they are 1.29: 0.11 for the clients' starts, 0.13 for chunks and 0.05 for redirected datagrams. Long-lived clients need 1.07. | [Sends by cause](round-trips.md#sends-by-cause) |
| Small puts | A put waits for the slowest of three writes on one shared disk, where fio's own 4 KiB write has a p99 of 15 ms beside large ones. Pauses lowered the median from 18 to 4.4 ms. | [Pauses](head-of-line-blocking.md#pauses-between-large-puts) |

## Not built

- **Item 1:** connections have no permanent threads. A pool takes their steps while the loop is busy, and checksums follow the decryption instead of sharing its pass.
- **Item 2:** one request returns up to 4 MiB, not a whole object, and no connection opens beside a datagram. [Reasons](round-trips.md#not-built).
- **Item 3:** large data is not written ahead of an ordered reference. That was [assessed](head-of-line-blocking.md#a-closed-loop-collects-at-one-primary), not measured.
- **Item 4:** [segments are reused](segment-reuse.md), but that did not decide whether the disk throttles only new blocks. Reuse caused [STORE-50](bugs/STORE-50.md).
