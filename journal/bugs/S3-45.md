# S3-45: a long chunked put directly after a delete got 503

Found by a model tester of the clients. The key's only writer started the upload within 10 ms of its delete, and the pg purged
that tombstone during the upload. 18 of 32 uploads failed, on open connections.

## Cause

The upload's periodic reads judged the tombstone by the rule for a closed connection, which cannot order it. After the purge,
nothing showed that no later deletion had been missed.

## Fix

The reads keep a result for each rule, and the commit uses the one for the state of its connection.

## Test

`PurgedDeletion.DirectlyBeforeALongUploadCancelsItOnlyIfItIsClosed` and `DuringALongUploadOnAnOpenConnectionIsKept`
