# Results: many objects on a node

Each commit alternated three times with release 0.4 (405c2df) on a guest with 32 vCPUs. Cells have the runs in order, or the median (range); ratios are of medians.
The rows for a4c74e7f were not repeated. [Methods](../docs/performance.md#many-objects).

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
| Rebuild of 0.6 GiB under load, MiB/s | 2 times | 241, 284, 256 | 90, 83, 80 | e49ab1e7 | Met: 3.1 |
| The same of 1.8 GiB | 2 times | 186, 242, 288 | 66, 78, 78 | e49ab1e7 | Met: 3.1 |
| Listing on 300 nodes, node CPU, ms: 4,096 pgs, alone | 0.2 times | 21.3, 20.2, 19.0 | 32.7, 31.3, 33.3 | e49ab1e7 | **Missed**: 0.62 |
| 32 at once | 0.2 times | 7.58, 4.34, 4.93 | 22.7, 20.1, 20.5 | e49ab1e7 | **Missed**: 0.24; 0.14 at ccaabbf4 |
| 32,768 pgs, alone | 0.2 times | 27.0, 24.0, 25.8 | 85.7, 85.5, 87.0 | e49ab1e7 | **Missed**: 0.30 |
| 32 at once | 0.2 times | 16.3, 14.6, 14.4 | 78.0, 74.7, 75.9 | e49ab1e7 | Met: 0.19; 0.22 at ccaabbf4 |
| Idle node among 30, with 300 objects: resident MiB | Near 20 | 27.3, 27.2, 27.2 | 25.4, 25.2, 25.4 | 9c3da0e8 | **Missed**, by both |

The rebuild had [started slowly](repair-pacing.md#the-start-on-fast-links). Its rate costs latency: during the longer one, the write p99 was 201, 199 and 75 ms, against 42, 21 and 21.
The host withheld 15, 9 and 2 s of CPU time during the listings of e49ab1e7, and at most 2 s during those of 0.4.

## What stands in the way

- **Ceph.** Six [saturated event loops](results-peers.md#what-stands-in-the-way-for-4-kib) compete with 13 to 18 busy cores, at a seventh of the CPU time for each operation.
- **A listing** wakes 220 or 250 nodes, for 0.09 to 0.10 ms each. For 4,096 pgs, [processes that only receive and send](listing-cost.md#waking-a-node) take the whole required fifth.
  For 32,768 they take 0.09 times 0.4, and the rest is spread over the node's code. With 32 at once, the cost follows the wake-ups that the requests share.
- **The restart** is [replay's lookups and three shorter phases](location-table.md#the-restart-and-the-memory-again). The run of 5.2 s predates a gain of about a tenth.
- **An idle node** has 5.0 MiB of private memory, against 4.4. The rest is mapped code, which a machine's nodes share; [ordering it](process-footprint.md#ordering-the-code-rejected) was rejected.

Serial gets on those 300 nodes cost 0.07 to 0.09 ms of node CPU above idle, against 0.05 to 0.08. They had cost 0.21 to 0.33, because of [a timer](listing-cost.md#waking-a-node).

## Cached gets since release 0.1

Callgrind counted the instructions of one node of three, for 5 s of cached gets of 4 KiB with 96 in flight. Each cell is one run, divided by its 2,700 to 11,000 gets, and includes the node's timers.
`memcpy` is omitted, because callgrind counts each byte of a `rep movsb`. The commits between the releases were not bisected.

| Instructions for each get | 0.1 (b0c6e27) | 0.4 | c7680619 |
|---|---|---|---|
| Cipher and checksum | 9,680, 9,650 | 9,720, 9,780, 9,740 | 9,990, 10,310, 10,180 |
| Encoding and decoding | 2,230, 2,210 | 5,770, 6,080, 6,140 | 7,530, 8,080, 7,940 |
| Everything else | 4,390, 4,420 | 6,730, 6,970, 7,250 | 9,460, 10,630, 10,210 |
| Total over that of 0.1 | | 1.40 | 1.74 |

**Half of the growth is the codec.** `ObjectInfo` has grown from 5 fields to 13. Its size is computed seven times for each get, and all sizes together take 3,100 instructions instead of 200. Decoding takes 3,500, with 42 integers.
The other half is flat: no function has gained 600 instructions. Computing each size once would save at most a tenth of the total, and was not built.

## Not built

- **Item 1:** the row and block caches shrank, but [remain](location-table.md#design).
- **Item 2:** a lone put still takes 19 to 20 wake-ups and 10 packets; see [segment reuse](segment-reuse.md#result).
- **Item 3:** a node still has one loop.

`delete --prefix` keeps 2,000 deletions in flight: 11,177, 12,004 and 12,863 a second on 300 nodes, against 11,452, 11,503 and 10,904.
