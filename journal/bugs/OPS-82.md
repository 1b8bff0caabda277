# OPS-82: `node lost` overlooked the shards of a pg that cannot peer

**Found by.** The simulator, in 3 of 9,700 coded seeds, four fifths of them with splits.

**Symptom.** A pg needs `node lost` to peer, and the command demands `--accept-data-loss`, although every record has k shards on nodes that are up. Nothing is lost with that flag either.

**Cause.** Without a primary, the [survey](OPS-80.md) had two gaps:

1. It asked only each slot's current holder. After a split, most slots of the upper child are still on their former holders.
2. It chose the member with the most locators. One that had lost its last watermark still had a deleted locator, whose shards were partly collected.

**Fix.** The comparing replica reads the slot table, and lists the former holders too. The survey prefers the member with the highest watermark.

A review found two gaps in that fix. The restart of a former holder during the survey did not fail the command.
And a member whose index rebuild had lost rows won by its watermark, which hid those locators; its claims must now reach the watermark.

2 of the next 7,000 seeds were refused too, which was no measurably lower rate. There were two further causes.

1. **A pending locator of the sibling.** Both children of a split inherit the parent's pending entries. `StoreReporter` answered `SummarizeReplicasRequest` without a map, so
   it counted a pending locator in both. The child that does not own the key then had more locators than shards, and `assess_shard_set` called every slot incomplete.
   This was the cause of `--seed 41015651 --coded --splits --deployment-faults` at 4cce3541, which was first attributed to the next cause, wrongly.
   The handler now has the node's map. The comparison of listings had the same fault, which the count had hidden.
2. **A watermark that every surviving member has lost.** They still had the locator of a deleted object whose shards were collected, and the same count failed.
   No seed is known to have this cause. A member now syncs its log before it votes for an erasure of shards, so the count is a valid lower bound.
   Dropping the count instead would have accepted a locator without any shard on the evidence of a pending entry, which peering may discard.

After both fixes, 7,100 seeds of `--coded --splits` passed: 600 from 47000000, 2,500 from 47100000 with `--deployment-faults`, and 4,000 from 47200000 at 8580bb6a.
The earlier rate, 5 in 16,700, would have given about two refusals, so the scenarios are the stronger evidence.

**Tests.** `BlockedChild.*`, `SlotsWithoutPrimary.*`, `ShardRetirement.PartlyCollected*` and `LostPrimaryOfACodedPg.*`. The test of the lost watermark waited for the erasure
while the syncs were delayed. It now expects that none happens.
