# S3-24: a copy of over 60 s never succeeded

Found by a model tester of the clients. boto3 timed out on each of 3 attempts to copy 80 MiB at 10 Mbit/s, and the target
never existed.

## Cause

The gateway sent nothing until the commit. The client's close cancelled the copy, and each retry started again.

## Fix

After 20 s, a copy that makes progress sends the status 200 and then spaces, as Amazon S3 does. A copy that stalls
before that still gets its 503.

Amazon S3 reports a later error in a complete body, which a client that checks only the status takes for a success. A
move would then delete its source. So the gateway omits the last chunk and closes the connection.

Cost: clients see such an error as a broken connection, and the response lacks `x-amz-expiration`. HTTP/1.0 has no chunks,
and gets no early status.

## Test

`test_s3_connections.py::test_slow_copy_sends_its_status_early`
