# S3-8: a steady slow download was truncated

Found by the model tester of the gateway. At 8 KiB/s, 5 to 7 of 8 downloads were closed.

## Cause

Only `send` counted as progress, and EPOLLOUT needs a third of the send buffer to be free.

## Fix

At a timeout, the socket also counts what the kernel delivered during the wait.

## Limit

After a fast start, Linux can grow a client's receive buffer to 32 MiB, and then keeps its window closed for over 60 s
while the client reads 8 KiB/s. That closed 31 of 96 downloads. In those that were traced, the gateway closed the connection 60 s
after the last byte that the client's kernel accepted. A client that has stopped reading sends the same packets, and its
connection must end after `gateway.client_timeout`. So only a longer timeout helps.

## Test

`test_s3_connections.py::test_steady_slow_download_is_complete`
