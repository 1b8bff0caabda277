# S3-43: over TLS, a delayed write with a request behind it replaced a later one

Found by a model tester of the clients. A put or delete waited in a pipeline, another client's put was acknowledged 1 s
later, and the first client then sent a further request. The old write replaced that put, 8 of 8 times.

## Cause

With unread TLS input, a version must be older than the connection's last input ([S3-22](S3-22.md)). That was meant as a
further condition, but it replaced those of an open connection.

## Fix

Both apply.

## Test

`OverlappingWrites.WriteBeforeLateTlsInputDoesNotReplaceALaterPut` and `RandomPipelines.*`
