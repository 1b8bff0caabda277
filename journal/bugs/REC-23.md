# REC-23: a node with under 6% free never repaired a corrupt object

**Found by.** A model tester of the core. An object of 4 KiB awaited repair for good, with 40 MiB free.

**Cause.** Since REC-3, a repair had to leave 1/16 of the store's size for compaction.

**Fix.** Below that, repairs may still take an eighth of the free space. Further ones wait for deletes, because they
would otherwise take the room that those need, and `reckon status` says so.

**Test.** `FullMember.RepairsASmallObjectWithLittleFreeSpace`.
