# Huge pages for direct I/O

Figures are from an idle 32-vCPU guest with one virtio disk, six nodes and 96 requests of 1 MiB in
flight, in three alternating runs.

## Problem

Puts seemed to saturate the disk, because fio was no faster. Both used ordinary pages. A MiB of those
needs up to 256 scatter-gather entries, and this disk takes 254 in a request. On a busy guest, single
runs of fio with 8 MiB requests appended 1,682 MiB/s and overwrote 1,600 from ordinary pages, and 2,690
and 3,436 from huge pages.

| Option | Without | With | Decision |
|---|---|---|---|
| Log batches in huge pages, puts/s over 3 s | 443, 439, 437 | 838, 736, 740 | Chosen |
| Also keeping the spare buffers of a busy log | 838, 736, 740 | 883, 643, 694 | No gain |
| A pool of huge pages for direct reads, gets/s over 2 s | 2,133, 2,010, 2,026 | 2,424, 2,306, 2,422 | Chosen |
| Segments of 256 MiB, created early, in an empty store; MiB/s beside small puts | 720, 654, 680 | 212, 296, and an aborted run | Rejected |
| jemalloc's `thp:always`, on a busy guest | 482, 486 | 1,165, 995 | Rejected: it applies to every allocation of a small node |

Recycled segments and a second log were not built.

## The gain holds only for bursts on this disk

Over 20 s, Reckon made 288, 326 and 294 puts/s, and Ceph 256, 331 and 332. Two seconds of fio directly
afterwards allowed 1,404 to 1,658. On another guest, six writers of 8 MiB peaked at over 4,400 MiB/s, but averaged 1,091 MiB/s over
11 s of appends and 1,459 over 12 s of overwrites. `compare.py` therefore runs fio for as long as the load.

## What limits a put

Puts reached 28% of that rate of fio, so we suspected the window, the single write in flight, or the creation of
segments. The device's MiB/s in consecutive intervals of 2 s, on a Zen 3 guest, showed another cause:

| Writer | MiB/s |
|---|---|
| Reckon | 2,334, 1,608, 393, 391, 354, 422, 408, 410 |
| Reckon with a window of 64 MiB | 1,897, 2,305, 440, 441, 434 |
| fio, appending 30 GiB | 3,350, 1,281, 2,994, 1,591, 438, 742, 447, 376, and then 304 to 530 |
| fio, overwriting those files at once | 364, 424, 412, 1,488, 2,462, 1,804 |
| Ceph | 154, 451, 507, 520, 462 |

The host probably has a write cache, and throttles the guest once that is full. A limit measured on 2.3 GiB never
fills it. `compare.py` now also reports the device's rate at the end of a load.

Runs of 1 s stay within that cache. In three rounds, in MiB/s of the device:

| Writer | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| fio, six durable appends of 2 MiB | 3,358 | 2,023 | 1,931 |
| Reckon (kept) | 3,045 | 2,175 | 2,016 |
| The next segment created when the current one starts | 2,514 | 2,001 | 2,121 |
| Segments of at least 128 MiB | 2,100 | 903 | 1,185 |
| Those, and a window of 16 MiB | 1,815 | 1,335 | 1,632 |

So Reckon appends at 90% or more of fio's rate in both states of the disk. Large segments lose because their unused
space counts as garbage in a small store: a profile showed compaction during the load.

Overwrites sometimes regain the high rate, as in fio's row and in one later run of Ceph. Recycled segments might gain
that on this host, but a growing store has none to recycle, and zeroing them first doubles its writes.
