# SVC-30: a needed node with a stalled disk flaps, and a pg whose disks all stall serves no read

Found twice by a model tester of the core, with `fsfreeze`.

**Symptom.** The nodes were marked down and up every 6 s, and each return blocked the writes of all their pgs. That happened with the
three disks of one pg, and with a single disk if some pool had one replica. Gets of the pg with three stalled disks timed out.

**Cause.** The leader released every held-down node that a blocked pg needed. No pg can peer with a stalled disk, so that gained nothing.

**Fix.** A stalled disk stays down. The exception is one that waits for space, which can serve a read-only activation; it returns
if the pg still needs it after its other held-down nodes. In the first script, 3 nodes were marked down instead of 15.

With that alone, 146 of 930 gets still failed in that script, where release 0.3 kept the nodes up and failed none, but 434 puts. A seal and a
read need no write, though. If the members that are up are no seal quorum, a new primary now also seals those that are down and have run since
the activation. Members read, list and look up requests through a holder that is down, if none that is up has the range. This is as safe as
before: any node can be marked down just after its reply, and a stalled node could be sealed while it was up. The script then had no failure, and no call over 5 s.

**Regression.** A model tester of the core found that each unconditional put then waited 500 ms for each silent holder, in the optional read of the
previous version. That read asks no holder that is down.

**Regression.** The same tester found that the last copy on a stalled disk was never copied, even after `reckon node drain`, because its node no
longer returned. If no holder that is up has a page, recovery now pings those that are down, and copies from the first that answers.
A disk that hangs for reads too answers that ping, and its pgs then took all recovery permits, as another model tester of the core found.
A node now has only one such page in flight.

Two stalled disks with R=2 were also released once, if their peers had reported them before the stall timeout, and then stayed up for
5 s. The grace period of a returned node no longer covers its own report of a stall, unless it is full.

**Cost.** Nodes of release 0.3 ask no holder that is down, so between the upgrade of the monitors and that of the nodes, a pg whose last copy is on a
stalled disk neither serves nor is copied ([SVC-32](SVC-32.md)). A pg that needs dead nodes calls them in each attempt, so an attempt takes up to 250 ms longer, and a read up to 500 ms for each.
No second holder checks a page from a holder that is down, and `reckon status` counts such a pg as blocked until it has been copied.

**Tests.** `LivenessTest.ReleasedNodeIsDownAgain*`, `LivenessTest.NeededNodeWithAStalledDiskReturnsOnlyIfItIsFull`, `*StalledDisksOfOnePg.*`,
`ServiceDelay.LastCopyOnAStalledDisk*`, `ServiceDelay.DisksThatHangForReads*`.
