# OPS-82: `node lost` overlooks the shards of a pg that cannot peer

**Found by.** The simulator, in 3 of 9,700 coded seeds, four fifths of them with splits.

**Symptom.** A pg needs `node lost` to peer, and the command demands `--accept-data-loss`, although every record has k shards on nodes that are up. Nothing is lost with that flag either.

**Cause.** Without a primary, the [survey](OPS-80.md) had two gaps:

1. It asked only each slot's current holder. After a split, most slots of the upper child are still on their former holders.
2. It chose the member with the most locators. One that had lost its last watermark still had a deleted locator, whose shards were partly collected.

**Fix.** The comparing replica reads the slot table, and lists the former holders too. The survey prefers the member with the highest watermark.

A review found two gaps in that fix. The restart of a former holder during the survey did not fail the command.
And a member whose index rebuild had lost rows won by its watermark, which hid those locators; its claims must now reach the watermark.

**State.** Partly fixed: 2 of the next 7,000 seeds were refused too, which is no measurably lower rate. Two causes remain open. Both refuse the command, and neither loses data.

1. **A pending locator of the sibling.** Both children of a split inherit the parent's pending entries. `StoreReporter` answers `SummarizeReplicasRequest` without a map, so
   it counts a pending locator in both. The child that does not own the key then has more locators than shards, and `assess_shard_set` calls every slot incomplete.
   This is the cause of `--seed 41015651 --coded --splits --deployment-faults` at 4cce3541: the upper child has no shard and no indexed locator, and counts the one at sequence number 36.
   That seed was first attributed to the next cause, wrongly. The handler needs the node's map.
2. **A watermark that every surviving member has lost.** They still have the locator of a deleted object whose shards are collected, and the same count fails.
   The test has no grace period before the collection, and delays the members' syncs. The default period is 10 s. No seed is known to have this cause.

**Tests.** `BlockedChild.*`, `SlotsWithoutPrimary.*` and `ShardRetirement.PartlyCollected*`. `LostPrimaryOfACodedPg.*` has an expected failure and a passing control for each open cause.
