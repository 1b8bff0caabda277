# STORE-4: the scrub after an interrupted one skipped objects

**Found by.** The model tester of the store. It verified about 6,200 of 16,000 objects and reported success.

**Cause.** A checkpoint saved the position of a scrub, but not that one was running. The next scrub began at that
position.

**Fix.** A scrub starts with a checkpoint that records it, and continues after a restart. A requested scrub is
always a whole one, after the running one.

**Elsewhere.** The position advanced before its 16 objects were read, so a restart could skip those too.

**Cost.** One more checkpoint for each scrub, and one checkpoint field.

**Test.** `InterruptedScrubTest.*`.
