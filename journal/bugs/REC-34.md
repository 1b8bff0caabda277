# REC-34: an irreparable object stops the compaction of a nearly full node

**Found by.** A review of [REC-32](REC-32.md). With one object corrupt on all three nodes and under 2% free on one, deleting half of the objects
freed nothing there, and puts still failed after 60 s, in 2 of 2 runs. Without the corruption, and with release 0.3, puts resumed in one run each.

**Cause.** While a segment has a corrupt record, compaction leaves 1/32 of the store free for its repair. No repair comes.

**Fix.** The reserve existed because the copies from a damaged segment take space and free none. They are no longer made when that
matters: if damage is known, or the copies would leave the store full, compaction first verifies the segment. A damaged one waits for its
repair, which may take free space once the whole segment fits. An intact one always frees space, so it needs no reserve.

**Elsewhere.** Compaction waited if the emptiest segment did not fit, although a smaller one did. It now chooses among those that fit.

**Cost.** In those two states compaction reads each segment twice. [STORE-40](STORE-40.md) remains.

**Tests.** `DamagedFullMember.*`. The first one required the event of a compaction without space, which was the bug itself; it now requires a
damaged segment.
