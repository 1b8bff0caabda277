# S3-30: a put overtook a library's delete that waited for an S3 write

Found by a model tester of the gateway's fixes, as a regression of [S3-10](S3-10.md). During a slow S3 upload, a client
deleted the key, and put it after the delete's timeout. The delete then removed that put, 16 of 16 times. Beside a
library's puts and deletes, 16% of the S3 puts of the key also got 503.

## Cause

The delete waited for the upload's reservation, and the unconditional put did not. An S3 put that began between the two
then found a tombstone, which it could neither replace nor count as its overwrite.

## Fix

A mutation also waits behind an earlier one of its key that waits and has no fence. A fenced one needs no such rule,
because it never replaces a later write.

Cost: such a put waits as long as the delete does.

## Test

`OverlappingWrites.NoPutOvertakesALibraryDeleteThatWaits`
