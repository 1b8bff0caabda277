# MON-80: an outdated slot table deletes shards

**Found by.** A directed test on real processes, after the author of the [slot tables](../slot-tables.md) had suspected it.

**Symptom.** Two of three monitor disks are destroyed and the third is an old copy. The operator runs `monitor lost --accept-data-loss` while
the storage nodes are stopped, and then starts them. Each store deletes the shard sets that it took over after the copy. If more than m slots of a
pg have moved since, its coded objects are lost, also those from before the copy. A replicated pool stays `peering` in that state, but keeps its data.

**Cause.** The old table calls the former holder verified, and the epoch jump raises its version. That permits the drop.

**Fix.** A process that has served no request for a set drops it only once the pg's primary reports the slot intact at the table's version.
That also keeps the set of a store that returns after its successor has failed. Asking before every drop would keep the set of a drained
node for as long as its slot has a placeholder.

A store that keeps such a set offers it to the primary. While a record is undecodable, the repair reads from the offered sets too, and the store drops its set once the
slot is intact. The table does not change, and every shard is verified by its hash. The objects read as `corrupt` until that repair has reached them.

Two other fixes were rejected without an implementation. Refusing the option for coded pools would also refuse its documented use, an absent rack.
Marking every slot incomplete at each epoch jump would make `node lost` wait for a verification that a blocked pg cannot run. The jump
would have to record that the witnesses were waived.

**Tests.** `test_outdated_slot_table_*` and `ReleasedStore.*`.
