# REC-2: a quota blocked disputes and `scrub restore`

**Found by.** The model testers of the leads and of the core. At the quota, or on full stores, a third of the gets
returned a deleted object. After two disk replacements all did, with health `ok`.

**Cause.** The rewrite that records or settles a dispute was refused like a put. Recovery ignored that refusal, and
the one below feature level 3, and copied the one-sided version. A full store skipped reconciliation.

**Fix.** Those rewrites are exempt; they carry `original_version`, which no client may set. Recovery waits while a
dispute is refused, and logs why. A full store reconciles within its reserve (REC-3).

**Cost.** Below feature level 3, the recovery of a pg with such a key waits for `cluster finalize`, or for an
overwrite of the key.

**Test.** `Dispute.IsRecordedAndSettledAtTheQuota`.
