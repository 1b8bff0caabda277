# SVC-7: overload marks healthy nodes down, and several slow disks stay up

Listed from [slow-machines.md](../slow-machines.md), [degraded-nodes.md](../degraded-nodes.md) and [hot-keys.md](../hot-keys.md).

**Partial fix.** A burst that filled one rack's link got that rack marked down after `rack_timeout`, in 1 of 4 seeds of the
simulated setup F after a cut-off. Silence in other racks disabled that timeout only while it lasted. A gap of over half the timeout
between two heartbeats now counts for another 700 ms. With this change alone, none of 6 seeds marked a node down.

**Cost.** A rack that fails within 700 ms of such delays on 5% of the nodes is marked down after 700 ms instead of 300.

**Slow disks in three racks** counted as overload, so the reports about them were ignored. A heartbeat's write latency now includes the log
write in progress. A node whose own latency exceeds 100 ms and eight times the median is no sign of overload. In the simulator three such
nodes are down after 1.5 s, as is one whose disk has a bandwidth limit.

**Failed attempt, for a disk with only a bandwidth limit.** A node that was down for slow writes also wrote as much as its log had written in
12.5 ms at its highest rate, and stayed down while that took over 50 ms. A model tester of the core showed that one short stall then kept a healthy
node down for good, if all disks had lost their bandwidth. Ending those writes after 45 s only postponed the slow disk's return, and the same tester
again kept a node down, by a stale result. It was reverted. Telling the two cases apart needs the same test on nodes that are up.

**Tests.** `RackFailureTest.RecentDelaysInOtherRacksDisableTheRackTimeout`, `ServiceDelay.ThreeNodesWithSlowDisksAreMarkedSlow` and `FewSlowDisks.*`.

| Still open | Expected failure |
|---|---|
| A disk with only a bandwidth limit passes the 4 KiB test writes, so it returns. It is now [marked slow](../slow-nodes.md), for periods that double from 30 s to 32 minutes. | None; `FewSlowDisks.WithABandwidthLimitStaySlowForDoublingPeriods` checks the periods |
| A much slower machine is marked down in an overload. [hot-keys.md](../hot-keys.md) has a failed attempt. | `SlowMachine.StaysUpInAnOverload` |
| Hot keys near capacity fail some calls. | `HotKeys.FailNoOperationNearTheCapacity` |

The command of [hot-keys.md](../hot-keys.md), for 12 s at a load of 2.3:

| Variant | Failures of 248,000, seeds 1 to 6 |
|---|---|
| Before the window changes of SVC-4 and SVC-5 | 69, 5, 315, 856, 8, 3 |
| With them | 0, 1, 31, 10, 0, 196 |
| Also SVC-1's earlier relays and SVC-4's repetitions (in the product) | 146, 11, 467, 891, 29, 130 |
| The same, with no repetition to a slow node | 414, 60, 224, 904, 0, 24 |
| That, and `is_past_send_timeout()` always false, which P9 needs to be true | 1,053, 4, 10, 2, 1, 1 |

## The regression with hot keys

Nearly all failures were reads of one key, whose three machines got up to twice the packets that their links carry. Most began when one of
them returned: the pg could not peer over those links, and each refused read was repeated after 80 ms. The monitors list the fullest link last,
because its heartbeats are lost, so clients also took it for broken and sent up to 3,500 pings a second through relays.

**Fix.** If any target of an operation is listed with a long link delay, that explains the silence of all, and a failed attempt is repeated
only after about that timeout extension, at most 2 s.

| Variant | Failures, seeds 1 to 6 | Seeds 7 to 11 |
|---|---|---|
| Before | 784, 59, 45, 1,407, 3, 42 | |
| Without five of the changes for SVC-1 and SVC-4, as before the regression | 16, 13, 0, 224, 6, 18 | 5, 0, 0, 0, 47 |
| Without SVC-1's earlier relays, pings and short timeouts alone | 269, 442, 308, 0, 1, 17 | |
| A second window for the operations of slow nodes | 492, 22, 306, 0, 0, 50 | |
| An overdue attempt to a slow node leaves the window | 386, 11, 1,340, 0, 265, 87 | |
| Interrupted heartbeats count as slow | 0, 0, 24, 952, 10, 407 | |
| The fix, but a majority of the targets must be listed | 220 with seed 3 | 0, 42, 3, 14, 75 |
| The fix (kept) | 0, 0, 256, 0, 0, 0 | 3, 0, 0, 0, 2 |

With seed 3 the hottest key alone keeps its three links full while the backlog of the start drains, which remains open.

**Cost.** In a pg with a congested member, a read is hedged only after 1 s, also away from a member that has failed.

**Tests.** `CongestedMember.*`.
