# TEST-9: the simulator left a late upload open

Found by seed 1202 at commit 49f9dfa. The run ended with an upload marker.

## Cause

A CreateMultipartUpload had timed out with 500, and its delayed request was executed after the
simulator had listed the uploads to abort. The marker's sequence number lay between those of two
aborts. P3 allows that.

## Fix

If a marker remains once every request has expired, the simulator lists and aborts again, and fails
if that finds an upload that had been acknowledged, or whose marker any store had committed before the first
listing. So the only runs that 0.3's check failed and this one passes are those with a marker that committed
after that listing began, which no listing can show. The deadline for the collection of chunks is that of 0.3.

The first version checked only the acknowledged uploads, and so would have passed a listing that omitted an
unacknowledged one. The second did not check the creation's result. Now each unacknowledged upload in either listing needs
its own creation of that key with an unknown outcome.

## A related fault of a test

`LongLeaseLifecycle` has a lease of 3 s, and a change of lifecycle rules is answered only after a whole lease,
as in 0.3. Its gateway drew a timeout of 1 s or 5 s, so the test passed only while the draw was 5 s. It now asks for
5 s, and the draw of every other gateway is as in 0.3.

## Test

The random simulation
