# SVC-36: an election and blocked ports together miss P9

**Found by.** The simulator, whose lasting faults miss the bound about once in a few thousand seeds ([SVC-1](SVC-1.md)). Seed 41000429 at dd961bf7 had such a sequence.
A hill-climbing search over faults of the first six nodes in a pg's order then found a case with default options.

**Symptom.** The primary and the first substitute are paused, the ports of the second member and the third substitute are blocked, and the leader stops hearing
the other monitors. A put takes 4.7 to 5.3 s in 16 seeds, 10 of them above the bound. Without the election it takes 3.8 to 4.2 s.

**Cause.** No step is wrong, but they follow each other. These times are from one run with slightly different faults:

| Step | Time, s |
|---|---|
| The leader detects the paused primary, but cannot commit. A new one is elected. | 1.0 |
| The new leader starts the heartbeat timeout again, and marks the primary down. | 0.7 |
| The second member becomes the primary and peers over its own outbound connections. It is then found to accept none. | 3.1 |
| The same for the substitute with a blocked port | 0.7 |

A client that assumes congestion needs about 7.7 s for the same faults.

**State.** Open. No change was tried: the third step depends on the client's search for a relay, whose pace protects overloaded clusters.

**Tests.** `CoincidingFaults.MeetP9WithAnElection` is an expected failure that also bounds the stall at 7 s. `MeetP9WithoutAnElection` is its control.
