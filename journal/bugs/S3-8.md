# S3-8: a steady slow download was truncated

Found by the model tester of the gateway. At 8 KiB/s, 5 to 7 of 8 downloads were closed.

## Cause

Only `send` counted as progress, and EPOLLOUT needs a third of the send buffer to be free.

## Fix

At a timeout, the socket also counts what the kernel delivered during the wait.

## Test

`test_s3_connections.py::test_steady_slow_download_is_complete`
