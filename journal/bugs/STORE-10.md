# STORE-10: index scans livelocked on one large row

**Found by.** The model tester of the runtime, after the failover of a pg with 750,000 recent requests.

**Cause.** A checkpoint saved the copied request table as one row of 14 MB. The block cache evicts a block larger
than a shard at once, and a scan repeated its prefetch until the block was cached.

**Fix.** Request rows are saved 4,096 at a time. After three prefetches a scan reads the disk itself, which covers
the rows that 0.3 wrote and any other large block.

**Cost.** Such a read blocks the event loop. The format is unchanged.

**Test.** `LargeRowTest.*`.
