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
takes it back by at most 5 s and a restarted monitor knows it. Those two cases remain until `cluster
finalize`.

Ten seeds with `--deployment-faults` (168, 234, 440, 581, 656, 807, 962, 978, 1007 and 1268) still
failed after an outage of over 60 s. In the one that was traced, a monitor answered that poll, and the
client kept its own estimate because it was higher. It now does so only if that estimate is recent,
or the monitor has no time.

## Test

`Outage.IdleClientWritesAfterALongOutage`, `Outage.ReadingClientWritesAfterACrashOfIdleStores`,
`ServiceDelay.IdleClientTakesTheClusterTimeFromAMonitorAfterAnOutage`
