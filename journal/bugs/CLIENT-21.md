# CLIENT-21: concurrent large gets timed out on a steady link

Found by a model tester of the clients. 20 of 32 gets of 10 MiB failed at 100 Mbit/s.

## Cause

Each stream sized its window from a first chunk that had met an empty queue. Together, the windows
held more data than the link carries in one timeout.

## Fix

While large requests wait in the client, a stream has only one chunk in flight. The link must still
carry one chunk of each stream in a timeout.

## Several threads or processes

They share a link but see only their own waiting requests. A model tester had 4 to 9 of 32 gets fail through a gateway at 100 Mbit/s.
Two causes were left after [CLIENT-11](CLIENT-11.md) had made a transfer restart its chunk's timeout:

- A chunk waited in the client's window, and was never sent, while the chunks that another stream had read ahead were transferred.
- The full link starved a handshake. After that error, the transfer on the next connection no longer restarted the timeout.

A waiting chunk's timeout now restarts while an attempt of its window transfers data, unless operations start faster than they
finish. Only a node's refusal ends the restarts, and no longer a connection's error.

| Variant | Failed gets of 960, in 60 seeds of the test below |
|---|---|
| Before | 66 |
| The timeout restarts only behind attempts that were sent before the chunk started | 27 |
| Also after a connection's error | 8 |
| Behind any attempt, and after a connection's error (kept) | 0 |

The tester's script then had no failure in 32 gets and 32 puts, one run each.

**Cost.** Behind slow transfers, a chunk of an unreachable pg can take up to eight timeouts to fail.

## Test

`SlowStream.ConcurrentGetsSucceed`, `SlowStreamsOfSeveralClients.*`, `SlowStreamsOfAnOverloadedClient.*`
