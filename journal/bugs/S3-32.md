# S3-32: a library's conditional put starved beside slow S3 puts

Found by a model tester of the gateway's fixes, as a regression of [S3-10](S3-10.md). Beside two loops of S3 puts with
bodies of 0.3 s, 0 of 35 puts with `if_version` were applied.

## Cause

The put waited for the S3 writes in progress, whose commits then failed its condition. Its retry waited for the next.

## Fix

After waits of over 50 ms in total that ended in failed conditions ([S3-44](S3-44.md)), the conditional mutations of the key ignore its reservations until one is
applied, for at most 5 s. The next waits again, so both sides make progress. S3 writes with `If-Match` count as such mutations.

The first version gave that priority to one library client, for 0.5 s. A model tester of the clients showed that loops of
`reckon put --if-version`, each of which is a new client, and of S3 puts with `If-Match` still starved: 0 of 133 were applied.

Cost: the S3 writes that it overtakes get 503. They may be abandoned, so they cannot replace it, and they cannot count as
overwritten, because its condition would have failed after them.

## Test

`OverlappingWrites.RetryOfAConditionalLibraryPutDoesNotWaitAgain` and `RetryOfAConditionalS3PutDoesNotWaitAgain`
