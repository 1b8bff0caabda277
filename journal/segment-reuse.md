# Segment reuse instead of zero fill

## Problem

At 500 puts a second, a batch has about one put. A 4 KiB put then wrote 46,000 log bytes on three replicas: 4.5 kB of
records each, padded to 8 KiB, and as many zeros, which the log wrote ahead so that a sync would change no metadata.

## What a new block costs

`fio` made 1,000 synchronous writes of 8 KiB, 500 a second, to a preallocated file on a loop device, and then repeated them.

| File system | Blocks | Bytes to the device | Flushes |
|---|---|---|---|
| ext4 with a journal | New | 11,265 | 2 |
| | Overwritten | 8,192 | 1 |
| XFS | New | 9,216 | 2 |
| | Overwritten | 8,192 | 1 |

Zero fill thus saved one flush for 8,192 more bytes. On ext4 without a journal, the writer waits 4 times for a new block and 3.5 times
for an old one, because a new modification time makes the sync write the inode anyway.

## Options

| Option | Result |
|---|---|
| No zero fill | Half the log bytes, and two flushes for each write |
| **No zero fill, and removed segments become new ones** (chosen) | One flush once compaction runs. A store that only grows in large batches still gets new blocks. |
| Zero fill of new files only | Not built. It keeps the old cost until the garbage reaches the space limit, which takes terabytes on a loaded node. |
| Padding to 512 bytes, or rewriting the last sector | Not built. A torn write could destroy acknowledged records. With 4 KiB of data and a header, a lone put needs two sectors. |
| Waiting for further puts | Not built. 16,000 bytes need three puts in a batch, which is 4 ms of delay at this rate. |
| Direct writes of small batches | `video` on 12 nodes: 182 against 196 us of node CPU, without the kernel's completion threads, and 3 kB of disk reads for each operation against none. One run on a busy machine. Not adopted. |
| Submitting writes without an io_uring worker | Not built. It saves one wake-up, but a write that updates the modification time can block the event loop on a stalled journal. |

## Design

The first journal entry feared stale records. They were already harmless: checksums have covered the segment number and the offset
since [summaries](log-corruption.md) were added, and a number never returns.

- **A spare counts as free space.** The thresholds of compaction and throttling therefore did not change. Spares first filled the room up to
  the limit less one margin, and `SpaceBoundTest` measured 1.503 times the data, because their removal lags behind compaction's copies.
- **It keeps its name,** so no release needs to know of it: after a restart it is an unused segment.
- **A file with a read in progress or a second link is removed,** as before.
- **`node extract` needed the zeros.** Bytes after the last record were its only sign of destroyed batches. An end marker with each batch
  would add a third sector. Old records after the end are no proof, since the damage may end inside one. So only the summary of an idle log
  has a marker, and the command reports a possible loss for a reused file that has none. That is a false report after the crash of a busy node.

## Result

[performance.md](../docs/performance.md#small-operations) has the figures. The bytes fell as expected, and the CPU time did not: a lone put costs about 20 wake-ups, of
which 12 are the io_uring workers' waits for the data, the inode and the flush. Direct writes took 1,599, 1,449 and 1,639 us of the machine's CPU time for a put, against
1,799, 1,428 and 1,680 through the page cache, on an idle guest. The padding of lone puts, and the compaction that it causes, remain.

In three alternating runs, ed33e2f6 made 56,000 to 60,000 saturated puts a second, against 72,000 to 82,000 for release 0.4. A second comparison, of 10580c05 on another guest
and without gets before the puts, found no difference, and its profiles differ by about 5%. The first commit sent [commit notices early](peer-datagrams.md#failed-immediate-commit-notices).
Whether that was the cause is unknown.

Reuse was also meant to show whether this disk throttles only new blocks. It did not decide that. Saturating overwrites of 300 objects of 1 MiB
reused only 11 to 32% of the removed segments, presumably because a store at its space limit has no room for spares. They ran at 166 to 318 a second in three runs
of 5 s, and the new objects that followed at 134 to 1,052.

Later, the same load ran on both versions at the same time, three times, on six nodes each and one heavily loaded guest. Commit c3141832 made 92, 93 and 82 overwrites a second, and release 0.4 made 95, 108 and 88.
Reuse gains nothing there, since a store of 150 MiB is throttled by its compaction. In two earlier pairs, that read 2.2 to 2.3 bytes for each one put, against 1.7 to 1.8; the cause was not traced.
