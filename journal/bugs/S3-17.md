# S3-17: a TLS close_notify did not abandon a write

Found by the tester of the clients and connectors. A copy on which aiobotocore had timed out replaced its next
put.

## Cause

Python's asyncio withholds its FIN until the alert is answered, and the gateway asked only the kernel.

## Fix

If a TLS connection has unread input, the check peeks at it, and remembers the alert; a tester found that the
first version saw it only once. An alert behind pipelined requests stays hidden; see [S3-22](S3-22.md).

## Test

`test_s3_connections.py::test_close_notify_without_a_fin_abandons_a_write`
