# S3-49: a put gets 503 if the version that it overwrites expires during it

Found by a model tester of the clients, as a regression of [S3-4](S3-4.md). An object with a lifetime of 5 s expired during a put of 45 s,
which failed 16 of 16 times. A retry succeeds.

## Cause

The tombstone of an expiry looks like a client's later delete, which the put must not replace.

## Fix

From feature level 5, that tombstone names the version that expired. Primaries and gateways order writes by the key's last write by a client, so an expiry is as
invisible to them as a [rewrite](../versions-and-positions.md). An expired version that began after the put still refuses it.

| Rejected | Why |
|---|---|
| The primary orders that tombstone as the version that it deletes | Its table has 64 keys, which one pass of the expiry can replace. The gateway's periodic reads do not use it, so a purge would still refuse the put. |
| `original_version` in the tombstone | The absent key would have the version of its object, and a reader of 0.4 would report missing chunks as corruption. |

## Test

`OverlappingWrites.PutSucceedsAlthoughThePreviousVersionExpiresDuringIt` and `ExpiryHidesNoLaterWriteFromAClosedUpload`.

**Independent review.** By reading, the fix holds, also for a gateway of 0.4, which gets the age of the expired version and compares positions in its condition.
