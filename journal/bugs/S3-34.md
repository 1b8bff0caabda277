# S3-34: a pipelined streaming upload gets 503 after a plain put of its key

Found by a model tester of the gateway's fixes, as a cost of [S3-22](S3-22.md). A client pipelined a put with
`Content-Length`, a chunked put of the same key and a further request. The second got 503, 50 of 50 times.

## Cause

The unread request makes the upload count as closed. A closed upload does not replace a plain put that began within 10 ms
of it, because a later write from elsewhere may have succeeded as overwritten by that put.

## Fix

A put with pipelined input behind it lets no write count as overwritten. Without such input, each write that it follows
began before the connection's next request arrives, so that request may replace it. The first version looked for the input after
the commit, and 5 of 50 uploads still failed.

Cost: a put with a pipelined request behind it waits for the earlier writes of its key, and one of over 0.5 s gets 503.
Streaming uploads and TLS connections already had that cost.

## Test

`test_s3_connections.py::test_pipelined_upload_replaces_the_plain_put_before_it` and
`OverlappingWrites.ClosedUploadReplacesThePlainPutBeforeItOnItsConnection`
