# S3-21: a first request dated from the start of its connection

Found by a model tester of the clients. On a plain HTTP connection that was opened in advance, a write got 503,
and a closed streaming upload was dropped, if the key had been written since `connect()`.

## Cause

The fix of [S3-2](S3-2.md) advances a socket's lower bound only once it has seen the input empty. A new socket
waited for its first event without checking that.

## Fix

A new socket asks the kernel whether it has input. Cost: two system calls for each connection.

## Test

`test_s3_connections.py::test_first_request_does_not_date_from_the_start_of_its_connection`
