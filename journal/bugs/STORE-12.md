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

**Third fix.** Under a parent group's limit of 300, 400, 600 or 800 MiB, the same deletes freed nothing. Only root can list a group's members, but
sysfs shows whether any higher group, or the subvolume's exclusive size, has a limit. If so, a trial allocation runs ahead of the directory as it grows,
and its EDQUOT starts the search for the limit. Puts then resumed at once, at 100 to 600 MiB. At first no trial ran unless the disk had room for twice its size, so a
model tester's limit of 84% of the disk was missed. A trial now shrinks to half of the free space.
That script then passed at 84%, 90% and 93%, and in 2 of 3 runs at 96%. In the third the writes reached the limit first. Compaction left 59 MiB free there, but the node stayed full.

**Still open.** Other hidden limits are unknown until they are reached: a subvolume or group that other directories fill, and user, group and NFS quotas.
Three nodes in one group of 1,200 MiB each counted on the same remainder, and used 1,182 MiB before a put failed (1,192 without the fix).
`quotactl` would show the user and group quotas, but the test kernel has no quota format. `store.capacity` below the quota keeps the whole reserve.

A writer that adds more than the trial's size between two measurements, which are a second apart, should also reach an indirect limit first. That was not measured.

**Rejected.** Trial allocations on every file system would briefly exceed the bound on disk use (D11) for all users, and take memory on tmpfs.
A reserve file of 1/32 of the log would exceed it permanently, and still lack room for a merge of the index. Truncating a segment as
compaction proceeds looks like damage to an index rebuild and to `node extract`.

**Cost.** Under a known or possible quota, each measurement of the free space lists the directory. A trial allocation counts as disk use while it lasts.
Close to the limit it can make a write of the node wait, and one of another program in the same group fail.

**Test.** `DirectoryChangeTest.*Quota*` and `test_file_system_quota.py`, whose expected failure uses a shared subvolume.
