# TEST-9: the simulator left a late upload open

Found by seed 1202 at commit 49f9dfa. The run ended with an upload marker.

## Cause

A CreateMultipartUpload had timed out with 500, and its delayed request was executed after the
simulator had listed the uploads to abort. The marker's sequence number lay between those of two
aborts. P3 allows that.

## Fix

If a marker remains once every request has expired, the simulator lists and aborts again, and fails
if that finds an upload that had been acknowledged.

## Test

The random simulation
