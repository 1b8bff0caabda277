# S3-34: a pipelined streaming upload gets 503 after a plain put of its key

Found by a model tester of the gateway's fixes, as a cost of [S3-22](S3-22.md). A client pipelined a put with
`Content-Length`, a chunked put of the same key and a further request. The second got 503, 50 of 50 times.

## Cause

The unread request makes the upload count as closed. A closed upload does not replace a plain put that began within 10 ms
of it, because a later write from elsewhere may have succeeded as overwritten by that put.

## Open

The gateway does not learn whether any write counted as overwritten, so it refuses. No fix was built. Pipelines of only
streaming uploads, as ffmpeg sends them, are not affected.

## Test

`test_s3_connections.py::test_pipelined_upload_replaces_the_plain_put_before_it` is the expected failure.
