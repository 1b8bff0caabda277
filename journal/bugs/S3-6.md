# S3-6: overwritten objects answered 304

Found by the model tester of the gateway. After two nodes with fast clocks stopped, 12 of 32 overwritten
objects had an earlier `Last-Modified`.

## Cause

The primary took the time from its own wall clock alone.

## Fix

A version is dated at least as late as its predecessor plus the time since that commit, up to 1 s. A fixed
increment would let a hot key run ahead without limit. A lead of over 24 hours is ignored, so that one absurd
clock does not mark a key for good.

Cost: an unconditional put looks its key up in the primary's index before it is appended; the effect on
latency was not measured.

Open: such a put does not wait for other holders, so a library put on a primary that has not yet recovered the
previous version can still go back in time. S3 writes have a condition, and always load it.

## Test

`ObjectTimes.*`, in which `IncreaseOnAPrimaryThatLacksThePreviousVersion` is the expected failure.
