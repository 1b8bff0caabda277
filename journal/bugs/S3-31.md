# S3-31: overlapping DeleteObjects requests reported errors

Found by a model tester of the gateway's fixes, as a regression of [S3-4](S3-4.md). Two requests for the same 1,000 keys
got up to 1,000 `ServiceUnavailable` entries, which no SDK retries.

## Cause

Each delete found the other's tombstone, and could not order it: a batch evicts its own keys from the primary's table of
64, and its late first reads give no start time.

## Fix

An unconditional delete may replace any tombstone, which loses nothing. It still writes its own, to fence an abandoned
put. The new tombstone takes the place of the old one in the order; in a first version, a put that began between the two
deletes could replace it.

## Test

`OverlappingWrites.DeleteSucceedsAfterALaterOneWhoseOrderIsForgotten`
