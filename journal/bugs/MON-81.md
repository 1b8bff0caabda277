# MON-81: a bulk load on a saturated shared disk did not spread over all nodes

**Found by.** `benchmarks/scale/run.sh bulk-load` with 600 nodes on one disk. Once [splits followed the nodes' latency](../autoscaling.md#pacing-by-latency), no put failed.
But after 45 s the new pool had only 128 to 191 pgs, on 281 to 365 nodes.

**Cause.** Each doubling waited for the copies of the last, copied half of what the load had written so far, and got only the bandwidth that the load left. On a disk that is two thirds busy, the pool
grew about as fast as it was copied.

**Fix.** A new pool [spreads](../autoscaling.md#spreading-a-new-pool) while it is nearly empty: its first doublings follow each other at once, so each object is copied once.

**Test.** `BulkLoad.OnASharedDiskSplitsThePoolAndFailsNoPut`, and `NewPoolGrowth` for a power loss before any child has copied.
