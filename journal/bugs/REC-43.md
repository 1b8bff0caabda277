# REC-43: a pg whose former members were all down took puts without a quota

**Found by.** A model tester of the core. The three disks of a pg stalled, substitutes took over (SVC-30), and the pool accepted 80 MiB at a quota of 20 MiB.

**Cause.** The new primary measured the pg only through a holder that is up. Without one it reported nothing, and the leader kept its last sample.
If the holder died later, the measurement stopped in the same way.

**Fix.** The primary also asks the holders that are down, as reads do. If none answers, it reports what it stores as a lower bound, and the leader counts the
larger of that and the last sample.

**Rejected.** Their sum counts each overwritten object twice, and so refuses puts below the quota.

**Open.** While no holder of a pg's earlier writes answers, the pool can exceed its quota by that pg's earlier size. No fix is exact: the running processes are in
the same state whether the new writes replace the earlier objects or have other keys, and only one of those executions reaches the quota.
The expected failure is `MovingQuota.AddsNewKeysToThoseOfFormerMembersThatAreDown`.

**Test.** `QuotaWithoutFormerMembers.*`.
