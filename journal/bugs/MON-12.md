# MON-12: a key change floods the monitors

**Found.** By the model tester of scale. With 1,000 nodes and 0.8 MB of keys, one `key create` ended the quorum.

**Cause.** Each heartbeat reply carried the whole key set until the node reported the new version, so late replies
caused further ones.

**Fix.** Each monitor remembers which names the last 4,096 versions changed, and sends a node only those keys. A node
that starts needs the whole set but serves nobody yet, so each monitor paces those replies to 25 MB/s.

**Rejected.** Pacing all key sets would give a serving node a lease and a map without a revocation that precedes them.

**Limits.** Nodes of 0.3 still get whole sets. The original script, with 1,000 nodes, passed in one run of 1e24f80.

**Tests.** `KeyDistribution.*`, which counts the bytes for 90 nodes and 0.7 MB of keys.
