# STORE-11: a mount change under a running node split its store

**Found by.** The model tester of the core. After `umount --lazy` under three nodes and a restart, 29 of 29 gets
returned an overwritten value.

**Cause.** Files were opened by path, so new segments went to another directory than the locked one.

**Fix.** Each operation by path, and each checkpoint, checks that the path still names the locked directory, and
otherwise stops the process. The reopening of a segment for direct I/O checks its inode. Monitors use the same code.

**Rejected.** With `openat`, a node would keep acknowledging writes on a detached disk, and RocksDB would still use
paths.

**Cost.** Two to four more system calls for each such operation.

**Test.** `DirectoryChangeTest.NoOperationReachesAnotherDirectoryAtTheSamePath`.
