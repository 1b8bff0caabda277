# STORE-50: `node extract` reports a loss after the crash of a busy node

Found by the author of [segment reuse](../segment-reuse.md), which caused it.

**Symptom.** The command extracts every object, but reports that records may be missing and exits with 1.

**Cause.** Data after the last record is its only sign of destroyed batches. In a reused file, old records follow the last one, and only an
idle log writes an end marker between them.

**Open.** A marker with each batch would add a third sector to a lone put. Without the report, a destroyed end of the log would go unnoticed.

**Test.** `RelocationTest.ExtractionReportsNoGapAfterTheCrashOfABusyStore`, an expected failure.
