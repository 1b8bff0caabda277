# REC-10: irreparable chunks, markers and receipts could not be removed

Found by the model testers of the core and of the operator's tools. After the object was deleted,
its chunks stayed, health stayed `degraded`, and drains never ended. An irreparable marker failed
every listing of uploads.

## Cause

The collector took the object's name only from the first chunk, and skipped a marker or receipt that
it could not read. An abort read the marker too.

## Fix

The name comes from any chunk, or else from a scan of the index for the key hash. An upload whose
marker is corrupt on every replica cannot be completed, so it can be aborted, and the next scan
deletes it. That scan also deletes an irreparable receipt, after which a repeated completion gets
`NoSuchUpload`.

## Test

`IrreparableChunkTest.*`, `UploadRemainsTest.*Irreparable*`

## Failed attempt

The first version took the error of the primary's own store for that of all copies. A model tester
lost acknowledged parts with one corrupt byte. The collector now reads through every holder first
(`UploadRemainsTest.UploadWhoseMarkerIsCorruptOnThePrimaryIsKept`).
