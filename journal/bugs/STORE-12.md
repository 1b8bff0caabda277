# STORE-12: at a file system quota, puts stopped all deletes

**Found by.** The model tester of the core, with btrfs qgroups. A restarted node also exited.

**Cause.** `statvfs` does not show such a quota, so the store was never full and kept its reserve file. RocksDB has
no code for EDQUOT.

**Fix.** After EDQUOT, the size of the directory counts as its limit until the process restarts. The store is then
full, as if another program had filled the disk. EDQUOT in RocksDB's error text counts as a lack of space.

**Still open.** The limit is unknown until it is reached, so only the 4 MiB reserve is left for deletes and puts in
progress. `store.capacity` below the quota keeps the whole reserve. A raised quota takes effect at the next start.

**Cost.** After EDQUOT, each measurement of the free space lists the directory.

**Test.** `DirectoryChangeTest.RaisedQuotaMakesSpaceAvailable` is the expected failure. The fix has
`DirectoryChangeTest.AfterAQuotaErrorOnlyFreedSpaceIsAvailable`.
