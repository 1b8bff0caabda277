# S3-6: overwritten objects answered 304

Found by the model tester of the gateway. After two nodes with fast clocks stopped, 12 of 32 overwritten
objects had an earlier `Last-Modified`.

## Cause

The primary took the time from its own wall clock alone.

## Fix

A version is dated at least as late as its predecessor plus the time since that commit, up to 1 s. A fixed
increment would let a hot key run ahead without limit. A lead of over 24 hours is ignored, so that one absurd
clock does not mark a key for good.

A primary that has not yet recovered the previous version asks the holders for it. The first version did not do that for
an unconditional put, which then went back in time.

Cost: an unconditional put looks its key up in the primary's index before it is appended. While the primary recovers,
it also waits for a holder, for one timeout of 0.5 s if that does not answer. The effect on latency was not measured.

## Open

All cases need clocks that differ by more than the time between the two writes.

- No holder of the previous version answers, and a library's put proceeds without it. The primary cannot tell a key
  that was last written in the past from one that is dated in the future, so the only alternative is to refuse every
  put during such an outage. S3 writes have a condition, and are refused.
- The key was deleted, and its tombstone has been purged.
- The lead exceeds 24 hours. Keeping it would date the key in the future for good, and `aws s3 sync` would skip each
  later change of the same size.

## Test

`ObjectTimes.*`, in which `IncreaseWhileNoHolderOfThePreviousVersionAnswers` is the expected failure.
