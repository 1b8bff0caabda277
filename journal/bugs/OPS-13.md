# OPS-13: a failed `cluster finalize` prevented the downgrade

**Found by** the model testers of upgrades and of the operator's tools.

- Some nodes recorded the level before another failed to. Each now creates a probe file in the first round, which
  changes nothing. If a node fails between the rounds, the command exits 5 and says that some may refuse the old
  release.
- Below level 3 the monitors recorded no removed store, so a removed node rejoined undrained. Older monitors ignore that
  field, so it is now always written.

**Not chosen.** Committing the level first would let a node store new records before its directory refuses the old
release.

**Tests.** `test_node_that_cannot_create_a_file...` and `test_removed_node_stays_drained_before_finalize`.
