# One index row for each shard

## Problem

Erasure coding stores 11 shards for each record, so shards become most of a node's keys. None of this has been timed.

## Options

| Option | Result |
|---|---|
| Shards as objects of a pg with the slot in its id | Needs no new code, but takes two rows each: an estimated 174 million on a node instead of 86. The shard of a 1,024-byte name has no valid key. A later version would replace a shard that a locator still needs, and `insert_copy` acknowledges a duplicate without a sync. |
| **One row, keyed by generation and version** | Chosen |

## Design

- A shard's record embeds a `StoredObject`, so the codec, batch summaries and relocation segments apply unchanged.
  `RecordRows` is the only place where compaction, replay and the scrub distinguish it from an object.
- `EraseVersion` leaves no tombstone. Compaction copies only a live shard, so replay cannot restore an erased one.
- Every call that reports a shard's presence waits for a sync, listings and digests too. The model loses data without that.
- The location table covers shards, with their size in sectors, so a read is one direct read.
- With one row there is no second table from which to rebuild. The rebuild takes the records in the log instead, which do not
  show erasures. An extra shard is harmless, since reconciliation collects it, whereas a missing one costs redundancy.
