# STORE-14: a power loss during a checkpoint could cost the whole store

**Found by.** The model tester of the core, in 1 of 21 random power cuts on ext4 with torn sectors. The index did
not open, and the store was quarantined.

**Cause.** RocksDB closes the current manifest before it writes the next, and truncates it to its own size, even
without `allow_fallocate`. ext4 then writes the last block again.

**Fix.** `ManifestGuard` wraps each new file so that no preallocation is counted, and so no truncation follows. That
covers the outputs of merges too.

**Elsewhere.** The store truncates its own files only at sector boundaries.

**Cost.** None.

**Test.** `RocksDbDatabaseTest.CheckpointDoesNotTruncateTheCurrentManifest`.
