# S3-41: a chunked delete with a late last chunk got 503

Found by a model reviewer of [S3-33](S3-33.md), and reproduced in the simulator. The last chunk came 300 ms after the
head, and another client put the key meanwhile. The delete should have counted as overwritten.

## Cause

The delete's first read followed its body. After 100 ms that read gives no start time, so the primary could not order it.

## Fix

The first read precedes the body, as for a put.

## Test

`OverlappingWrites.DeleteWithALateLastChunkIsOrderedByItsArrival`
