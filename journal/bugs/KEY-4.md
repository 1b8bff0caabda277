# KEY-4: one user could exceed its share of a gateway

Found by the model tester of the gateway. Clients without credentials held all connections, a token took 620
MiB of 64, and one key's downloads held 87.5% of the memory.

## Cause

A connection was safe from eviction for 1 s after any request. An `aws-chunked` body was charged for its
declared size. Shared objects were charged to no user.

## Fix

At the limit, a new connection replaces an idle one of the user with the most, if that has over 1/8 of the
thread's. A body is read in pieces of at most its declared size, and fails once it exceeds that. A shared
object counts once toward each key that reads it.

## Test

The last three tests of `test_s3_connections.py`.
