# S3-9: boto3 misread the response after a refused empty put

Found by the model tester of the gateway. The next call waited 60 s and reported 404, although it had been
applied.

## Cause

Debian's botocore keeps the status that it got in place of `100 Continue`, and uses it for the next response.

## Fix

A response that leaves `Expect` unanswered closes the connection, as one with an unread body already did.

## Test

`test_s3_connections.py::test_refusal_without_100_continue_closes_the_connection`
