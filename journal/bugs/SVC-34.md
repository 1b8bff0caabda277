# SVC-34: after a change of the map, a stalled disk answers no seal

Found by a model tester of the core.

**Symptom.** The disks of all members of a pg stall, and then a pool is created or a node is added. The pg served nothing until a disk returned.

| A seal or a holder's read waited for | Change |
|---|---|
| The write of the file `cluster-map` | A seal waits for it only until the disk counts as stalled. A stage still waits, since it writes anyway. |
| The same write on an idle node, which was never reported as stalled | That write counts toward `node.disk_stall_timeout`, like one of the log. |
| One of the four background threads, all of which writes can block | While no work has started for 1 s, the pool grows, to at most 16. |

A sealed member with a stalled disk may therefore lack the successor's nodes in its map file. So does a member that is down, and `monitor recover` already allows for that.

**Remaining wait.** While a monitor is missing, a member that has not yet learned that its own stage won must witness the record before it answers a seal, and that is a
write. The primary never needs it, and one reply suffices. Skipping it could install a stage that a cold start then undoes.

**Tests.** `ServiceDelay.StalledMembersAnswerASealAfterAChangeOfThePools` and `ThreadPool.AddsAThreadOnly*`.
