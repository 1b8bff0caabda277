# MON-5: a cold start loses a new pool with fewer replicas

**Found.** By the model tester of the monitors. A pool with two replicas took writes although its creation had reported
`outcome_unknown`. A cold start of the earlier map tolerated the absence of both members.

**Cause.** The members of an activation were its only witnesses, which suffices only if no recoverable map tolerates
that many absent nodes. The confirmation of returns also took its count from the current map.

**Fix.** The monitors replicate the highest count of any recoverable map (`former_reporter_count`) until a later map is
confirmed. The leader answers a writable activation with fewer members only once every monitor has it, or enough other
nodes witness it (`ActivationConfirmer`).

**Cost.** While a monitor is down and too few nodes are up, such a pool takes no writes. One more commit follows the
creation of a pool that lowers the count, such as the first.

**Tests.** `ColdStartWitnesses.PoolWithFewerReplicas*`, and `witness_quorum.pml` without `ACTIVATION_CONFIRMATION`.
