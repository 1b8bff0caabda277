# STORE-9: a daemon exited without a descriptor for a data file

**Found by.** An earlier test, which expected the exit.

**Cause.** Only a lack of space counted as temporary.

**Fix.** EMFILE and ENFILE, in our files and in RocksDB's, make a write wait as ENOSPC does.

**Still open.** Debian's RocksDB aborts if `fstatfs` or an empty `sync_file_range` fails on a new file. After such
a failed write the process must exit anyway, and `*SystemCallTest.*` checks that the store then opens whole. Only
the exit status differs.

**Cost.** None.

**Test.** `FeatureProbe.*` is the expected failure. The wait has
`test_node_that_cannot_open_a_file_waits_with_the_cause_and_loses_nothing`.
