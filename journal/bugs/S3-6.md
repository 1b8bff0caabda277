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

## Second fix

Release 0.4 left three cases in which the primary does not have, or does not use, the previous time: no holder answers, the
tombstone was purged, or the lead exceeds 24 hours. All need two primaries with different clocks, so the clocks no longer differ.

Each node reads every monitor's wall clock every 5 s. A reading, with its round trip and 5% of its age, gives an interval. The node dates a
version by its own clock, moved into the median of those intervals. A correct clock is therefore never changed, and a wrong one is off
by at most about 0.3 s. No node's clock matters, nor that of a minority of the monitors.

| Rejected | Why |
|---|---|
| Answer 304 only to the exact date, as nginx does | S3 answers 304 to any later date, and clients send their own. |
| The highest time that any node has used | One fast clock would date all objects in the future. |
| The leader's clock, in heartbeat replies | One wrong clock would date all objects, and each election could go back. |
| The median of the nodes' clocks, from their heartbeats | A heartbeat that waited in a queue reports a slow clock, so overload would misdate objects among correct clocks. |
| A highest purged time in the pg record | Covers only one of the three cases. |

Cost: one request from each node to each monitor every 5 s, from feature level 5.

## What no fix can cover

If a majority of the monitors' clocks is set back, a key whose deletion was purged gets an earlier time, and so does any key after a step
of over 24 hours. The cluster cannot tell that step from the correction of clocks that were ahead, and must follow a correction: otherwise
every later object would be dated in the future, and `aws s3 sync` would skip each change of the same size.

A node also uses its own clock between its start and the first replies of a majority of the monitors. It sends those requests with its
first map, before it can peer.

## Test

`ObjectTimes.*`.

**Independent review.** By reading, the fix and the argument hold. The three cases remain below feature level 5, for up to 5 s after `finalize`, and on a node that has not yet reached a majority of the monitors directly.
