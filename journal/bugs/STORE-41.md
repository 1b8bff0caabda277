# STORE-41: on a small btrfs disk, a fast fill uses up the reserve

**Found by.** A model tester of the store. A client filled a node on its own btrfs file system of 2,500 MiB, without a quota, at about 110 MiB/s.
After a ninth of the objects was deleted, puts still failed after 45 s in 4 of 4 runs, and in some runs deletes timed out. No data was lost. It did
not occur on ext4 (2 runs) or with `store.capacity=2000MiB` (1 run). Release 0.3 has it too.

**Cause.** The `statvfs` of btrfs counts synced data only later, apparently at the next transaction commit. It overstated the free space by up to 480 MiB.
The store takes its use plus the free space as its capacity, so it filled the 3/32 that deletes and compaction need. By estimate, only a
disk whose reserve is below 30 s of writes is exposed.

**Open.** No fix was tried. One could subtract `/sys/fs/btrfs/UUID/allocation/data/bytes_reserved` from the free space; in one run that counter followed
the error closely. Setting `store.capacity` below the free space avoids the bug.

**Test.** `test_capacity_does_not_grow_with_the_written_data`, an expected failure. It shows the cause, without filling the disk.
