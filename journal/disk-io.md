# Disk I/O: io_uring, direct writes and zero fill

All figures are from `store_benchmark` on one virtio disk with ext4, in a 32-core guest that other
jobs were using (load average 20 to 100). They rank the options but do not show the limits. A range
covers three alternating runs; a single number is one run.

## Disk threads against io_uring

| 4 KiB workload | io_uring | 4 threads |
|---|---|---|
| `load`, depth 256 | 28,700-33,600/s, 12.7-13.8 us CPU | 28,000-35,000/s, 12.3-14.1 us |
| `load --depth 1`, p50 | 330, 422 and 3,246 us | 314, 345 and 1,172 us |
| `read --uncached`, depth 256 | 37,500-50,900/s, 19-24 us CPU | 20,800-26,700/s, 34-51 us |

We expected io_uring to save a thread wake-up on writes. It does not: the kernel passes a buffered
`RWF_DSYNC` write to a worker thread. It is the default for its read depth. `fio` reached 77,400
direct reads/s in the same minute, so one loop gets 48-66% of the disk and is limited by its CPU.
Records are not page-aligned, so an uncached 4 KiB object is one request of about 7 kB.

Both backends first try `preadv2(RWF_NOWAIT)`, which answers a cached read with no handoff: 5.1 us
per 4 KiB object and 3.3 us for the stat of a 1 MiB object, including the benchmark's key generation
and comparison. We had assumed that a miss was free. It starts its own device request, and the
notifications were 16% of the profile. Skipping the probe while 8 operations are queued raised
uncached reads from 31,000/s to 41,000/s.

## Direct against buffered writes

| Workload | Buffered | Direct |
|---|---|---|
| 1 MiB, depth 32 | 191-216/s, 3,760-4,190 us CPU | 340-382/s, 530-600 us |
| 4 KiB, depth 256 | 52,300/s, 16.5 us CPU | 47,100/s, 15.1 us |
| 4 KiB puts on 6 nodes, 512 in flight | 22,400-24,500/s, 140-162 us of node CPU | 20,800-34,700/s, 114-131 us |
| The same, 1 in flight, p50 | 2.3-3.3 ms | 2.0-2.9 ms |

On an idle machine, with `load --direct-write-size 1` against the default:

| 4 KiB appends | Buffered | Direct |
|---|---|---|
| Depth 1 | p50 185-314 us, p99 1.0-1.2 ms, 176-248 us CPU | p50 202-240 us, p99 1.5-2.5 ms, 131-138 us |
| Depth 16 | 19,100-21,400/s, 28-32 us CPU | 25,500-30,600/s, 14-20 us |
| Depth 256 | 59,400-62,400/s, 13.0-13.5 us CPU | 61,100-77,000/s, 9.4-11.9 us |

At depth 1, padding to pages makes half of a direct log garbage, so compaction runs during a pure load.

The cost of a buffered write is mostly the allocation of page cache, which is slow in this guest.
Large objects are written directly. Small ones stay buffered outside a bulk load, because 90% of operations are reads
and a direct write sends the first read of every object to the disk. `store.direct_write_size`
moves the threshold. In a later pair of runs, 1 MiB appends reached 426 MiB/s and `fio` with one
durable 8 MiB write in flight reached 565 MiB/s.

Reusing batch buffers cut the loop's CPU per 1 MiB append from 665-693 us to 436-508 us.

## Bulk loads

On a Zen 5 guest, saturated 4 KiB puts on six nodes took 120 and 124 us at 55,300 and 56,800/s
through the page cache, and 71 and 78 us at 62,400 and 67,600/s without it. Allocating pages was up
to 20% of the profile, and it precedes each disk write. Always writing directly would send the first
read of every object to the disk. A limit on the write rate would do that to a load of overwrites and
reads, whose compaction alone exceeds any useful limit. So a busy log spends a budget of 256 MiB,
each read restores 64 KiB, and the log writes directly while the budget is exhausted. The cost is
that most of a bulk load is not cached afterwards. `video` at 400,000 ops/s on 12 nodes, preload
included, still read nothing from the disk. The `put` benchmark's warm-up grew from 1 to 3 s, so that
it reports the sustained rate.

| Rejected on the same guest | Result |
|---|---|
| Several log writes in flight | Not built. Six `fio` writers append 1,086 MiB/s with one durable 512 KiB write each, and 752 MiB/s with two of 256 KiB. |
| Direct reads of the exact size | Not built. `fio` reads 79,000/s of 4,608 bytes, 92,000/s of 8 KiB and 113,000/s of 4 KiB. |
| At most 32 reads in the ring, so that submission never waits for the device's queue | Uncached get 58,000 and 72,000/s against 76,000 and 80,000/s. Presumably refilling after each completion loses the batching. |
| `IORING_SETUP_COOP_TASKRUN` | Uncached get 72,000 and 74,000/s against 71,000 and 75,000/s. No change at depth 1. |
| Running the kernel's write worker on the loop's core | Depth-1 put p50 1.09 ms against 1.07 and 1.17 ms. |
| Zero fill of 2 MiB at a time | Depth-1 put p99 1.23 and 1.46 ms against 1.34 and 1.42 ms; p99.9 12 ms against 1.6 ms. |
| Submitting the primary's write after its sends | Depth-1 put p50 0.79 and 0.90 ms against 0.73 and 0.81 ms. |
| Direct writes at depth 1 | p50 0.84 ms against 1.07 and 1.17 ms, but a put then takes 8 KiB of log and its first read goes to the disk. |

## Zero fill

The first write to a preallocated block converts its extent, so the sync also writes metadata: a
durable 4 KiB write took 378 us in `fio`, against 138 us on a written block. Zeroing whole segments
would double the device writes, and recycling segments helps only after compaction and makes stale
records possible. Instead the log appends 256 KiB of zeros to an occasional write, and only while
batches average under 16 KiB. The depth-1 p50 was 616, 719 and 2,409 us without this, and 330, 422
and 3,246 us with it. A saturated log writes no zeros: 4,290-4,360 bytes per 4 KiB append, index
included.

[segment-reuse.md](segment-reuse.md) replaced the zero fill.
