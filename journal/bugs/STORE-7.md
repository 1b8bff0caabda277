# STORE-7: disk use reached 2.8 times the data on XFS

**Found by.** The model tester of the store. Puts were refused at 48% of a 1 GB disk.

**Cause.** XFS allocates ahead of a write that extends a file, as the last batch of a segment and every write of a
relocation segment do. The files stay open, so it kept those blocks.

**Fix.** A segment that gets no more writes is truncated to its own size, which frees them.

**Cost.** Two background system calls for each segment.

**Test.** `test_xfs_allocates_little_beyond_the_end_of_the_segments`.
