# REC-33: a replaced primary kept reporting a quota that had been removed

**Found by.** A review of the refusals that nodes give from their own map. A primary that was cut off from the other servers
answered `no_space` after `pool set --quota 0`. That error is final, so its clients never asked another node.

**Cause.** The refusal needed neither a lease nor a confirmation.

**Fix.** A primary passes the read barrier before it reports `no_space`. The first fix did so only at a quota; see REC-41.

**Cost.** Without a lease, such a put takes one more round trip.

**Test.** `ReachedQuota.*`.
