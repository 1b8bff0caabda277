# Executing each admin change once

## The problem

Release 0.1 called an admin request repeatable if sending it twice in a row had the effect of once. But a
retry, or a delayed first attempt, can arrive after somebody else's change. It then created a deleted
pool or a revoked key again, revoked a new key of the same name, or made a private bucket public. The
simulator's key test avoided retries for this reason. A change that timed out also reported
`unavailable`, which promises that it had no effect.

## Options

They were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Each request compares the value that it replaces | A different rule for each request, and wrong if the value has returned |
| Each request is conditional on one counter of all changes | Concurrent CreateBucket calls fail each other, and a retry cannot learn its result |
| Request ids that expire by time, as for objects | The monitors' replicated state has no clock |
| Request ids in a log of the last 4,096 changes (chosen) | One more round trip. The same log is the audit log. |

A bounded log cannot tell a new random id from a dropped one. So the leader issues the id, with the
number of its next entry, and refuses an id whose entry may have been dropped. A failure of that first
step is also the case in which `unavailable` is true.

Refusals are entries too. Otherwise the delayed copy of a refused `pool delete` could succeed after its
sender had been told that it failed.

`monitor replace` changes the Paxos membership before its entry commits. A retry in between repeats that
step, which has no effect unless another replacement of the same monitor intervened.
