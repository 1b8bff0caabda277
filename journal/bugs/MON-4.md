# MON-4: a cold start ignores an unapplied return

**Found.** By the model tester of the monitors. A follower had the entry that marked a node up, but not the commit
index. The cold start did not wait for that node, and an overwrite was lost.

**Cause.** A return counts as confirmed once every monitor has the entry, but the witnesses came from the applied map.

**Fix.** A cold start needs the reports for every map from the applied one to the end of its log. That also covers the
witness counts and replica counts of those maps.

**Rejected.** The last map alone is not enough, since its entry may never have committed. Confirming by durable commit
indexes would add a sync to every failover.

**Cost.** A cold start also waits for a node that an uncommitted entry marks up.

**Tests.** `ColdStartWitnesses.NodeThatAnUnappliedEntryMarksUpMustReport`, and `witness_quorum.pml` without
`UNAPPLIED_MAPS`.
