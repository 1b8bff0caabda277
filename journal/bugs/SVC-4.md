# SVC-4: calls time out in a closed loop over many clients

Found by a reproduction with 300 clients and 6,000 operations in flight ([simulated-congestion.md](../simulated-congestion.md)).
**It is still open.**

**Cause.** Clients without a backlog keep the shared queue near the target delay, so a client whose window has closed never regains its share.

| Variant | Failed calls of 400,000 to 600,000, in each run on a busy machine |
|---|---|
| Unchanged | 971 |
| The target delay grows with the oldest waiter's age, to twice its value at 2 s | 0 |
| The same, but only with at most 8 in flight and no recent overload (in the product) | 1,061, 837, 997 |

The two conditions were meant to keep an open-loop overload from doubling the network's queues. They remove the whole gain, and it is
not known which of them does. The second row has not run on setups A and F, and is the next thing to check.

Weighting the window's increase and decrease by the age did not help in the simulator. There, about 200 operations fail with and without
the change in the product, and those of the unchanged version all started in the first 7 s of 450 new clients.

**Test.** The expected failure `CongestionTest.ClosedLoopOverManyClientsHasNoFailure`, which had been left out (TEST-3).
