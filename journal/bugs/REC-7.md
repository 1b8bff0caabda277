# REC-7: replaced parts stay until their upload closes

Found by the model tester of deletion. One part of 16 MiB that was sent four times counted as 64 MiB
toward the quota.

## Cause

The collector examines an upload only once its marker is absent. Until then it cannot tell the
chunks of a replaced part from those of a part in progress.

## Fix

None has been tried. The writer of a part could delete the extent of the record that it has
replaced, but that deletion would need the confirmations that the collector's have.

## Test

`UploadRemainsTest.ChunksOfAReplacedPartAreCollected`, an expected failure
