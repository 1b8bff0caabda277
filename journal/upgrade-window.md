# Rolling upgrades start from a finalized 0.4

About 30 branches on feature levels 3 and 4, and nine fallbacks on `ProtocolError`, kept daemons of 0.2 and 0.3
running beside a newer release. Each new protocol would have had to be safe beside them, and two bugs
([SVC-6](bugs/SVC-6.md), [SVC-32](bugs/SVC-32.md)) existed only there. A stopped cluster of any release must still open,
without an older program.

## Options

| Option | Result |
|---|---|
| Behave as level 4, and leave the map's level until `cluster finalize` | Rejected. An old binary would open a directory with records of level 4, and an old daemon could join the cluster. |
| Serve nothing until `cluster finalize` | Rejected. That command needs every node that is not lost, so one dead disk would keep a cluster down. |
| Each daemon records level 4 when it starts | Rejected. One mistaken restart in a running 0.3 cluster could not be undone. |
| **The first leader commits level 4 before it answers a request** | Chosen: `FeatureLevelGate` |

## Why it is safe

- No registration is answered below level 4, and a node records the level of its registration before it serves. So no
  directory has new records without the file that makes an old release refuse it.
- Every activation of a new node follows its registration, and so the map with level 4. A daemon of 0.2 or 0.3 stops at that
  map. It can therefore join no such activation, even if it was cut off while the level rose.
- If a cold start loses the commit, the next leader finds the lower level and commits it again.

The monitors' probe for running daemons of an earlier release is not needed for safety. It turns a mistaken rolling upgrade
into the exit of one monitor, which can start on its old release again, instead of the exit of all the others. A follower
probes only once it has applied the leader's commits, because its snapshot may be older than a finalization.

Clients ignore a map below level 4, and report that with their timeout. A fatal error would be wrong, because a monitor of this
release publishes the old map until its leader has raised the level.

## What stays

| Code | Reason |
|---|---|
| `restore_purge_floors`, `count_required_reporters` | They derive state from old logs, and every monitor must derive the same. |
| The old form of the map archive, and no relocation segments in a directory of level 2 | A daemon writes snapshots and compacts before it learns that it is refused, and its old release must read the result. |
| The tracking of gateways without a lease or a unique name | Such a gateway can run beside a finalized 0.4. One of 0.2 serves without the monitors, so refusing its polls would leave its buckets public for ever. |

## Wrong guesses

The fallbacks seemed to be tested only by the tests that name an old release. But the scripted nodes of the monitor's unit
tests, and the scripted monitors of the node's, answered only the requests of 0.3, so those suites had been running through
the fallbacks. They now answer as 0.4 does.
