# SVC-7: overload marks healthy nodes down, and several slow disks stay up

Listed from [slow-machines.md](../slow-machines.md), [degraded-nodes.md](../degraded-nodes.md) and [hot-keys.md](../hot-keys.md).

**Partial fix.** A burst that filled one rack's link got that rack marked down after `rack_timeout`, in 1 of 4 seeds of the
simulated setup F after a cut-off. Silence in other racks disabled that timeout only while it lasted. A gap of over half the timeout
between two heartbeats now counts for another 700 ms. With this change alone, none of 6 seeds marked a node down.

**Cost.** A rack that fails within 700 ms of such delays on 5% of the nodes is marked down after 700 ms instead of 300.

**Still open, with no fix tried.**

- Reports about slow nodes in three racks count as overload and are ignored. A heartbeat has no current log write latency by which
  the leader could tell the two apart.
- A disk with only a bandwidth limit passes the test writes.
- A much slower machine can be marked down as isolated, and hot keys near capacity fail a few calls.

**Tests.** `RackFailureTest.RecentDelaysInOtherRacksDisableTheRackTimeout`, and the expected failure
`ServiceDelay.ThreeNodesWithSlowDisksAreMarkedDown`.
