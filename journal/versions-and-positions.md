# Versions and log positions

## Problem

One integer type was both an entry's position in the log and an object's version. They differed only after a dispute, which is rare. Erasure coding
stores most versions again under a later position. Reading the code found these uses of a position as a version:

| Use | Effect after a rewrite |
|---|---|
| `find_chunk_sequence` | A member that lacks a manifest votes that it is absent, so its live chunks lose one of their R protections. |
| The age in a read or a conflict, the table of recent writes, the gateway's `WriteOrder` | The rewrite looks like a client's later write. A put gets 503, and a closed upload is dropped. |
| The comparison of a part with its commit record | A live part looks replaced. The members' vote would have refused the deletion. |
| The increment of `modified_time` | It counts from the rewrite. |

## Options

| Option | Verdict |
|---|---|
| `TaggedInteger`, as for ids | The codec omits a last integer field that is 0, but no struct, so bytes would change. |
| A scoped enum, `ObjectVersion` (chosen) | Encoded as the integer. It has an order and no arithmetic, and each conversion is visible. |
| Give positions the new type | Far more uses, in stores and recovery, which never see a version. |

The public `Version` stays an integer. Recovery, scrubbing and the comparison of replicas keep positions: they decide which record is the later one.

## Write ordering as a stage

`MutationExecutor::execute_submission` had 109 lines that mixed deduplication with reservations, quotas and timestamps, and a rewrite would have needed an
exception in each. `WriteSequencer`, `WriteAdmission` and `set_write_times` now own those, and each asks `ObjectInfo` whether the mutation is a client's write.

The sequencer is consulted directly before the decision, and is not a queue in front of the executor. A mutation can wait for the executor's window
after that queue, and a reservation that arrived meanwhile would be missed. A duplicate must also be answered without waiting for one.

`OverlappingWrites.*Rewrit*` and `WrongIndexCollection.SubstituteWithARewrittenChunk*` test rewritten records.

**Independent review.** A line-by-line comparison with the executor of 0.4 found the same order of checks and the same results for a client's write.
