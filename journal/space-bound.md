# Making 1.5 times the data a bound

Compaction did not slow writers. Disk use reached 1.54 times the data when saturated, and 2.39 on an
overloaded machine, with 10 s write stalls. Figures are from `lifecycle overwrite`: 6 nodes on one disk,
100,000 objects of 4 KiB (205 MB per node), single runs of 8 to 20 s.

## The 10 s stalls

We guessed that compaction stalled the disk, that nodes were marked down, and that substitutes made the
extra copies. Wrong: 30,000 ops/s on 6 busy cores reproduced it (1.73, 1.3% failed) with no node down
and no byte copied. It is open-loop overload. Compaction triples the cost of a write, so capacity falls
below the offered rate a second into the run, and the excess waits until the clients' 10 s timeout.
Meanwhile each primary admits 8,192 writes and all are on disk as pending entries: 100 MB per node, or
0.5 of the ratio. The compactor could also queue the copies of 256 MiB of scanned log ahead of them.

## Backpressure

| Design | 30,000 ops/s: ratio, write p99 | Saturated: ratio, ops/s | Overloaded: ratio |
|---|---|---|---|
| Before | 1.39, 41 ms | 1.48, 59,300 | 1.73 on 6 cores |
| Delay syncs until compaction has freed space | 1.42, 22 ms | 1.48, 50,200 | |
| Also join a running checkpoint; limit 1.49 | | 1.49, 46,600 | 1.98 on 3 cores |
| Also keep one entry per pg pending | | 1.47, 65,200 | 1.49 on 6 cores |

Delayed acknowledgements pace a closed loop, but an open loop just fills the admission limit, hence the
last row. Credit comes from freed bytes, not from a rate, so it needs no estimate of the disk's speed.
We rejected a hard stop at the limit: after a large deletion it would block puts for hours. Overload
still fails the operations that exceed capacity.

The price is tail latency at saturation: a write p99 of 162 ms instead of 48 with 768 operations in
flight, although the median fell from 24 to 13 ms. We did not profile this. The writes probably collect
at whichever node is waiting for a checkpoint, which takes about 50 ms, to remove its emptied segments.

To save file descriptors, a store with many segments briefly went back to large ones. One of those,
preallocated near the limit, took `SpaceBoundTest` to 1.5075. The rule is gone, and the limit went from
1.49 to 1.48 after the runs on this page.

## Write amplification

With uniform overwrites and a log of `a` times the live records, the emptiest segment has utilization
`u` with `(u - 1) / ln u = 1 / a`, and each byte is written `1 / (1 - u)` times: 3.2 at the former 1.2,
and 1.8 if all of the bound were garbage. That floor is 23 kB per overwrite with R = 3. So the gain lies
in spending the bound on garbage: thresholds on total use instead of a fixed fifth, and segments of
1/128 instead of 1/32, which waste less on preallocation. Together they cut device writes per overwrite
from 42.9 to 35.2 kB at 30,000 ops/s, and from 39.7 to 33.6 kB when saturated.

| Other loads | Device bytes per write | Write p99, ms | Peak ratio |
|---|---|---|---|
| `--size 1048576 --objects 400 --rate 120` | 6.7 to 4.1 MB | 30 to 18 | 1.35 to 1.41 |
| `--mixed --objects 12000 --rate 4000` | 237 to 162 kB | 30 to 11 | 1.35 to 1.41 |
| `--objects 400000`, saturated at 48,600 and 49,800 ops/s | 43.8 to 31.2 kB | 73 to 201 | 1.38 to 1.45 |

These runs overwrite each object only once or twice, so they include time before compaction starts.

Weighting a segment's garbage by its age gained nothing, because copies and new writes share one log.
Writes per byte in `SpaceBoundTest`:

| Victim | Uniform | Zipf 0.8 | Mixed sizes |
|---|---|---|---|
| Emptiest | 1.89 | 2.29 | 1.44 |
| Weighted by the square root of its age | 1.91 | 2.28 | 1.45 |
| Weighted by its age | 1.95 | 2.37 | 1.48 |

[relocation-segments.md](relocation-segments.md) later separated the copies from new writes.

## Ten overwrites

`--rate 30000 --duration 68` with the limit at 1.48 overwrote each object 10.2 times, with no error and
a peak ratio of 1.46. Other jobs shared the machine (load average 37). The write p99 was 315 ms over the
run, which misses the SLO: up to 1.2 s in the first six seconds, and 12 to 128 ms in each later second.

## File descriptors

With small segments, a 10 TB store keeps an estimated 750 to 1,650 files open, and connections left
only 896 descriptors. A larger fixed reserve would keep a small node with a limit of 20,000 below
19,000 connections, so the reserve grows by one for each 4 GiB of the disk. No store of that size was run.

## Short-lived data

In `store_benchmark churn`, 9 of 10 objects are deleted after 1% of the run, and the others stay. The target
is 1.3 device bytes for each byte put. These are counts from `getrusage`, one run each:

| Objects | Load | Device bytes per byte |
|---|---|---|
| 40,000 of 64 KiB | Depth 16 | 1.67 |
| The same | Depth 1 | 1.47 |
| The same | Depth 1, with a pause of 1 ms | 1.36 |
| 6,000 of 667 kB | Depth 8 | 1.27 |

The likely cause of the rise is that a busier writer puts more short-lived objects between the copies, which
are then copied again. With a separate log for copies, each lasting object would be copied once, which gives
1.1 plus headers and padding. That is a calculation. The log was not built then: replay, truncation and the index
rebuild, also those of 0.2 after a downgrade, assume one sequence of segments.

## The relocation limit of `SpaceBoundTest`

Its Zipf load should copy at most 1.5 bytes for each byte written, within a disk use of 1.5. None of 16
further settings came close. Rows from the fourth on each add one change to the third.

| Change | Highest disk use | Copied per byte |
|---|---|---|
| None | 1.485 | 2.02 |
| Throttled writers are all released together | 1.486 | 1.92 |
| That, compaction 2 margins and throttling 1 margin later, and immediate removal | 1.524 | 1.79 |
| Segments of 32 KiB | 1.624 | 1.92 |
| Victims weighted by age to the power 0.3 | 1.521 | 1.77 |
| Writers get 95% of the freed space | 1.724 | 1.31 |

Thresholds only trade one limit for the other. It needs less padding, or the separate log.

## The burst scenario

Its 1.2 MB store reached 1.53. We blamed the size of new segments, and limiting them to 1/32 of the log gave
1.69. A trace showed one cause: the threshold at which compaction waits for removal rose with the pending
bytes, as the throttle's must, so copies came on top of a burst. Without that, the original sizes passed,
but reached 1.62 after other changes were merged. So there is a further cause, and that change was not kept until
[relocation-segments.md](relocation-segments.md), which restores both tests.
