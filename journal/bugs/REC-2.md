# REC-2: a quota blocked disputes and `scrub restore`

**Found by.** The model tester that followed up the leads. At the quota, a third of the gets returned a deleted
object.

**Cause.** The rewrite that records or settles a dispute was refused like a put, also for a full member.

**Fix.** Those rewrites are exempt. They carry `original_version`, which no client may set.

**Elsewhere.** Recovery ignored the refusal and copied the one-sided version. It now waits, which only a primary of
0.3 can cause. A full store skipped reconciliation; see REC-3.

**Cost.** None.

**Test.** `Dispute.IsRecordedAndSettledAtTheQuota`.
