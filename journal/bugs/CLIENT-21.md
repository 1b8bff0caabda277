# CLIENT-21: concurrent large gets timed out on a steady link

Found by a model tester of the clients. 20 of 32 gets of 10 MiB failed at 100 Mbit/s.

## Cause

Each stream sized its window from a first chunk that had met an empty queue. Together, the windows
held more data than the link carries in one timeout.

## Fix

While large requests wait in the client, a stream has only one chunk in flight. The link must still
carry one chunk of each stream in a timeout.

## Test

`SlowStream.ConcurrentGetsSucceed`
