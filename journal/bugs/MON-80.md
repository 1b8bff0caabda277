# MON-80: an outdated slot table deletes shards

**Found by.** A directed test on real processes, after the author of the [slot tables](../slot-tables.md) had suspected it.

**Symptom.** Two of three monitor disks are destroyed and the third is an old copy. The operator runs `monitor lost --accept-data-loss` while
the storage nodes are stopped, and then starts them. Each store deletes the shard sets that it took over after the copy. If more than m slots of a
pg have moved since, its coded objects are lost, also those from before the copy. A replicated pool stays `peering` in that state, but keeps its data.

**Cause.** The old table calls the former holder verified, and the epoch jump raises its version. That permits the drop.

**Open.** It needs a damaged majority of the monitors, which is outside the fault model. `monitor recover` restored all 60 objects from the
same directories. Two fixes were rejected without an implementation. Refusing the option for coded pools would also refuse its documented use, an absent rack.
Marking every slot incomplete at each epoch jump would make `node lost` wait for a verification that a blocked pg cannot run. The jump
would have to record that the witnesses were waived.

**Test.** `test_outdated_slot_table_deletes_no_shard`, an expected failure.
