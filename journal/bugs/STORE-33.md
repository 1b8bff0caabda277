# STORE-33: a full copy-on-write file system was reported as a slow disk

**Found by.** A review of the periodic write of the witness file. A unit test confirmed it.

**Cause.** On such a file system, overwriting the witness file needs a free block. The wait for one counted as the
write's latency, which then grew without bound. The leader holds down a returning node with such a latency, although a
full node must serve reads.

**Fix.** Each attempt is timed by itself.

**Test.** `WitnessFile.WaitForFreeSpaceIsNoWriteLatency`.
