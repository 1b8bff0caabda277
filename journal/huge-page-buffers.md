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
