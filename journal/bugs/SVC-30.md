# SVC-30: a needed node with a stalled disk flaps, and a pg whose disks all stall serves no read

Found twice by a model tester of the core, with `fsfreeze`.

**Symptom.** The nodes were marked down and up every 6 s, and each return blocked the writes of all their pgs. That happened with the
three disks of one pg, and with a single disk if some pool had one replica. Gets of the pg with three stalled disks timed out.

**Cause.** The leader released every held-down node that a blocked pg needed. No pg can peer with a stalled disk, so that gained nothing.

**Fix.** A stalled disk stays down. The exception is one that waits for space, which can serve a read-only activation; it returns
if the pg still needs it after its other held-down nodes. In the first script, 3 nodes were marked down instead of 15.

**Open.** The reads of a pg whose disks all stall fail until one recovers: 146 of 930 gets in that script, where a quarter go to one key. Release 0.3
and the code before [SVC-21](SVC-21.md) kept such nodes up, and failed no get, but 434 of 930 puts instead of 41, mostly of pgs with
working members. A node is up or down for all its pgs, so keeping the last holder up would again block the writes of all its others. Serving
both needs a lease for a node that is down, which was not attempted.

**Tests.** `LivenessTest.NeededNodeWithAStalledDiskReturnsOnlyIfItIsFull`, and `ServiceDelay.StalledDisksOfOnePgStayDownUntilTheyRecover`,
which has the expected failure.
