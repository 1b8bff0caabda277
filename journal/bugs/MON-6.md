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
the loss of one monitor and two nodes leaves, from which they must recover unattended.

**Limits.** The directory of a removed or replaced monitor counts as an old disk if it is started again. Two old disks of
four monitors are no minority. Requiring every node for the fourth would not cover them either, since the nodes can be cut off
between their answer and the change.

## Nodes that were declared lost and still run

A second model tester cut off two of three nodes, declared them lost while they kept running, and repeated the case. The two
monitors served stale reads, and then replaced the state of the others, and with it acknowledged writes.

**The loss is fixed.** It was first thought to be as unavoidable as the reads, but it needs a process that has seen the growth to
follow the two monitors, and that process can tell. Every node that is not lost witnesses the fourth member before a fifth is added, so within
the fault model no cold start of three members loses a commit of five. Each lineage now records its member counts, each node keeps
the last one in its witness file, and such a cold start accounts for no loss. Nodes and monitors then exit or wait with their data unchanged,
as for [MON-1](MON-1.md), and `monitor recover` refuses stores from both sides. An election now makes the same check before it adopts a log.
[The manual](../../docs/monitors.md#monitors-ran-on-outdated-directories) has the remedy.

**The stale reads cannot be fixed.** Take three monitors and three nodes, and a time t.

| | A | B |
|---|---|---|
| At t | Nodes 0 and 1 are cut off, and monitors 0 and 1 are backed up | Nodes 0 and 1 are cut off, monitors 0 and 1 stop, and monitor 2 and node 2 are destroyed |
| Then | Nodes 0 and 1 are declared lost, others join, the monitors grow to five, and a key is overwritten | Nothing |
| Later | Monitors 0 and 1 start on the backups, and reach only nodes 0 and 1 | The same, on their own disks |

The four processes have the same disks and get the same messages in both, so they give a reader the same answer. B has one damaged
monitor disk of three and one of R storage disks, so P9 requires the value from before t. In A that is stale. One report of a node that has seen
the growth, or one answer of monitor 2, tells them apart and stops the cold start.

Only refusing a step of A remains. `node lost` cannot tell a node that is cut off from a destroyed one. Refusing the growth would have to last
for good after a real loss of those nodes, because a backup can have any age and only the operator's word, which `node lost` already is, says that a disk
will not return. The two nodes cannot take a write, since they are fewer than R. The two lost disks and the absent node also exceed the R-1 of the fault model.

**Cost.** Growth to five waits for every node, or for `node lost`. The member counts are appended fields that 0.3 skips.

**Tests.** `MonitorMembership.FifthMonitorNeedsEveryNodeThatIsNotLost`, `ColdStartOfTwoOldDisks.*`, `LostNodesAfterGrowth.*`, of which
`DoNotWitnessAColdStartOfTwoOldDisks` is the expected failure, and `monitor_membership.pml` without `EVERY_WITNESS` or `GROWTH_CHECK`.

The tester's script `old_majority_after_monitor_growth.py` expects `monitor add 4` to succeed while three nodes are cut off.
`test_two_old_disks_of_five_monitors_cause_no_stale_read` in `test_monitor_faults.py` replaces it: it checks the refusal, lets the nodes
witness the growth, and continues as the script does.
