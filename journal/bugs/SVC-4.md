# SVC-4: calls time out in a closed loop over many clients

Found by a reproduction with 300 clients and 6,000 operations in flight ([simulated-congestion.md](../simulated-congestion.md)).
Two of three causes are fixed.

**Causes and fixes.** All clients see the same queue, so those with a short backlog kept their share while the operations of others timed
out. The target delay now rises from half its value to 1.5 times, at a backlog of 5 s. Second, lost datagrams shared two transmissions a
second with polls and pings, and waited up to 10 s. In congestion they are now repeated through the window after 2 s.

```sh
reckon_overload_simulator --warmup 0 --overload 15 --recovery 0 --steady --closed-loop 12000
```

| Variant | Failures of about 125,000, by seed |
|---|---|
| Before: 1 to 2 times the target at 2 s, only for small windows and without overload | 56, 105, 82, 129 |
| The same without the two conditions | 173 |
| 1 to 3 times at 5 s | 6, 0, 0 |
| 0.5 to 1.5 times at 5 s | 0, 0, 2, 2, 6, 0 |
| Also repetitions through the window (kept) | 0 in six seeds |

At five times the capacity, the new target changed the goodput of setups A and F by +1% and +2%. A maximum of 2 lowered that of A.

**Cost.** A client without a backlog closes its window at half the former queue delay.

**Still open.** On real processes and a busy machine, three runs had 0, 127 and 1,260 failures of about 450,000 before, and 6, 65 and 70
after. Only writes fail now. A trace shows single writes of 2 to 6 s among others of 200 ms. Each closes the window that the client has for
all nodes. In the simulator, with one machine at 40% of the others' packet rate, 135 to 276 of 25,000 calls fail. In one traced run, 98 of
138 were writes that had been sent, nearly all to pgs of that machine, and 33 were shed. A second window for the operations of slow nodes was
tried only with hot keys, where it gained little ([SVC-7](SVC-7.md)).

**Tests.** `CongestionTest.ClosedLoopOverManyClientsHasNoFailure`, and the expected failure `SlowMachine.FailsNoOperationOfAClosedLoop`.
