# OPS-22: `monitor recover` took the map of a node that had joined outdated monitors

**Found by** a model tester of the operator's tools, as a way around the fix of [MON-1](MON-1.md). An empty node joined monitors on a backup, where
a pool was created again with fewer pgs. After a rebuild from a current directory, 4 of 100 objects were readable, with health `ok`.

**Cause.** The command looked for a fork only between the survivor and each node, and only with the survivor on the outdated side. Otherwise the
highest epoch won.

**Fix.** The history of the node with the latest commit must account for the commit of every other node, by the rule that its leader would apply.
Otherwise the command refuses and names both sides.

**Test.** `OutdatedMonitors.RebuildRefusesTheMapOfANodeThatJoinedThem`.
