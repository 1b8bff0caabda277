# Compacting garbage that has stopped growing

## Problem

The [space budget](space-bound.md) lets garbage reach about a third of the live bytes, because under overwrites a segment becomes cheaper to compact the
longer it waits. Erasure coding kills each replica once, and the shards beside it then live for years. That garbage would stay for good, and
would take back much of what the code saves.

## Options

| Option | Result |
|---|---|
| A lower budget | Not built. At 1.2 times the live bytes, uniform overwrites write each byte 3.2 times instead of about 1.9. |
| Compact while the store is idle | Not built. A store that takes new videos all day is never idle. |
| Compact a segment that has not changed for a fixed time | Not built. With any practical time, slow steady deletes look like none, and each freed byte costs nine copied ones. |
| **Compact a segment whose garbage has been stable for as long as it grew** | Chosen. It needs no time scale beyond a minimum of 20 s. |

Stable means that the garbage has not grown by a quarter. The period of growth starts at 1/32 of the segment, and only a segment with 1/10 is compacted.
Garbage that grows at a constant rate then never counts as stable, which `ColdSegments.SteadilyGrowingGarbageIsNeverCold` checks.

## Result

`python3 -m benchmarks.data_path.erasure_coding --space`, commit 0edbab0f, with 15 nodes and 2.6 GiB of objects; one run each.

| Reported use over live bytes | 8+3 | 7+5 |
|---|---|---|
| 10 s after the conversion, with only the budget | 1.17 | 1.31 |
| After cold compaction | 1.06 | 1.04 |

[Spare segment files](segment-reuse.md) take another 4 to 7% of the disk, and count as free space. A store of 45 MiB stays at 1.09, or 1.34 with its spares,
because its margins have a fixed minimum.

## Limits

- The histories are in memory. After a restart, every segment with 1/10 garbage looks stable, and is compacted once.
- Pauses keep it to a quarter of the time, but one segment is copied at the usual speed. Its effect on the foreground p99 is not measured.
