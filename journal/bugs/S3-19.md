# S3-19: a chunked delete dropped the uploads behind it

Found by the tester of the clients and connectors. None of three pipelined puts was stored.

## Cause

DeleteObject left the last chunk unread, which closes the connection.

## Fix

It reads that chunk. A request that is refused before its body is read still closes the connection.

## Test

`test_s3_connections.py::test_chunked_delete_keeps_its_connection`
