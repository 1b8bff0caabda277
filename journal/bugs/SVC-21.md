# SVC-21: slow disks in three racks made reads time out

Found by a model tester of the clients. A regression from the fix for slow disks in [SVC-7](SVC-7.md).

**Symptom.** With syncs of 1.5 s on 3 of 7 nodes, gets failed after 10 s, and each of those nodes was marked down every 7 s.

**Cause.** The leader marked down all three holders of some pgs together. It then had to mark them up again, and each epoch made
their pgs peer on the slow disks.

**Fix.** While the suspects are in so many racks that only their slow disks distinguish the fault from overload, the leader
first checks the pg records. A suspect is marked down only if no pg would need it. The last holder of a pg therefore stays up until
the substitutes have copied its data. In the original script the third node was marked down after 22 s, and no get took over 0.1 s.

**Failed attempt.** Keeping all holders of such a pg up served the reads, but an open loop of 50 puts a second timed out.

**Regression.** At first only suspects with slow disks were checked, so a node with a network fault beside two slow disks was
never marked down, as a model tester of the core found. Every suspect is now checked. A stalled disk also stayed up as
a last holder, and blocked its other pgs. It is now marked down without the check.

The leader then released all three holders of the blocked pg, so the stalled node was up again after 5 s. It no longer
releases a stalled disk ([SVC-30](SVC-30.md)).

**Cost.** Such nodes are marked down up to 350 ms later, plus two scans of the pg records.

**Tests.** `ServiceDelay.LastSlowDiskOfAPgIsMarkedDownOnlyOnceItsDataIsCopied` and `*IsMarkedDownBesideTwoSlowDisks`.
