# OPS-3: `monitor recover` gave up quarantines and pending copies, and accepted a former disk

**Found by** the model tester of upgrades and the operator's tools.

- The command knew nothing of quarantines, and rebuilt their pgs as empty. Nodes now report one. If quarantining and
  lost nodes reach a pool's replica count, the command refuses; with `--accept-data-loss`, pgs without a replica stay
  blocked.
- A rebuilt record has no holder for a quarantined store, which its node took for redundancy. After a rebuild, a
  quarantine stays until every pg of the cluster has all its copies.
- `--lost` gave up the last intact copy of an object that another node had found corrupt, as a tester of these fixes
  showed. Such a pg is now incomplete.
- Store ids were compared only for empty stores. They now always are, except beside a quarantine, which `node restore`
  leaves.
- Release 0.2 did not record where an activation ended, so a rebuild cannot tell whether a former member's pending
  entries committed, and discards them. The command now refuses, and asks for a copy of that directory.

**Open.** In the last case, `--accept-data-loss` still discards the entries. Committing them could replace an
acknowledged write that has the same sequence number, and the summaries do not identify a write.

**Cost.** With a pool of one replica, any quarantine causes the refusal.

**Tests.** `test_quarantines_with_the_last_copies...`, `FormerStoresTest.EveryPgCountsAfterARebuild`,
`Rebuild.RefusesANodeOnItsFormerDisk` and `PgRecordRebuild.FindsPendingCopies...`, which has the expected failure. The
simulator's operator now erases a former disk that the command refuses.

**A regression.** In simulator seed 4931, the comparison of store ids refused a replacement disk with the last copy, because
every saved map that named it was lost. A store with an activation after the newest map is now accepted.
`Rebuild.AcceptsAReplacementDiskThatNoMapNames` shows it.
