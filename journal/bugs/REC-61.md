# REC-61: `monitor recover` reported a loss of shards whose records had been deleted

Found by the simulator.

**Symptom.** With a node in `--lost`, the command asked for `--accept-data-loss`, although every record had at least k shards. No data
was at risk.

**Cause.** It compares the reported shards with the highest locator count among the members of a pg. A member that was still recovering
had locators that had been replaced in its absence, and whose shards had been collected.

**Fix.** Only the members with the whole history count. If there is none, the highest count still applies.

**Limit.** The count remains an upper bound, because a pending entry may replace a locator.

**Tests.** `ShardRetirement.RebuildIgnoresTheDeletedLocatorsOfARecoveringMember` and
`SlotRebuild.LocatorsOfARecoveringMemberCountOnlyWithoutAWholeHistory`.
