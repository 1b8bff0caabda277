# STORE-20: a misplaced index block gave stale reads

**Found by.** A review of RocksDB 7.8.3; see [verified-checkpoints.md](../verified-checkpoints.md).

**Cause.** A block's checksum does not cover its position. After a misdirected or lost write, another block of the same
size passed, and a read returned an outdated row or none. So did a whole older file of the same size.

**Fix.** Each table file lists the offset and checksum of its blocks in a table property. `BlockChecksumFiles` puts the
listed checksums into every read, so RocksDB rejects exactly the misplaced block, and the node rebuilds its index. The
property shares a block with the file's id, which RocksDB now compares with the manifest. That check had been off on the
wrong assumption that ingested files have no id. Release 0.3 ignores the property, so this needs no feature level.

The files of earlier releases have no list. The first scrub compares their rows with the digests, and then merges them.

**Rejected.** A list after the footer changes the file's size, which 0.3 checks. A second file for each table is not
atomic with it, and is outdated after a downgrade. Comparing a block's keys with the index block misses an older block
of the same keys. The scrub first read the property from RocksDB's own table readers, for which ThreadSanitizer reported a race: it
cannot see the library's reference counts. It now counts the files without the property as it opens them.

**Cost.** 11 bytes on disk and 22 in memory for each block of 4 KiB. Opening a file reads its index block twice. One
merge of the whole index after the upgrade.

**Test.** `MisplacedBlockTest.*`, which replace real blocks and files. They succeed the expected failure
`WrongIndex.ReadBeforeTheNextComparisonIsRight`, which injected a row above the store, where no checksum could apply.
