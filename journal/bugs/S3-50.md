# S3-50: a closed upload outlasted a later acknowledged put

Found by `RandomPipelines.ReplaceNoLaterWriteWhileReplicasStall/1` with `--gtest_random_seed=1`, directly after the fix of
[S3-48](S3-48.md). A library's put was pending. A closed streaming upload followed, and then a put, which got 200. The key kept the upload.
A model tester of the gateway's fixes found it independently on real processes, also for a closed plain put that packet loss delayed.

## Cause

The last put counted as overwritten by the library's, which had committed after its first read but had begun before it. The upload
then replaced the library's put, as it may. S3-48 covers only a write that has already replaced it.

## Fix

A library's put counts as an overwrite only for the writes that began before it reached the primary. A later one replaces it, or gets 503
if it has no start time.

## Test

The second case of `OverlappingWrites.PendingLibraryPutDoesNotLetAnAbandonedPutOutlastItsRetry`
