# CLIENT-21: concurrent large gets timed out on a steady link

Found by a model tester of the clients. 20 of 32 gets of 10 MiB failed at 100 Mbit/s.

## Cause

Each stream sized its window from a first chunk that had met an empty queue. Together, the windows
held more data than the link carries in one timeout.

## Fix

While large requests wait in the client, a stream has only one chunk in flight. The link must still
carry one chunk of each stream in a timeout.

## Still open

The threads of a gateway, or several processes, share a link but see only their own waiting requests. A model tester had 4 to 9 of
32 gets fail through a gateway at 100 Mbit/s. Since a transfer restarts a chunk's timeout (CLIENT-11), one run had 1: a chunk that waited
for the client's window and was never sent. A fix could restart that chunk's timeout too, but would turn the refusals of an overloaded
client into waits of eight timeouts.

## Test

`SlowStream.ConcurrentGetsSucceed`, and the expected failure `SlowStreamsOfSeveralClients.ConcurrentGetsSucceed`
