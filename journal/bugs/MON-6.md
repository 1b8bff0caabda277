# MON-6: two old disks outvote five monitors

**Found.** By the model tester of the monitors. Three of five nodes were cut off while a node joined and the monitors
grew to five. Two monitors then restarted on disks from before that, took the three nodes as their witnesses, and later
overrode the other monitors.

**Cause.** Half of the current nodes witnessed the growth. Two old disks have no intact partner that bounds the age of
their map, so that half need not meet a majority of its nodes. The model missed it because it had one witness, and never
allowed a second damaged disk after a growth.

**Fix.** Before a fifth monitor is added, every node that is not lost must witness the log. Otherwise the command names
the nodes and changes nothing. A fourth needs no such rule, because four monitors tolerate only one damaged disk.

**Rejected.** No rule of the cold start can help. With disks from just before the cut, the two monitors see exactly what
the loss of one monitor and two nodes leaves, from which they must recover unattended. The tester's script therefore
stops at its `monitor add 4`, which it expects to succeed.

**Limits.** The directory of a removed or replaced monitor counts as an old disk if it is started again.

**What cannot be fixed.** A second model tester cut off two of three nodes, declared them lost while they kept running, and
repeated the case: the stale reads and the override returned. It needs every node that has seen the growth to be absent too, since
the report of any one stops the cold start. The two monitors and the two nodes then have the same disks, and get the same messages,
as if the third monitor and the third node had been destroyed at the time of the backup. B9 requires service in that case, so no rule
of theirs can refuse it in this one. Refusing the growth instead would have to last for good after a real loss of those nodes, because
only the operator's word, which `node lost` already is, says that a disk will not return. The two lost disks and the absent node also exceed
the R-1 of the fault model. `LostNodesAfterGrowth.*` shows both sides of that boundary.

**Cost.** Growth to five waits for every node, or for `node lost`.

**Tests.** `MonitorMembership.FifthMonitorNeedsEveryNodeThatIsNotLost`, and `monitor_membership.pml` without
`EVERY_WITNESS`.
