# S3-33: a chunked delete directly after a put got 503

Found by a model tester of the gateway's fixes, as a regression of [S3-22](S3-22.md). It failed 7 of 50 times for the
key's only writer.

## Cause

The gateway read the delete's last chunk after the commit. Until then that chunk was unread input, so the connection
counted as closed.

## Fix

The body is read before the commit.

## Test

`test_s3_connections.py::test_last_chunk_of_a_delete_does_not_count_as_a_close`
