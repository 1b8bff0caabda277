# KEY-2: a revoked key's copy and download continued

Found by the model tester of the gateway. The copy replaced an object after `key revoke` had exited, and the
download got another 95 MiB.

## Cause

Only request bodies checked the key again.

## Fix

An `AccessGrant` is checked for each piece of a response or a copy, and before each commit and each change of
a bucket. Access through a public bucket ends when it becomes private. [KEY-8](KEY-8.md) covers a commit that
is already sent. A download of one object continues if only that object is made private. Cost: downloads also
end when the gateway's lease does.

## Test

`test_s3_connections.py::test_downloads_end_with_their_access`, `RevokedWrites.EndACopyInProgress`
