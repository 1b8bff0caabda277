# S3-51: a pause between two system calls let an abandoned put replace its retry

Found by a model tester of the gateway's fixes, as a regression of [S3-4](S3-4.md). With a delay of 0.3 s before one `getsockopt`,
a delayed, closed put replaced its acknowledged retry 3 of 3 times.

## Cause

The time of a connection's last input is the clock minus an age that the kernel reports afterwards, so a pause makes it too
early. A write's start time used it as an upper bound, and so preceded that of the abandoned put.

## Fix

That bound adds the duration of the query. The other users need a lower bound, and are unchanged.

## Test

`OverlappingWrites.PauseDuringTheQueryOfAnArrivalDoesNotBackdateAPut`
