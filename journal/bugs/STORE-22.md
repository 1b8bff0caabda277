# STORE-22: two tests damaged an index file that the node did not use

**Found by.** `test_index_is_rebuilt_without_room_for_the_damage_marker`, which timed out in 4 of 42 runs.

**Cause.** It damaged the largest table file. In exactly those four runs, the node had been killed during its first
merge, and that file was the unfinished output, which the next start removes.

RocksDB's `Stopping writes because we have 64 level-0 files` came from the test's repeated scrubs on a disk without room
for a merge. It is harmless: only memtable writes stop, and the index has none.

**Fix.** The tests choose among the files that the manifest lists. `test_running_node_rebuilds_an_index_with_a_corrupt_block`
could also lose its damage to a merge that had the intact block in memory. It now damages the index once, between two
requested scrubs, whose checkpoints are too few to start a merge.

**Test.** The same two, with unchanged assertions, and `RocksDbDatabaseTest.CheckpointsContinueWithoutMerges`.
