# TEST-6: no test noticed a removed monitor in the majority

**Found.** By a review of the mutation tests: the mutation had survived, and was dropped.

**Cause.** A removed monitor stops voting as soon as it has fetched its removal, so in the existing tests its replies
never counted anyway.

**Fix.** The new test holds that fetch, stops two of the four remaining monitors, and expects that the leader is not
confirmed. The product was correct.

**Tests.** `PaxosRemovedProcess.ConfirmsNoLeadership`, with `removed-monitor-counts-toward-majority.patch`.
