# S3-48: an abandoned put outlasted its acknowledged retry

Found by a model tester of the clients, as a regression of [S3-4](S3-4.md) that [S3-34](S3-34.md) widened. During a replica's pause,
a library's put, an S3 put whose client closed its connection, and that client's retry were pending. The retry got 200, and the key kept
the abandoned put, 5 of 5 times.

## Cause

The retry counted as overwritten by the library's put, which committed after the retry's first read. But the abandoned put had replaced
that one, and so followed the retry too.

## Fix

A library's put counts as an overwrite only until an S3 write replaces it.

Cost: a slow put gets 503 if a library's put and then an S3 edit or conditional write overtake it.

## Test

`OverlappingWrites.PendingLibraryPutDoesNotLetAnAbandonedPutOutlastItsRetry` and `RandomPipelines.ReplaceNoLaterWriteWhileReplicasStall`
