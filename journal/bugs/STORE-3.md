# STORE-3: a node acknowledged writes into deleted segments

**Found by.** The model tester of deployment. After `rm` of the segments of a running node, health stayed `ok` and a
scrub found nothing.

**Cause.** Reads, writes and the scrub use open descriptors. A start did not compare the files with the index
either.

**Fix.** Every 2 s the node checks that the path of each segment still names the open file, and otherwise exits.
That also detects a replaced file, a moved directory and a mount over it. A start that finds a segment missing, or
shorter than its live bytes, reports corruption and scrubs.

**Limits.** Writes in the 2 s before the check are lost on that node, as if its disk had failed after them. A
truncation that leaves at least the live bytes is found by a read or the next scrub.

**Cost.** Two system calls for each segment every 2 s, in a background thread.

**Test.** `test_node_exits_without_its_segment_and_is_repaired`,
`StoreScrubTest.StartWithoutASegmentFindsItsObjects`.
