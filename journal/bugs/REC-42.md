# REC-42: streams that were opened before a move wrote past the quota

**Found by.** A model tester of the core. While all nodes were drained over slow links, 12 streams took a pool to 624 MiB of a quota of 400 MiB.

**Cause.** The new primary lacked the streams' markers, so it exempted their new chunks as awaiting collection. The second fix of REC-21 counted only
the chunks that the former member has.

**Fix.** A chunk that was written during the move counts as part of an open upload until the primary has a version of its marker.

**Cost.** One lookup a second for each such upload.

**Test.** `MovingQuota.CountsTheNewChunksOfAnEarlierStreamUntilItIsAborted`.
