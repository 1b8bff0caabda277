# OPS-81: status counts the slots of an old disk until they are compared

**Found by.** `test_pool_of_the_previous_release_converts_to_zones_and_coding_and_splits`, once on a busy machine.

**Symptom.** A holder of a 4+3 pool restarted on a disk from before the encoding, and 1.3 s after it was up, health was `ok`. The test then killed a zone. Six of 512 pgs
had three slots there and a fourth that was not yet repaired, and were blocked. Nothing was lost, since the zone's disks were intact.

**Cause.** A slot table names a holder's store, which an old disk keeps. Each primary compares the slot at its next maintenance after the restart, and only
then records it as incomplete. Status reads the tables. A replica has no such interval, because its pg peers.

**State.** Open. `node ok-to-stop` and `node lost` ask the primaries, which count only a comparison since the restart, so the test now waits for the first.
Status would need the boot at which each slot was compared, and so one commit for each slot of every restarted node, or a survey by the leader.

**Tests.** `SlotRepair.RestartedHolderCountsOnlyOnceItIsCompared` checks the survey, and is an expected failure for status.
