# OPS-82: `node lost` overlooks the shards of a pg that cannot peer

**Found by.** The simulator, in 3 of 9,700 coded seeds, four fifths of them with splits.

**Symptom.** A pg needs `node lost` to peer, and the command demands `--accept-data-loss`, although every record has k shards on nodes that are up. Nothing is lost with that flag either.

**Cause.** Without a primary, the [survey](OPS-80.md) had two gaps:

1. It asked only each slot's current holder. After a split, most slots of the upper child are still on their former holders.
2. It chose the member with the most locators. One that had lost its last watermark still had a deleted locator, whose shards were partly collected.

**Fix.** The comparing replica reads the slot table, and lists the former holders too. The survey prefers the member with the highest watermark.
If every surviving member has lost that watermark during a collection, the command still refuses.

A review found two gaps in that fix. The restart of a former holder during the survey did not fail the command.
And a member whose index rebuild had lost rows won by its watermark, which hid those locators; its claims must now reach the watermark.

**State.** Partly fixed: 2 of the next 7,000 seeds were refused too, which is no measurably lower rate. One is `--seed 41015651 --coded --splits --deployment-faults` at 4cce3541.
Both surviving members of a child have six pending entries there, and no holder has a shard of it. That fits the lost watermark, but was not confirmed, and has no scripted test.

**Tests.** `BlockedChild.*`, `SlotsWithoutPrimary.*` and `ShardRetirement.PartlyCollected*`.
