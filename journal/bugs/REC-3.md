# REC-3: a full node never copied the deletions that it had missed

**Found by.** The model testers of deletion and of the store. Half of all puts failed for good, even in an empty
cluster. A node at 66% filled itself with the new objects before it reached the older tombstones.

**Cause.** A full store planned no copy. Without the whole history it also confirmed no collection of chunks, so
deleting large objects freed nothing on any member.

**Fix.** A full store keeps copying. It stores tombstones and manifests, and every other object as a placeholder
that does not count as corrupt. It so claims the history, frees what was deleted or overwritten, and confirms
collections from its own index. The record omits placeholders, so no holder is released, and reads go through the
holders. Recovery fills the placeholders once there is space. New rows may take an estimated half of the reserve;
beyond that, the store only applies the versions that replace its objects, and claims nothing. Fullness is checked
for each object, so pages in flight no longer overshoot.

**Rejected.** Applying only the tombstones leaves large objects uncollected. Letting the member abstain would reduce
the confirmations that a collection needs. Dropping the stale replica gives up a copy.

**Elsewhere.** A full store also skipped the reconciliation of differing replicas; it now uses the same share of the
reserve. `RangeSet::remove` rebuilt the whole set, which is quadratic with many placeholders.

**Regressions.** The model tester of this fix found two. After a downgrade, 0.3 repaired the placeholders until the
disk had no free block; they now need feature level 4, and below it a full store only applies tombstones. `monitor
recover` counted placeholders as copies; it now counts the intact claims. It also found that the repair of corrupt
objects took the last block of a full store, as in 0.3. Without room, a repair now turns the record into a
placeholder, which compaction frees.

**Cost.** The data that a full store cannot keep is transferred twice. One field in the placeholder record and index
row.

**Still open.** If the keys that a full node lacks exceed its share of the reserve (110,000 did on a small test
disk), it confirms no collection in those pgs. If only large objects fill it, it stays full until it gets more space
or less weight. `FullMember.ConfirmsTheCollectionAfterMoreDeletionsThanItsReserveHolds` is the expected failure.

**Test.** `FullMember.*`.
