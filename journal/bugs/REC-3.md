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
objects took the last block of a full store, as in 0.3. A repair now leaves the room that compaction needs; see
REC-23 and REC-24.

**Cost.** The data that a full store cannot keep is transferred twice. One field in the placeholder record and index
row.

**Second fix.** A store that lacked more keys than its reserve holds, or any put before `cluster finalize`, still
confirmed no collection. A member now votes from its own index on each key whose later writes it claims. For the other
keys, a full store that would otherwise copy the history looks up the version that this copy would give it. Every
holder that is up must answer, former members included; none may contradict, and REC-30 says how many must agree.
All R members still vote. Before `finalize`, a full store also applies
overwrites that are smaller than its version. The cost is up to two lookups on each holder for each upload.

**Third fix.** A primary collected only the chunks that it stores, so those written in the absence of a full primary stayed on the
other members. While the primary lacks history, the first member that has it collects too, with the same confirmations, and sends
its deletions to the primary. That costs one message type, and duplicate deletions of the chunks that both have.

**Open.** A new member is full before it has the start of the history, the former holder is gone, and the upload's marker has
been purged. Only R-1 indexes then show that the marker is absent, and the chunks wait until the member has room. No fix can keep R
confirmations: the member and its peers are in the same state if the upload is open, has acknowledged parts, and those R-1
indexes lack its marker. With two replicas that is one wrong index, which D7 must tolerate. With more, the R-1 indexes
would still tolerate one, but accepting them weakens the guarantee that all R confirm a deletion, which is the fault
that REC-30 closed. The missing evidence is the marker's tombstone, which no store has any more. Keeping every such
tombstone would cost a row for each large object that was ever written, and would not help existing data. So the chunks wait, and nothing is lost. The expected failure is
`FullMemberAfterPurge.ConfirmsTheCollectionDuringItsFirstCopyWithoutTheFormerHolder`.

**Test.** `FullMember.*`, `FullMemberAfterPurge.*`, `FullMemberBeforeFinalization.*`.
