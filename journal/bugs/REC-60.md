# REC-60: a store that returns after it counted as lost drops the last shards

Found by an independent review, and confirmed on 12 real nodes, where 9 of 100 objects were lost.

**Symptom.** More than m holders of a pg count as lost, after a wrong `reckon node lost --accept-data-loss` or a start on directories
that were not mounted. Their stores then return intact, and delete the shards that would have restored the records.

**Cause.** A repair asks no lost store, so it wrote placeholders. Those let each slot be verified, which removed the lost store from the table.
The store then read a table that permitted the drop. It kept its set only if the leader had already given it the same slot again.
The model and the random simulation never lose more than m holders.

**Fix.** A slot with a corrupt row or a placeholder is not verified while it lists a lost holder. The repair records such holders at each
fetch, because a test during the verification would miss a store that has returned in between.

**Cost.** The slot stays unverified, and releases no other former holder, until the record is restored, replaced or deleted.

**Tests.** `ShardReturn.*`.
