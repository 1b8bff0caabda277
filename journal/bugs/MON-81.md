# MON-81: a bulk load on a saturated shared disk does not spread over all nodes

**Found by.** `benchmarks/scale/run.sh bulk-load` with 600 nodes on one disk. Since [splits follow the nodes' latency](../autoscaling.md#pacing-by-latency), no put fails.
But after 45 s the new pool has only 128 to 191 pgs, on 281 to 365 nodes, and the write p99 is 0.4 to 3 s.

**Cause.** Each doubling copies half of what the load has written so far, and gets only the bandwidth that the load leaves. On a disk that is two thirds busy, the pool
grows about as fast as it is copied. With a disk for each node, a simulated load reaches every node.

**Open.** Children that keep their parent's nodes until the last doubling would copy each object once. That changes the placement rule. Creating the pool with `--pgs` avoids the bug.

**Test.** `BulkLoad.OnASharedDiskSplitsThePoolAndFailsNoPut`, in which the count of empty nodes is an expected failure.
