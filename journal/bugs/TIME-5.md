# TIME-5: the first put after a restart failed at once

Found by the model testers of the clients and of recorded histories. An idle or new client got
`outcome_unknown` from a healthy cluster.

## Cause

Its request id had a wrong cluster time, and could not change after a send to a dead connection. The
time was wrong because it had stood still, because idle stores had not saved it, or because a new
monitor reported 0.

## Fix

A client that has had no reply for 30 s polls before it sends a mutation, which costs one round
trip. At feature level 4 the monitors commit the cluster time with the expiry clock, so a restart
takes it back by at most 5 s and a restarted monitor knows it.

Ten seeds with `--deployment-faults` (168, 234, 440, 581, 656, 807, 962, 978, 1007 and 1268) still
failed after an outage of over 60 s. In the one that was traced, a monitor answered that poll, and the
client kept its own estimate because it was higher. It now does so only if that estimate is recent,
or the monitor has no time.

### A monitor without a time

A model tester of the clients saw the failure again after an outage in a cluster's first 5 s, when the monitors had committed no time
from a node. They counted from 0 instead, as they always did before `cluster finalize`, and a client took their reply for a recent time.
A monitor's clock now stays at 0 until it learns a time. A client ignores any time below 60 s, which no node has, and a mutation waits for a
real one. The event loops of one client also passed on an extrapolated time as if it were new; it now keeps its age.
The tests are `MonitorsWithoutClusterTime.*` and `SharedClientState.ClusterTimeKeepsItsAge*`.

### Steps of the cluster time

A put still failed if the time had stepped since the client's last reply and its first attempt was unanswered.

| Step | Change | Test |
|---|---|---|
| Forward | The request floor is the time of 60 s earlier, counting only time in which the node ran, so no row expires early. A repetition keeps its id and adds a start time by the new clock, which shows that it is not abandoned. | `PutOnABrokenLinkSucceedsAfterAStep*`, `Retries.RequestsFromBeforeAStep*` |
| Backward, by `monitor recover` | Nodes save the time in the witness file, at least every 10 s. | `StorageNodeTest.KeepsTheClusterTime*` |
| Backward, because a node failed just after its own step | For 30 s after a client has seen a step, its estimate is valid for 1 s. | `MutationTest.IdleClientDoesNotRely*` |
| Either | A mutation awaits its pending attempts, whose refusal allows a new id. | `MutationTest.RestampsARequestOnce*` |

A node still refuses an id that is over 60 s ahead, which bounds its table. A client can have one only if it took
its first time from a stepped node that then failed before any other server learned of the step.
The cost is a 4 KiB write every 10 s, and rows that stay up to 60 s longer after a restart.

## Test

`Outage.IdleClientWritesAfterALongOutage`, `Outage.ReadingClientWritesAfterACrashOfIdleStores`,
`ServiceDelay.IdleClientTakesTheClusterTimeFromAMonitorAfterAnOutage`
