# SVC-7: overload marks healthy nodes down, and several slow disks stay up

Listed from [slow-machines.md](../slow-machines.md), [degraded-nodes.md](../degraded-nodes.md) and [hot-keys.md](../hot-keys.md).

**Partial fix.** A burst that filled one rack's link got that rack marked down after `rack_timeout`, in 1 of 4 seeds of the
simulated setup F after a cut-off. Silence in other racks disabled that timeout only while it lasted. A gap of over half the timeout
between two heartbeats now counts for another 700 ms. With this change alone, none of 6 seeds marked a node down.

**Cost.** A rack that fails within 700 ms of such delays on 5% of the nodes is marked down after 700 ms instead of 300.

**Slow disks in three racks** counted as overload, so the reports about them were ignored. A heartbeat's write latency now includes the log
write in progress. A node whose own latency exceeds 100 ms and eight times the median is no sign of overload. In the simulator three such
nodes are down after 1.5 s, as is one whose disk has a bandwidth limit.

**Tests.** `RackFailureTest.RecentDelaysInOtherRacksDisableTheRackTimeout`, `ServiceDelay.ThreeNodesWithSlowDisksAreMarkedDown` and `FewSlowDisks.*`.

| Still open | Expected failure |
|---|---|
| A disk with only a bandwidth limit passes the 4 KiB test writes, so it returns after each hold-down. No fix was tried. | `FewSlowDisks.WithABandwidthLimitStayDown` |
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
