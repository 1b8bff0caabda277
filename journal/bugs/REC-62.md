# REC-62: a dropped pg never answered its waiting requests

Found by seed 21080 with `--splits --deployment-faults --lasting-faults 1` at commit da43b98e.

**Symptom.** A primary collected no expired upload marker, in any pool, until its process restarted. No data was at risk.

**Cause.** The marker scan read a key of a pg that was peering, and so waited in `Pg::wait_for_change`. The preparation of the next map
removed the node from the replica set and suspended the pg, which defers the notification of its waiters. Before the pg was resumed, the
maintenance found it released and destroyed it, with its waiters and their timer. The scan has no timeout of its own, and never continued.
Any background task that reads or writes through `PgHost` could stop in the same way. A client's request only timed out.

The monitor rebuilds, the expiry clock, the coding and the splits, which were suspected first, had no part in it.

**Fix.** `PgTable::erase_pg` resumes the pg first, so each waiter fails with `not_pg_owner`. The node is not a member then, so no peering starts.

**Test.** `SlowMapPreparation.PgThatIsDroppedWhileSuspendedFailsItsWaitingRequests`.
