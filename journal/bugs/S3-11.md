# S3-11: SIGTERM hung or cut requests, and a passphrase hung the gateway

Found by the model tester of the gateway. Keep-alive requests hung for 19 s, and an upload was reset 60 s
after the signal.

## Cause

A thread stopped without closing its connections, and waited at most `gateway.client_timeout`. OpenSSL
prompted for a key's passphrase on the main loop.

## Fix

A thread waits for its requests, which the client timeout bounds by their progress, and then closes its
connections. The passphrase callback fails. Cost: a slow client delays the exit until the supervisor's own
timeout.

## Test

`test_s3_connections.py::test_sigterm_closes_idle_connections_and_waits_for_a_slow_upload` and
`test_encrypted_private_key_is_an_error_and_no_prompt`
