# Separate segments for compaction's copies

## Problem

Compaction appended its copies to the log, between new objects. If 9 of 10 writes are short-lived, each
segment then has garbage again within a minute, and its long-lived objects are copied again and again.
The same mixing kept `SpaceBoundTest` at 1.69 to 2.01 copied bytes per written byte, above its limit of 1.5.

## Options

| Option | Verdict |
|---|---|
| One log, other thresholds or victims | 62 settings failed; see [space-bound.md](space-bound.md) and [disk-faults.md](disk-faults.md). |
| A second log that is replayed | Not built. Replay would need an order between the logs, and every repair a second case. |
| Copies in the files of removed segments, which release 0.2 could read | Not built. A missing segment is how replay detects an outdated index. |
| Copies in a segment that the log passes with one empty batch | Not built. The compactor of 0.2 stops at that batch, so it needs the feature level too. |
| Unreplayed segments with their own numbers (chosen) | A copy changes no version, so it need not survive a crash. Only checkpoints record it. |

The index refers to a copy once it is durable, and the original stays until the next checkpoint, as before.
A disk without room for a checkpoint could then free nothing, so a full store still copies to the log. So
does a store below feature level 3, because release 0.2 would take the new files for the end of its log.

## Short-lived objects

`store_benchmark churn --feature-level 2|3` deletes 9 of 10 objects after 1% of the run. Device bytes per
byte put, from `getrusage`, one run each. The minimum is 1.1, and the target 1.3.

| Objects | Depth | One log | Relocation segments |
|---|---|---|---|
| 5,000 of 667 kB | 8 | 1.30 | 1.10 |
| 40,000 of 64 KiB | 16 | 1.69 | 1.12 |
| 400,000 of 4 KiB | 64 | 2.70 | 1.38 |

At 4 KiB, the remaining 0.28 is headers, delete records, summaries, padding and the index.

Uniform overwrites have nothing to separate. With 30,000 objects of 4 KiB at depth 256, three alternating runs
wrote 10.5 to 10.7 kB per overwrite with one log, and 10.7 to 10.8 kB with relocation segments. The loop's CPU time was
47 to 55 us and 49 to 62 us, on a loaded machine.

## The space tests

`SpaceBoundTest` has a store of 4 MB, in which padding and the index are a third of the allowance. Each
row adds one change. The limits are 1.5 for both figures.

| Change | Peak disk use | Copied per byte: uniform | Zipf | Deletes |
|---|---|---|---|---|
| One log | 1.485 | 1.69 | 2.01 | 1.82 |
| Relocation segments | 1.499 | 1.55 | 1.58 | 1.61 |
| The in-memory index removes each file as soon as later ones cover all keys, not once per pass | 1.492 | 1.44 | 1.49 | 1.46 |
| Throttled writers are released 64 KiB at a time, not 32, and the padding of copies earns them no credit; worst of 3 seeds | 1.497 | 1.39 | 1.44 | 1.43 |

The burst scenario, a store of 1.2 MB, peaks at 1.48 to 1.49 over 3 seeds. It needs two changes. With credit for the
padding of copies it reached 1.53, because that padding is a quarter of what one of its segments frees. With a
threshold for removal that rises with the pending bytes it reached 1.52.

These failed:

| Change | Result |
|---|---|
| Segments of 48 KiB instead of 96 | 1.96 copied per byte. A write of a few 4 KiB objects is followed by almost 4 KiB of padding. |
| Segments of 128 KiB | 0.05 fewer copies, and a peak of 1.51 |
| A new relocation segment for each victim | At 64 KiB, a peak of 1.74: small segments never have enough garbage for compaction. |
| Prefer relocation segments as victims, by 0.1 of utilization | Zipf falls from 1.58 to 1.50, and uniform rises from 1.55 to 1.66. |
| Thresholds that anticipate the next preallocation | Peaks fall by 0.02 and copies rise by 0.12, as with a lower limit. |
