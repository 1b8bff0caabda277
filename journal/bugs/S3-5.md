# S3-5: closed streaming uploads were dropped

Found by the model tester of the gateway. Over TLS 1.3, 59 of 60 were lost. One with a matching `If-Match` was
cancelled over HTTP too.

## Cause

The client never reads the session tickets, so its close is a reset, which discards the end of its request. A
write with its own version condition skipped the rule for streaming uploads.

## Fix

The gateway sends no TLS 1.3 tickets, so each connection needs a full handshake. Conditional writes follow the
same path as the others.

## Test

`test_s3_connections.py::test_tls_handshake_leaves_nothing_for_the_client_to_read`,
`OverlappingWrites.ClosedStreamingUploadObeysItsCondition`
