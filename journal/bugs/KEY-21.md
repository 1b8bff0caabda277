# KEY-21: monitors from before a rebuild supplied a gateway's keys

**Found by** a model tester of the operator's tools, by reading, and reproduced in the simulator. After `monitor recover`, the monitors started once
on a backup. A gateway that started then served objects to a key that had been revoked since the backup. Those monitors also acknowledged admin changes.

**Cause.** Nodes exit beside other outdated monitors ([KEY-9](KEY-9.md)), but only ignore those from before a rebuild, and keep serving. Nothing told the
monitors or the gateway. A gateway also kept polling a former member after its map had moved the monitors.

**Fix.** A leader exits when a heartbeat has the epoch of a later rebuild. A gateway has no lease while its directory is from an earlier rebuild than any
map that it has seen, and withholds the response of the read whose reply brought that map. A connection to the leader leaves a monitor that the
map no longer lists. A second tester saw that a copy as the first request still read its source; it now makes the same check.

**Limit.** Outdated monitors and a gateway that reach no node cannot know it. They acknowledge changes and list buckets, but serve no object.

**Cost.** After a rebuild, a running gateway answers 503 until its next poll.

**Tests.** `MonitorsFromBeforeARebuild.*` and `LostCommits.LeaderConnectionLeaves*`.
