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

**Third fix.** `reckon pool list` showed the most complete replica, which lagged until the copy ended. The primary now runs the same
measurement for that command, in any pool, for at most a second. If no reply accounts for every committed write of a pg, the command shows `-`.

**Fourth fix.** A new leader counted nothing for a pg whose members were all down, because the samples were only in its predecessor's memory. The leader
now commits each sample that differs from the committed one by more than the pg's share of 0.1% of the quota, and the next leader starts from those.
That costs a monitor command at feature level 4, and at most one commit of 1,024 samples a second while pools with a quota are written.

**Rejected.** Committing only a pool's total attributes the writes and deletes during the election to the absent pgs. Committing a sample once its
pg stops reporting loses it if the leader fails with the members. Scaling up the other pgs refuses puts below the quota (REC-6).

**Fifth fix.** A quota that was set while all members of a pg were down omitted that pg, because only pools with a quota are sampled. From feature level 5, the leader
samples a pool before it commits its first quota, and refuses the change if a pg that has been active stays unmeasured for 5 s. Changing or removing a quota needs no sample.
The samples are committed within the following seconds, so a loss of the leader together with a pg's members in that time still omits the pg.

**Rejected.** Sampling every pg of every cluster costs the leader 32,768 samples a second for a feature that may be unused. Counting an unmeasured pg as full
would stop the writes of all other pgs because of an operator's command.

**Test.** `MovingQuota.*`, `MovingUsage.*`, `QuotaAfterElection.*`, `QuotaSetDuringAnOutage.*`.

**Independent review.** By reading, the fix holds from feature level 5, apart from the stated seconds before the samples are committed.
