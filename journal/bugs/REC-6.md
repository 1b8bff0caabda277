# REC-6: one failed node made quotas wrong

**Found by.** The model tester of deletion. A pool at 80% refused puts, one at 105% took them, and a live window of
10 MiB filled a quota of 100 MiB.

**Cause.** The leader weighted each pg by its number of complete replicas. Chunks whose collection waited for the
absent node counted too.

**Fix.** Nodes report each pg, and the leader counts it once, with its last sample while nobody reports it. Pgs that
were never reported can keep a pool full, but cannot make it full. While a member lacks the history, and for 5
minutes after that or a new activation, the reporting node scans the chunks of open uploads and leaves out the other
unreferenced ones. Collection needs the same confirmations as before.

**Rejected.** A count kept by the collector is lost when the primary changes, which is exactly when a node returns.

**Regression.** Without a limit on the exempt chunks, the model tester of this fix stored 174 MiB under a quota of
16 MiB and stopped the other pools. A limit of twice the quota then let a long outage fill a pool with a high
turnover.

**Second fix.** A substitute has every write of an upload that began after it joined, so it confirms that upload's
collection from its own index. All R members still confirm, and only chunks from before the activation wait. A pg
exempts at most what it held at the activation's first sample, which covers all of those. REC-31 adds a limit.
The exemption also applies below feature level 4.

**Cost.** A new message at feature level 4; below it the estimate remains. The leader's work each second grows with
the pgs of the pools that have a quota.

**Test.** `DegradedQuota.*`.
