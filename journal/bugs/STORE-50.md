# STORE-50: `node extract` reports a loss after the crash of a busy node

Found by the author of [segment reuse](../segment-reuse.md), which caused it.

**Symptom.** The command extracts every object, but reports that records may be missing and exits with 1.

**Cause.** Data after the last record is its only sign of destroyed batches. In a reused file, old records follow the last one, and only an
idle log writes an end marker between them.

**Open.** Each known remedy costs every write something, or lets a destroyed end of the log go unnoticed. None was built.

| Remedy | Cost |
|---|---|
| A marker with each batch | A third sector for a lone put: 36,900 log bytes on three replicas, where 26,000 are allowed |
| An unsynced marker after each batch, which the next overwrites in the page cache | A further system call for each batch. It conflicts with direct writes, and a power loss still removes it. |
| A hash of the old contents of the next sector in each `EndBatch` | The log must read every reused file ahead of its writes. |
| Accept valid old records after the end | The rest of the old record that the end falls into has lost its header, so up to 1 MiB of destroyed batches would pass. |

**Fixed: an idle log lacked the marker too.** In 2 of 6 runs of `test_objects_are_extracted_from_shards`, a log had been idle for 2 s without one.
The marker followed only a batch without changes, on the assumption that a summary follows every other. But only a sync causes a summary. The commit record of the last put is
buffered without a sync, and so went into the batch of that put's summary, which then had a change and no successor. The unit test had committed before its sync. Now the batch that the summary timer
writes always has a marker, and every other batch in a reused file starts that timer. Such a batch also creates the next file if it ends its segment, since a missing successor was a third false report.

A marker after each batch without a waiter was simpler, but a primary starts its write before it asks for the sync. A lone put then wrote 9,480 bytes in a batch instead of 8,350.

The cluster test expects exit code 0 again. It copies the logs only if none was written in the 2 s before the kill. The other tests that run the command remove no segment, so they reuse none.

**Tests.** `RelocationTest.ExtractionReportsNoGapAfterTheCrashOfABusyStore`, an expected failure, and `SegmentReuseTest.ExtractorFindsTheEndAfter*`.
