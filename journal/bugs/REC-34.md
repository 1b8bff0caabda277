# REC-34: an irreparable object stops the compaction of a nearly full node

**Found by.** A review of [REC-32](REC-32.md). With one object corrupt on all three nodes and under 2% free on one, deleting half of the objects
freed nothing there, and puts still failed after 60 s, in 2 of 2 runs. Without the corruption, and with release 0.3, puts resumed in one run each.

**Cause.** While a segment has a corrupt record, compaction leaves 1/32 of the store free for its repair. No repair comes.

**Open.** No fix was tried. Compaction could reserve nothing for records that no holder has intact.

**Test.** `DamagedFullMember.CompactsBesideIrreparableObjectsWithLittleFreeSpace`, an expected failure.
