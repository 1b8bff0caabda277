# MON-1: monitors on outdated directories erase every node

**Found.** By the model tester of the deployment. All monitors started once on the output of `cluster init`. Health was
`ok`, and each node deleted all its objects.

**Cause.** A cold start with every monitor present needs no witness. A node admitted any stamp whose generation was not
lower than its own, and dropped each pg whose pool its map lacked.

**Fix.** A node drops a pool only if the map shows its deletion: the id is below `next_pool_id` and not among the ids
that an epoch jump skipped. It keeps any other pool that has had a write, and the status names it. Each cold start draws
a random lineage into its ballot, and the snapshot keeps the last position of each lineage (`CommitHistory`). Before a
node admits a stamp of another lineage, the leader checks the node's highest commit against that history. The node exits
unless the log has the commit, or a cold start with witnesses, a waiver or a rebuild has given it up. Monitors make the
same check on each other, in a cold start and when a learner hears the leader.

**Rejected and failed.** Comparing epochs or positions fails as soon as the outdated monitors have restarted or
committed enough to overtake the node, and without a random lineage both histories have the same ballots. The first
version checked only the coordinator's own log, but a monitor that replaces the coordinator adopted the outdated log
first; a test showed that. Elections had two more paths: a candidate adopted a learner's log, and continued the lineage
of a learner's promise. It now adopts only a voter's log, and starts a new lineage if its own log is not in that of the
highest promise.

**Found in the fix,** by a second model tester. (1) Any witnessed cold start excused all earlier commits, so outdated
monitors admitted the old nodes once new nodes had witnessed one. The history now keeps every lineage, and each node the
last 64 that lead to its commit; only a cold start at the fork excuses a loss. (2) A finalized node accepted monitors of
0.3, which cannot answer the check; it now exits. (3) `monitor recover` took the outdated monitors' map if its epoch was
higher, and so lost or misread pools. It now takes the map of the nodes that contradict the survivor, and refuses while
stores with contents are on both sides of the fork. (4) It did not restore a pool whose id had been skipped.

**Limits.** The witness file follows a commit that every monitor has by up to 2 s, so a node misses the loss of such
commits from just before its own crash. A node with no witness file accepts any monitors, and still keeps unknown pools.
Processes of 0.3 make no check, and a rebuild detects a fork only from nodes that have followed a leader of 0.4.

**Cost.** After a cold start, each node makes one more call to the leader and discards one heartbeat reply. The new
fields and message 710 need no feature level, because 0.3 skips or refuses them.

**Tests.** `OutdatedMonitors.*`, `LostCommits.*`, `SkippedPoolIds.*`, `test_monitor_directories.py`, and
`cold_start_history.pml` without `HISTORY_CHECK`.
