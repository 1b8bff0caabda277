# REC-21: a quota ignored pgs that had moved to a wholly new replica set

**Found by.** A model tester of the core. During growth, a pool took 10.7 MiB beyond its quota.

**Cause.** Only members with the whole history reported usage, and since REC-6 the leader kept the last sample of
any other pg.

**Fix.** The primary of such a pg starts from the sizes of a former member, and corrects them for each key that has a later
version in its own store. Puts, overwrites and deletes all count.

**Second fix.** A model tester of the core found that open uploads counted as 0 during such a move: the primary lacked their
markers, and exempted them as uncollected chunks. The former member now reports the size of its open uploads. A first
attempt counted all its unreferenced chunks, and so objects that were deleted just before the move, as another model tester found.

**Cost.** A new message at feature level 4. In pools with a quota, one lookup and about 32 bytes for each key written
during the move.

**Open.** `reckon pool list` shows the most complete replica, and so lags until the copy ends; a fix would run the meter in every pool
(`MovingQuota.SomeReplicaReportsTheCurrentObjectCount`). A new leader counts nothing for a pg whose members are all down, because
samples are kept only in memory; a fix would commit them (`QuotaAfterElection.CountsAPgWhoseMembersAreDown`).

**Test.** `MovingQuota.*`.
