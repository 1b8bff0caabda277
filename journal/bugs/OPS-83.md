# OPS-83: a pg that loses its history during a move cannot be reset

**Found by.** Random faults on real processes that destroyed all members of a pg during a split: 2 of 6 campaigns.

**Symptom.** A pg has new members that have not copied its history yet, and then all R former holders are destroyed. Its old keys and its pool's listings fail for good,
and the pool's split waits. `pg reset` refuses, because the new members are holders that are not lost.

**Cause.** A [reset](../pg-reset.md) gives up a whole pg, and never the data of a running node. These members have the writes since the move.

**State.** Open. It takes more losses than P1 allows. Giving up only the missing ranges is a new rule for deleting data, which needs a model.
Declaring the new members lost too allows the reset, but can lose further pgs.

**Tests.** `PgReset.PgWhoseHistoryIsLostDuringAMoveCanBeReset` is an expected failure.
