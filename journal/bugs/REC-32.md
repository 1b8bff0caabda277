# REC-32: corrupt records stopped the compaction of a full node for good

**Found by.** A model tester of the core. With one corrupt object and under 3% free, or with 600 of them, deletes freed nothing.

**Cause.** A regression from REC-24. Compaction keeps a segment with a corrupt record, and then leaves 1/32 of the store free for
its repair. The repair waited for 1/16, which only compaction could provide.

**Fix.** A repair may take any free space if its record keeps a compacted segment, because it frees more than it takes. The
segments with the fewest live bytes come first, so that partial repairs cannot take all of it.

**Failed attempt.** Without a margin for the log's zero fill, a repair that seemed to fit blocked the log.

**Elsewhere.** A segment that a checkpoint removed between two surveys stayed listed as damaged, and so kept the 1/32 reserved.

[REC-34](REC-34.md) removed that reserve: the repair now precedes the copies.

**Test.** `DamagedFullMember.CompactsDamagedSegmentsWithLittleFreeSpace`.
