# STORE-6: after a repair on a nearly full disk, deletes freed nothing

**Found by.** The model tester that followed up the leads.

**Cause.** There were three. Compaction copied segments whose hard links in the quarantine kept their space. With a
rebuilt index only in memory, no segment was removed. And the quarantine waited for the copy on this node, for which
it left no room.

**Fix.** Compaction skips a segment with a second link unless the disk has room for a second log. An unsaved index
protects only the segments in which its rebuild searched for rows. A full node removes its quarantine once, in each
pg, all other members and at least two are up with the whole history: keeping it would prevent the third copy for
good.

**Elsewhere.** The new test found that the preallocation of the next segment can take the last free blocks, which
the current one needs; the node then refused deletes for good. A write that lacks space now frees that
preallocation.

**Cost.** On a full disk, a quarantine can be removed at two intact copies instead of three. With fewer than three
replicas it stays, and the node must be drained.

**Test.** The two `test_deletes_free_space_*` and `test_store_that_takes_most_of_its_disk_is_replaced` in
`tests/cluster/test_full_disk_repair.py`; `FormerStoresTest.FullStoreNeedsTwoOtherCopies`.
