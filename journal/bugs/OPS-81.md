# OPS-81: status counted the slots of an old disk until they were compared

**Found by.** `test_pool_of_the_previous_release_converts_to_zones_and_coding_and_splits`, once on a busy machine.

**Symptom.** A holder of a 4+3 pool restarted on a disk from before the encoding, and 1.3 s after it was up, health was `ok`. The test then killed a zone. Six of 512 pgs
had three slots there and a fourth that was not yet repaired, and were blocked. Nothing was lost, since the zone's disks were intact.

**Cause.** A slot table names a holder's store, which an old disk keeps. Each primary compares the slot at its next maintenance after the restart, and only
then records it as incomplete. Status read only the tables. A replica has no such interval, because its pg peers.

The interval was thought to be 2 s at most. But an old disk with more shards than the pg has locators looks like one with garbage, and was listed only with the
periodic check, up to 10 minutes later.

**Fix.** The leader keeps, in memory, the pgs whose primaries have found a slot intact on each node's current process (`RestartedHolders`). Before each status it asks for the
others with the survey of `node ok-to-stop`, which also makes the primary list a slot with surplus shards. Until then the slot is no spare one, so its pg is `degraded`. It never makes a pg `blocked`.
A primary is asked only once its heartbeat shows an epoch with the new boot id. A node's first process needs no comparison.

| Alternative | Why not |
|---|---|
| The boot id of the last comparison in the slot table | One commit for each slot of every restarted node, and a change of the format |
| A list of uncompared pgs in the heartbeat | A change of the format. The primary would also have to list every slot with surplus shards at once, whatever the cause. |
| A survey of all slots for each status | Each new activation and each forgotten candidate for collection would lower the health. |

**Cost.** Health becomes `ok` up to one maintenance interval of 1 s later after a restart. A new leader surveys the slots of every node that has ever restarted, once, and counts none of
them in a pg that has no active primary with the whole history. Status scans the coded pools twice while a comparison is missing.

**A false alert.** The first version let uncompared slots lower the spare count to 0. On ten real nodes that had each restarted once, the leader failed while a reweighted node copied
the history on a slow link. Status then showed 0 instead of 3 for all 40 s that were sampled, with every node up, which fires the critical `ReckonNoSpareShard` after a minute. Such slots now
lower the count to 1 at most. Their pgs stay `degraded` until the copy ends.

**Tests.** `SlotRepair.RestartedHolderCountsOnlyOnceItIsCompared`, `UncomparedSlotsAlone*`, `SurplusOfAnOldDisk*`, `PrimaryThatHasMissedARestart*` and `HealthIsOkSoon*`. The upgrade test again waits only for `ok`.
