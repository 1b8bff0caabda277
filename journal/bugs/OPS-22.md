# OPS-22: `monitor recover` took the map of a node that had joined outdated monitors

**Found by** a model tester of the operator's tools, as a way around the fix of [MON-1](MON-1.md). An empty node joined monitors on a backup, where
a pool was created again with fewer pgs. After a rebuild from a current directory, 4 of 100 objects were readable, with health `ok`.

**Cause.** The command looked for a fork only between the survivor and each node, and only with the survivor on the outdated side. Otherwise the
highest epoch won.

**Fix.** The history of the node with the latest commit must account for the commit of every other node, by the rule that its leader would apply.
Otherwise the command refuses and names both sides.

**Elsewhere.** The same tester found two more comparisons by size. Among several survivors the highest position won, although it was
on the fork; the command now refuses, and a forked survivor no longer supplies the list of monitors. And a fork that precedes the 64 lineages
that a node remembers was invisible; the nodes' maps then replace the survivor's, whatever their epoch.

**Tests.** `OutdatedMonitors.RebuildRefusesTheMapOfANodeThatJoinedThem`, `LostCommits.RebuildIgnoresAForkThatPrecedes...` and
`test_survivors_from_both_sides_of_a_fork_are_refused`.
