# REC-31: each activation exempted more chunks from the quota

**Found by.** A review of the second fix of REC-6. While collection waited and a member kept restarting, a pool grew
without limit.

**Cause.** A pg exempts what it holds at the start of an activation, which includes what the last one had begun to count.

**Fix.** The leader limits a pool's exempt chunks to its quota, plus the larger of the quota and the most live data that it has
held. Deleted objects of any size therefore still do not count, and a pool stores at most about three times its quota.

**Failed attempt.** Taking the highest counted size as the live data. Below feature level 4, a restarted member counts every chunk in its
first sample, which raised the limit again.

**Cost.** One field in the usage sample. A new leader starts from what the pool stores, so each election can add one more quota or two.

**Test.** `DegradedQuotaAtLevel.ChunksWhoseCollectionWaitsAreLimitedAcrossActivations`, `DegradedQuota.ChunksWhoseCollectionWaitsAreLimited`.
