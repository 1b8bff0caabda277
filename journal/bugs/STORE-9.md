# STORE-9: a daemon exited without a descriptor for a data file

**Found by.** An earlier test, which expected the exit.

**Cause.** Only a lack of space counted as temporary.

**Fix.** EMFILE and ENFILE, in our files and in RocksDB's, make a write wait as ENOSPC does.

Debian's RocksDB also aborted if `fstatfs` or an empty `sync_file_range` failed on a new file. `RocksDbDiskFiles`
replaces its writable files with ones that make no such probe and return every error.

**Cost.** None.

**Test.** `IndexFileFault.*`, and `*SystemCallTest.*`, which no longer tolerates an abort. The wait has
`test_node_that_cannot_open_a_file_waits_with_the_cause_and_loses_nothing`.
