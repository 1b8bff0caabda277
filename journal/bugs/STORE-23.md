# STORE-23: a node deleted the index of a disk that was mounted over its directory

**Found by.** A review of the fix of STORE-11. It then repeated on a real node.

**Symptom.** Another store appears at the path of a running node, as when its disk is mounted late. The node exits, as it
should, but index files of the other store are gone.

**Cause.** RocksDB uses paths. When it closes, it lists its directory and removes every table file that it does not use.
A running merge would likewise have written its output and manifest there.

**Failed attempt.** `ManifestGuard` checked the path before each change. The test still failed in 3 of 8 runs. A checkpoint
removed `checkpoint.tmp` below the guard, and a read of the other index looked like damage, so the node restarted on
the other store and rebuilt that. A check before each use of a path is also a race. The guard remains for a replaced `index`, which
the stable path does not cover (`RocksDbDatabaseTest.ClosingRemovesNoFile*`).

**Fix.** No change goes through the given path. A daemon opens and locks its directory once, also across the restart for
a rebuild. Its file system uses `openat`, `renameat` and `unlinkat`. RocksDB, the rebuild, the quarantine, the status
files and `node restore` use `/proc/self/fd/N`, which messages show as the real path.

**Cost.** Daemons need `/proc`, and say so.

**Tests.** `test_node_changes_no_file_of_a_store_that_appears_at_its_path`, and
`test_running_checkpoint_changes_no_file_of_a_store_that_appears`, which holds a checkpoint at a FIFO.
