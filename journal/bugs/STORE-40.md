# STORE-40: an irreparable object keeps the garbage of its segment

**Found by.** The fix of [REC-34](REC-34.md). Release 0.3 keeps such segments too.

**Symptom.** Deleting the neighbors of an object that is corrupt on every replica frees nothing. Each such object keeps one segment, which is
about 1/32 of a node's log. A full node stays full if all its garbage is in such segments.

**Cause.** Compaction frees whole segments, and never moves or drops a corrupt record.

**Open.** Overwriting or deleting the objects that `reckon scrub status` lists frees the segments. Two fixes were rejected without an
implementation. A copy of the corrupt bytes makes a transient read error permanent, for what may be the last copy. Holes around the record
look like damage to an index rebuild and to `node extract`, in release 0.3 too.

**Test.** `DamagedFullMember.CopiesNothingFromIrreparableSegmentsUntilTheirObjectsAreDeleted`, an expected failure.
