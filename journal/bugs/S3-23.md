# S3-23: below feature level 3, an abandoned put created a deleted key

It was an exception in the guarantees: a deletion of an absent key counted as a write only at feature level 3. So
until a cluster from 0.2 was finalized, an abandoned put could follow its client's delete.

## Cause

Nodes of 0.2 refuse the condition `AbsentSince`, so the gateway sent `Absent`. With that, a delete of an absent key
writes no tombstone, and a put ignores one.

## Fix

The gateway sends the version with `Absent` too. A primary that knows `WriteFence` reads that as `AbsentSince`.

Limit: a primary or a gateway of an earlier release still behaves as that release does.

## Test

`OverlappingWrites.ConditionOfFeatureLevel2FencesAnAbsentKey`
