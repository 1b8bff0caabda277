# CLIENT-50: a client's window serializes operations that are slow without a queue

Found by the simulator, once splits gave a pool 16 to 64 pgs, for each of which one client checked P9 at the same time.

**Symptom.** An operation fails with "the request was not sent, because the cluster or this client is overloaded", although its pg serves.
With one client for all pgs, 8 of 2,500 seeds of `--splits --lasting-faults 1` missed P9, seven of them with that message.

**Cause.** The window takes a latency above 250 ms, and the silence of all attempts in flight, for a queue, and shrinks to one attempt. Each waiting
operation then has the only permit for as long as it takes:

| Delay | Seen |
|---|---|
| A bulk path with a round trip of 600 ms | Gets completed 640 ms apart, and the ninth timed out. |
| Broken links between the client and many nodes, or between a member and the holders of shards | Each operation waited for its own relay, up to 2.5 s. |

**State.** Open. A larger minimum window would weaken the protection against overload, which is tuned for thousands of clients. The random simulation gives each
client at most 8 replicated or 4 coded pgs, unless the pool was created with more, and adds clients for the others.

**Tests.** `ManyOperations.ManyGetsOfOneClientAreServedInTime` is an expected failure for the first row. The second has no script.
