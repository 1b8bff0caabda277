# CLIENT-13: a half-done completion of release 0.1 replaced a later write

Found by the model tester of the operator's tools. Its repetition restored a deleted object, or
replaced an acknowledged put.

## Cause

Release 0.1 deleted the marker with a second request. A marker that survived was recognized only
while the object still had that upload's manifest.

## Fix

Such an upload counts as closed if its key has been written or deleted since the marker. The cost is
that an upload with no part since 0.1 must then be sent again, even if it had not been completed.

Still open: once the tombstone is purged, nothing shows the deletion. Treating any later purge floor
as one failed the test of 0.1's fixture, because floors rise without deletions, and so it closed
ordinary open uploads.

## Test

`UploadRemainsTest.HalfDoneCompletionOfRelease01*`
