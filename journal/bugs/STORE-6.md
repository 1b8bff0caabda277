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

**Still open: a node whose copies do not fit.** The quarantine stays until the node's pgs have all their copies (D6), and a
full node is not marked out (F1), so one of those copies belongs on this node. With 55 MiB of data on a disk of 100 MiB, no
order of copies and removals satisfies both. Only a new store that shared the old one's blocks could, and it would have to
trust the files that failed. Heartbeats report the quarantine, so `reckon status` names the cause. The operator drains the
node, which checks the space of the others first, or moves the quarantine.

**Failed attempts.** Removing the quarantine of a full node at two other complete copies ended the hang, but weakened
the promise that a quarantine stays until its pgs have all their copies. It was reverted.

The leader then marked such a node out, if the weights suggested that its peers had room. That contradicts F1, and a model tester
showed why F1 exists: with racks of unequal size a healthy node filled up, and 198 of 200 puts failed. It was reverted too.

**Test.** `tests/cluster/test_full_disk_repair.py`: the two `test_deletes_*` that pass, `test_spare_host_*`, and two
expected failures with three hosts. `QuarantineDrain.*` checks F1.
