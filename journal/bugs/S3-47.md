# S3-47: a write that waited for an S3 upload delayed its client's other writes

Found by a model tester of the clients, as a regression of [S3-10](S3-10.md). A client deleted eight keys that had slow S3 puts,
and the p99 of its puts of other keys rose from 17 ms to over 200 ms.

## Cause

The client took the wait for a reservation for a queue in the node, and shrank its window until the waiting mutations filled it.

## Fix

The reply reports that wait together with the wait for peering, which the client already subtracts. `MutationResult` gains an
optional field.

## Test

`OverlappingWrites.WaitForASlowPutDoesNotShrinkTheWindowOfAClient`
