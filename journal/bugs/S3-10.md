# S3-10: S3 writes starved on a busy key

Found by the model testers of the histories and of the open leads. Beside a library client or two S3 writers,
requests failed after 10 s.

## Cause

The fence names a committed version, and pipelined library puts always have a newer one pending. An edit read
its version before it entered the gateway's queue, whose earlier entries replaced it.

## Fix

A plain write counts as overwritten ([S3-4](S3-4.md)). For the others, the primary reserves the key after a
conflict: other mutations of it wait for the gateway's next attempt, at most 250 ms. Edits and copies onto
themselves read during their turn.

The first version left the reservation to expire when the gateway gave up, and did not answer the waiting
mutations when the pg began to peer.

Open: an edit or a completion that waits over 0.5 s in the gateway's queue gets 503 if a later write has
committed from elsewhere, because it may have been abandoned.

## Test

`OverlappingWrites.NoneStarvesBesideALibraryClient`, `EditDoesNotStarveInTheQueueOfItsKey` and
`PeeringAnswersTheMutationsBehindAReservation`. `EditSucceedsAfterALongWaitOnABusyKey` is the expected
failure.
