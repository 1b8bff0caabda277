# S3-10: S3 writes starved on a busy key

Found by the model testers of the histories and of the open leads. Beside a library client or two S3 writers,
requests failed after 10 s.

## Cause

The fence names a committed version, and pipelined library puts always have a newer one pending. An edit read
its version before it entered the gateway's queue, whose earlier entries replaced it.

## Fix

A plain write counts as overwritten ([S3-4](S3-4.md)). For the others, the first read reserves the key at the
primary, and mutations with a later start time wait. A gateway's queue has the same order, so no two writes wait for
each other. A reservation ends with its write, or after 0.5 s; it is renewed only while the write waits for an earlier
one. Edits and copies onto themselves read during their turn.

| Failed attempt | Fault |
|---|---|
| Reserve the key after a conflict, for 250 ms | An edit or a completion that waited over 0.5 s in the gateway's queue got 503 if a later write had committed from elsewhere. |
| Leave the reservation to expire when the gateway gives up | Each refused write delayed the next. |
| Queue a write without a start time behind all that have one | It starves on a busy key. It now waits only for those that entered before it. |

The first version also did not answer the waiting mutations when the pg began to peer.

Cost: a delete, an edit or a conditional write, also of a library, waits for the S3 writes of its key that began
before it: up to 0.5 s for a slow body or a dead gateway, and otherwise for their commits.

## Test

`OverlappingWrites.NoneStarvesBesideALibraryClient`, `EditDoesNotStarveInTheQueueOfItsKey`,
`EditSucceedsAfterALongWaitOnABusyKey`, `PutWithoutAStartTimeDoesNotStarveInTheQueueOfItsKey` and
`PeeringAnswersTheMutationsBehindAReservation`
