# S3-3: a full disk or a corrupt object removed the fence

Found by the model testers of the gateway and of the open leads. An abandoned write undid a delete, a change
to private, or the put that repaired a corrupt object.

## Cause

On a full disk, a delete of an absent key and `private` on a private object succeeded without a new version. A
corrupt or disputed object has no readable version, so its overwrite had no condition.

## Fix

Both writes now use the store's reserve. So that they cannot exhaust it, a pg takes 64 tombstones of new keys
between two purges, and then answers 507. That count restarts with each activation.

For an unreadable object, the gateway sends a mutation that always fails, and the primary's reply has the
version from its index. A primary that lacks part of the history fences on its own log, which has any later
write.

Cost: with a primary of 0.3, such an overwrite gets 500, and `private` on a private object gets 507 when full.

## Test

`OverlappingWrites.FullStore*` and `OverlappingWrites.AbandonedRepairOfACorruptObjectIsFenced`. A disputed
object takes the same path and has no test of its own.
