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

**Still open.** If what the node must copy does not fit beside its quarantine, it stays full until it is drained or
those objects are deleted. Its log says so.

**Failed attempt.** Removing the quarantine of a full node at two other complete copies ended the hang, but weakened
the promise that a quarantine stays until its pgs have all their copies. It was reverted. A real fix must place the
third copy on another node.

**Cost.** None.

**Test.** `tests/cluster/test_full_disk_repair.py`: the two `test_deletes_*` that pass, and two expected failures.
