# TIME-6: deletions were late by up to the object's age

Found by the model tester of deletion. The triggers were a staggered restart, a stale node, a
client's time after an outage, and a tag change by a gateway of 0.2.

## Cause

A node took the restoration of the cluster time for a step, and subtracted it from every age. The
old gateway dropped the stamp of the write.

## Fix

The expiry clock of [TIME-1](TIME-1.md) needs no such correction. The primary keeps the stamp when a
rewrite has the old modification time and no stamp.

## Test

`Outage.StaggeredRestartKeepsTheAge`, `Outage.UploadLastsAsLongWhateverTimeItsClientHas`
