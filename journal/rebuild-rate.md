# The rate of a rebuild

## Problem

An idle rebuild of 4 KiB objects reached 25% of the disk's append rate; the target is 70%. In a profile
of the receiving node, 22% of the samples allocated and filled the page cache, 9% were in the row
cache, and each object took three index lookups on the loop.

## Attempts

One cluster, 990 MiB of 4 KiB objects, sources in the page cache, one run each. fio appended 920 MiB/s
just before.

| Configuration | MiB/s |
|---|---|
| 8 pages of 2 MiB, buffered writes | 180 |
| Direct writes for batches of copies | 324 |
| The same, and no row cache for copies | 308, under the profiler |
| Both, with 32 pages of 2 MiB | 357 |
| Both, with 16 pages of 256 KiB | 350 |
| Both, with 32 pages of 512 KiB | 430 |
| The same, and one background lookup for each page (a later run, with other changes to the log) | 623; 514 under the profiler |

Bypassing the row cache was expected to save a tenth and showed no gain by itself. It stays because a
rebuild would otherwise displace the rows that clients read. With client traffic a node still has
only 8 pages of 128 KiB in flight.

Old and new, alternately. The new build also has the faster large transfers and the batch summaries of
the same period. fio appended 1,811 MiB/s just before.

| Objects | Before | After |
|---|---|---|
| 4 KiB | 261, 283, 294 | 608, 760, 611 |
| Mean 667 kB | 927, 716 | 896, 711 |

## Few pgs

In a large cluster each node takes over about one pg of a lost node, and smaller pages would slow it
down. A pg therefore uses spare permits for pages of up to 2 MiB, and fetches a page while the last
one is being written. One pg of 667 kB objects, on an overloaded machine: 119 and 76 MiB/s without
this, 237 and 263 with it; the original code gave 127, 85 and 252.

## What remains

Large objects gained nothing. The loop has idle time, and the rate is near that of one fio writer (754
and 764 MiB/s), so the log's single write in flight is the likely limit. Two writes in flight gave fio
1,270 and 712, which is too noisy to decide on.

For 4 KiB objects the loop is saturated, at about 6 us each: the kernel has 27% of the samples, copies
11%, checksums 7%, decryption 6%, and most of the rest is index and record handling. The next step
would be to checksum and copy a page into the log buffer on another thread.
