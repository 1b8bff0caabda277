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
  entries committed, and discards them. The command now refuses, and names the directories to copy.

**Found in the fix.** A model tester of the operator's tools lost the last copy with `--lost` beside a node that had a
missing segment, and so knew of corruption that it had not listed. Such a node now reports none of its copies as intact,
as it does for `node lost`. The test of the procedure for 0.2 showed that the refusal named no node, and only the first of
several losses, although `--accept-data-loss` accepts them all.

**Rejected.** Committing the pending entries of 0.2 could replace an acknowledged write: the same summaries result if an
activation on a lost or rolled-back store discarded them and reused their sequence numbers. An expected failure that demanded
it was replaced by a test of the refusal and of `node extract` on the copy, with a real 0.2.

**Cost.** With a pool of one replica, any quarantine causes the refusal.

**Tests.** `test_quarantines_with_the_last_copies...`, `FormerStoresTest.EveryPgCountsAfterARebuild`,
`Rebuild.RefusesANodeOnItsFormerDisk`, `Rebuild.RefusesToLoseTheLastIntactCopy*` and `test_copy_that_release_0_2_left_undecided...`. The
simulator's operator now erases a former disk that the command refuses.

**A regression.** In simulator seed 4931, the comparison of store ids refused a replacement disk with the last copy, because
every saved map that named it was lost. A store with an activation after the newest map is now accepted.
`Rebuild.AcceptsAReplacementDiskThatNoMapNames` shows it.
