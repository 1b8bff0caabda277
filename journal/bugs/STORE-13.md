# STORE-13: a node aborted at its thread limit

**Found by.** The model tester of the operator's tools.

**Cause.** Thread pools grew on demand (see CLIENT-2), and RocksDB starts three threads at the first checkpoint. Its
exception leaves the database unusable, so it cannot be caught.

**Fix.** The store starts and joins three threads before it opens the database for writing. If that fails, the
checkpoint waits and the node keeps serving.

**Limits.** Another thread can take the last slot between that check and the open. While checkpoints wait, the index
changes stay in memory.

**Cost.** None.

**Test.** `test_first_checkpoint_waits_for_its_threads`.
