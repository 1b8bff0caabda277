# Caching large objects

A cached get copied its object from the page cache on a kernel worker, and an uncached one filled pages
that a large store rarely reads again. Figures are from an idle 32-vCPU guest with six nodes and 96 gets
of 1 MiB in flight, in three alternating runs of 2 s.

| Load | Option | Gets/s | Node CPU, us |
|---|---|---|---|
| Uncached | Through the page cache | 1,649, 1,697, 1,854 | 1,868, 2,080, 1,947 |
| | Direct at the first miss (chosen) | 2,133, 2,010, 2,026 | 1,610, 1,769, 1,688 |
| Cached | From the page cache (chosen) | 7,452, 7,210, 7,287 | 2,234, 2,161, 2,185 |
| | From `RecordCache`, 256 MiB of log records in each node | 9,375, 9,356, 9,380 | 1,631, 1,586, 1,565 |
| | That, and encryption without a preceding copy | 9,638, 9,568, 9,539 | 1,538, 1,505, 1,533 |
| | That cache, and sends of 256 KiB | 9,296, 9,555, 9,790 | 1,610, 1,532, 1,522 |

The last two save at most 6%, and were not kept.

`PageCacheAdmission` sends the first miss of a large read directly to the disk, and the second through
the page cache. The page cache uses a server's free memory without configuration, but an object that is
read repeatedly costs two disk reads instead of one.

`RecordCache` is commit 08482e1. It was keyed by log position, so it needed no invalidation, and each hit
was verified. It never released its memory, which `test_memory.py` detected, and commit df7063a removed it.
