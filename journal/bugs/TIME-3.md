# TIME-3: uploads were created already expired

Found by the model tester of deletion. After a full restart, a new gateway's uploads were deleted
within minutes.

## Cause

The client computed the expiry time from its estimate of the cluster time, which a new monitor gave
as 0.

## Fix

The client sends a duration, and the primary stamps the marker ([TIME-1](TIME-1.md)). A marker from
a client of 0.3 must have reached both its own expiry time and the default lifetime.

## Test

`Outage.UploadLastsAsLongWhateverTimeItsClientHas`
