# KEY-8: queued puts of a revoked key committed

Found by the tester of the clients and connectors. On slow links, 45 puts began to execute up to 21 s after
`key revoke` had exited.

## Cause

A waiting request kept the key of its connection.

## Fix

A node looks the key up again when a request leaves its scheduler, and when the primary executes a mutation.
The first check alone still let 1 put through. The commit of an S3 write is also checked against its user's
key. That refusal can be retried, because a gateway can learn of a new key before a node does. An entry that
is already in the log still commits, before any later write.

## Test

`RevokedWrites.*`
