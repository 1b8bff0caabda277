# Results: many objects on a node

Each commit alternated three times with release 0.4 (405c2df) on a guest with 32 vCPUs. Cells have the runs in order, or the median (range); ratios are of medians.
A star marks a run from which the host withheld over 2 vCPUs. The rows for a4c74e7f were not repeated. [Methods](../docs/performance.md#many-objects).

| Measure | Required | Measured | 0.4 | Commit | Result |
|---|---|---|---|---|---|
| Uncached get at 47 million: CPU, us | 0.35 times | 29 (27-49) | 101 (96-157) | a4c74e7f | Met: 0.29 |
| Its disk reads | 1.05 | 1.00 (1.00-1.01) | 1.86 | a4c74e7f | Met |
| Mixed throughput at 47 over 1.5 million | 0.8 | 81,000 (47,000-103,000) over 96,000 (74,000-113,000) | | a4c74e7f | Met: 0.84; uncached 0.91 |
| Memory for each object, bytes | 32 | 26.8, 26.8, 27.0 | | 2498cb05 | Met |
| Cold restart at 47 million, s | 5 | 4.4 (3.7-5.2) | 5.5 (5.0-6.0) | a4c74e7f | Met in two of three runs |
| The same, on a loaded guest with only the index on disk | 5 | 2.9, 3.1, 3.8 | | 2498cb05 | Indicative |
| Log bytes of a 4 KiB put | 26,000 | 23,636, 23,019, 23,382 | 46,771, 46,782, 46,858 | ccaabbf4 | Met |
| 4 KiB get / put [over Ceph](results-peers.md) | 4 / 3 | 3.3 / 2.8; 2.5 over Ceph's best runs | | 37ef734d | **Missed** |
| Scrub, objects a second, on a loaded guest | 10 times | 32,244, 28,662, 28,786 | 1,422, 1,428, 1,445 | 9c3da0e8 | Met: 20 |
| Rebuild under load, MiB/s | 2 times | 113, 84\*, 31\* | 84, 62, 58 | ccaabbf4 | **Missed**: 1.37 |
| Listing on 300 nodes, node CPU, ms: 4,096 pgs, alone | 0.2 times | 27.3, 28.6, 30.1\* | 39.4, 44.3\*, 41.7 | ccaabbf4 | **Missed**: 0.69 |
| 32 at once | 0.2 times | 4.95, 4.34, 9.19\* | 30.1, 35.5\*, 37.3 | ccaabbf4 | Met: 0.14 |
| 32,768 pgs, alone | 0.2 times | 36.3, 34.8, 98.0\* | 94.4, 96.0\*, 87.7 | ccaabbf4 | **Missed**: 0.38 |
| 32 at once | 0.2 times | 19.9, 16.5, 32.4\* | 89.6, 90.0\*, 82.4 | ccaabbf4 | **Missed**: 0.22 |
| Idle node among 30, with 300 objects: resident MiB | Near 20 | 27.3, 27.2, 27.2 | 25.4, 25.2, 25.4 | 9c3da0e8 | **Missed**, by both |

## What stands in the way

- **Ceph.** Six [saturated event loops](results-peers.md#what-stands-in-the-way-for-4-kib) compete with 13 to 18 busy cores, at a seventh of the CPU time for each operation.
- **A listing** still wakes 70 to 85% of the nodes, for about 0.12 ms each. With 32 at once, it costs a sixth of that. The larger pool adds 8 to 15 ms, so a node's cost still depends on its pgs. [The redesign](listing-cost.md) lists alternatives.
- **The rebuild** made 213 MiB/s (183-225) against 72 at 10580c05. Since then the [pacer](repair-pacing.md) starts slowly, because its first version raised the write p99 to 1.8 s. Its window grows for 5 s, which is the whole of this rebuild of 580 MiB.
  That is the likely cause; it was not isolated, and a longer rebuild was not measured.
- **The restart** is [replay's lookups and three shorter phases](location-table.md#the-restart-and-the-memory-again). The run of 5.2 s predates a gain of about a tenth.
- **An idle node** has 5.0 MiB of private memory, against 4.4. The rest is mapped code, which a machine's nodes share; [ordering it](process-footprint.md#ordering-the-code-rejected) was rejected.

Not traced: serial gets on those 300 nodes cost 0.21 to 0.33 ms of node CPU above idle, and 1.02 with steal, against 0.05 to 0.08.

## Not built

- **Item 1:** the row and block caches shrank, but [remain](location-table.md#design).
- **Item 2:** a lone put still takes 19 to 20 wake-ups and 10 packets; see [segment reuse](segment-reuse.md#result).
- **Item 3:** a node still has one loop; no bisection is recorded.

`delete --prefix` keeps 2,000 deletions in flight: 11,760, 11,938 and 6,875\* a second on 300 nodes, against 10,284, 3,342\* and 8,660.
