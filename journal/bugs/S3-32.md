# S3-32: a library's conditional put starved beside slow S3 puts

Found by a model tester of the gateway's fixes, as a regression of [S3-10](S3-10.md). Beside two loops of S3 puts with
bodies of 0.3 s, 0 of 35 puts with `if_version` were applied.

## Cause

The put waited for the S3 writes in progress, whose commits then failed its condition. Its retry waited for the next.

## Fix

After a wait of over 50 ms and a failed condition, that client's next conditional mutation of the key within 0.5 s ignores
the reservations. The one after it waits again, so both sides make progress.

Cost: the S3 writes that it overtakes get 503. They may be abandoned, so they cannot replace it, and they cannot count as
overwritten, because its condition would have failed after them.

## Test

`OverlappingWrites.RetryOfAConditionalLibraryPutDoesNotWaitAgain`
