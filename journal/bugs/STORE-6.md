# STORE-6: after a repair on a nearly full disk, deletes freed nothing

**Found by.** The model tester that followed up the leads.

**Cause.** There were three. Compaction copied segments whose hard links in the quarantine kept their space, until
deletes failed. With a rebuilt index only in memory, no segment was removed. And the quarantine waits for the copy
on this node, for which it may leave no room.

**Fix.** Compaction skips a segment with a second link unless the disk has room for a second log. An unsaved index
protects only the segments in which its rebuild searched for rows.

**Elsewhere.** The new test found that the preallocation of the next segment can take the last free blocks, which
the current one needs; the node then refused deletes for good. A write that lacks space now frees that
preallocation.

The removal of a linked segment also counted as free space until the next measurement, in which time recovery filled the
disk. It now lowers the capacity at once.

**A node whose copies do not fit.** Heartbeats report the quarantine. The leader marks a full node that has one out, if
R other hosts are up and would stay below 90% full. The node remains a holder, and other nodes get the copies. The
unchanged rule then removes the quarantine, and the leader marks the node in. It does so earlier if writes need its host.

**Still open, with only R hosts.** The last copy can only be on this node, and the quarantine must stay until that copy
exists. With 55 MiB of data on a disk of 100 MiB, no order of steps satisfies both. `reckon status` names the cause.

**Failed attempt.** Removing the quarantine of a full node at two other complete copies ended the hang, but weakened
the promise that a quarantine stays until its pgs have all their copies. It was reverted.

**Cost.** The node's data moves twice. Marking it out needs feature level 4, since a leader of 0.3 would not mark it in.

**Test.** `tests/cluster/test_full_disk_repair.py`: the two `test_deletes_*` that pass, `test_spare_host_*`, and two
expected failures with three hosts. `QuarantineDrain.*` has the conditions.
