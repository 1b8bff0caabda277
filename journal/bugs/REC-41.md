# REC-41: a replaced primary kept reporting a full disk

**Found by.** A model tester of the core. A primary that was cut off from the other servers refused 80 of 80 puts with `no_space`, although the
disk had been freed. That error is final, so the client never learned the new map. Release 0.3 does the same.

**Cause.** The fix of REC-33 confirmed only the refusals at a quota.

**Fix.** Every `no_space` result of a mutation passes the read barrier of the activation that decided it, and becomes `unavailable` if that fails.

**Cost.** Without a lease, a refusal takes one more round trip.

**Test.** `FullPrimary.*`, `ReachedQuota.*`.
