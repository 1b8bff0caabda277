# S3-35: a put behind a repeated delete undid a later delete

Found by a model tester of the gateway's fixes, by reading, and reproduced in the simulator. It is a regression of [S3-31](S3-31.md).
A delete and a put were pipelined on a connection that stayed open. Another client's later delete was acknowledged, and the put then created the key again.

## Cause

The first delete may replace the later tombstone. The gateway recorded the new tombstone as that connection's write, which the connection's next request may replace.

## Fix

Such a tombstone stands for the later delete, so the gateway does not record it. The put gets 503.

## Test

`OverlappingWrites.PutBehindARepeatedDeleteDoesNotReplaceALaterDelete`. The S3 workload of the random simulation could not
find it: it has no pipelines, and the history is linearizable. `RandomPipelines.*` has both pipelines and a check of the order, and
each of its four instances failed without the fix.
