# STORE-12: at a file system quota, puts stopped all deletes

**Found by.** The model tester of the core, with btrfs qgroups. A restarted node also exited.

**Cause.** `statvfs` does not show such a quota, so the store was never full and kept its reserve file. RocksDB has
no code for EDQUOT.

**Fix.** After EDQUOT, the size of the directory counts as its limit. The store is then
full, as if another program had filled the disk. EDQUOT in RocksDB's error text counts as a lack of space.

Trial allocations in an unnamed file then search for a higher limit, and are repeated 10 s after a failure. They first rose
by only 1/64 of the directory each second, so a model tester's puts were refused at a third of a raised quota. A raised quota therefore needs no restart, if the file system has `O_TMPFILE` and `fallocate`.

**Second fix.** That left only the 4 MiB reserve file. Under a quota of 400 MiB, deleting a ninth of the objects did not
let puts resume. The limit of the directory's btrfs subvolume is now read from sysfs, so the store keeps its whole reserve.
The first version also read the exclusive limit, which made a model tester's node full although a snapshot shared all its data.

**Still open.** Other hidden limits are unknown until they are reached: an exclusive limit, a parent quota group, which only root can find, a subvolume
that other directories fill, and user, group and NFS quotas. `quotactl` would show the user and group quotas, but the test kernel has no quota
format. `store.capacity` below the quota keeps the whole reserve. Probing before the first error was rejected: every
node would briefly allocate its whole reserve, which fails the writes of others on a nearly full disk.

**Cost.** Under a known quota, each measurement of the free space lists the directory, and a probe can make a write wait.

**Test.** `DirectoryChangeTest.*Quota*` and `test_file_system_quota.py`, whose expected failure uses a parent group.
