# S3-49: a put gets 503 if the version that it overwrites expires during it

Found by a model tester of the clients, as a regression of [S3-4](S3-4.md). An object with a lifetime of 5 s expired during a put of 45 s,
which failed 16 of 16 times. A retry succeeds.

## Cause

The tombstone of an expiry looks like a client's later delete, which the put must not replace.

## Open

No fix was built.

| Option | Why not |
|---|---|
| The primary orders that tombstone as the version that it deletes | Its table has 64 keys, which one pass of the expiry can replace. The gateway's periodic reads do not use it, so a purge would still refuse the put. |
| The stored tombstone names the version that expired | Should work. It changes a stored format and the rule that prevents lost writes, for a rare error that a retry repairs. |

## Test

`OverlappingWrites.PutSucceedsAlthoughThePreviousVersionExpiresDuringIt` is the expected failure.
