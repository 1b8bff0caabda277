# Verifying what the index ingests and merges

**Problem.** RocksDB 7.8.3 ignores a failed read of the first key of a file that it ingests (pull
request 11969). It records the file with an empty key range, below all older rows. After one EIO a
node served old and deleted objects with health `ok`. This was the second loss from a defect that
upstream had fixed; [verified-scans.md](verified-scans.md) has the first.

## Which RocksDB

| Option | Verdict |
|---|---|
| A current release | Debian 12 has only 7.8.3, so every build would download and compile RocksDB. Since 9.0 the default file format is unreadable for 7.8.3, and each further manifest field would need a downgrade test. Not built. |
| Debian's 7.8.3, with checks of our own | Chosen. The checks are needed with any version, and RocksDB's part is small: no memtable, log, snapshot, range deletion, column family or prefix seek. |

## Upstream's fixes

From `HISTORY.md`, 7.9.0 to 11.13.0. It does not list every fix: 11969 is absent.

| Release | Fix | Our calls |
|---|---|---|
| (11969) | A read error during ingestion is ignored | **Affected.** See below. |
| 7.10 | Level 0 is misordered if ingested files and the memtable overlap in sequence numbers | No memtable |
| 7.10 | `CompactRange` races with an ingestion | Needs `change_level` and leveled compaction |
| 8.3 | A temporary `OPTIONS` file stays after a failed open | Affected; a few KiB |
| 8.6 | A misplaced block passes its checksum (format 6) | **Affected**; `BlockChecksumFiles`, see [STORE-20](bugs/STORE-20.md) |
| 8.6 | A compaction checks its record count | `MergeVerifier` does that. |
| 8.7 | A read error at offset 0 of a file loses rows in scans and compactions (11782) | **Affected** for scans; `ignore_range_deletions` avoids it. `MergeVerifier` covers merges. |
| 8.7 | An iterator is wrong after a read error | Needs `DeleteRange` |
| 8.7 | Writes stall with no compaction scheduled; failed flushes remove files; the row cache | No writes, flushes or RocksDB row cache |
| 8.8 | A compaction continues after a failed readahead | Harmless: the system call test fails each `readahead`. |
| 9.0 | Universal compaction gives an ingested file an older sequence number (12257) | Needs a level that the file does not overlap. Each sorted run has row `c`, except during a rebuild, whose files hold different keys. |
| 9.1 | A cache-only read returns an empty value instead of `Incomplete` | **Affected**, and handled in `load_value` |
| 9.4 | Reads ignore some `ReadOptions` | At worst a cache-only read waits for the disk. |
| 9.5 | A failed manifest write removes the valid manifest | **Affected**; `ManifestGuard` |
| 9.5 | Error recovery races with an ingestion | **Affected**; a failed handle is reopened, never resumed. |
| 9.5 | `OnErrorRecoveryBegin` is skipped before an automatic recovery | It is called for ENOSPC, and the POSIX file system marks no other error as retryable. |
| 9.9 | Descriptors of files that never became live leak until the close | A failed handle is closed. |
| 9.10 | A compaction drops a key under a snapshot at sequence number 0 | No snapshots |
| 11.6 | Closing a read-only handle removes files of a concurrent writable one | We have both for a moment, but 7.8.3 removes nothing then; a test checks that. |
| 11.12 | A hang after a failed consistency check of the manifest | Needs another defect first |

The other fixes concern features that we do not use: the log, flushes, transactions, blobs, wide
columns, timestamps, merge operators, `MultiGet`, `MultiScan`, asynchronous reads, automatic readahead
sizes, backups, secondary instances, `SetOptions`, and FIFO, round-robin, tiered or remote compaction.

## Ingestion

| Option | Verdict |
|---|---|
| Check after the ingestion only | The misplaced file is committed by then, so one EIO would cost the whole store. |
| Hold a snapshot, which forces level 0 and a new sequence number | The key range stays empty, and it invites the defect of 9.10. |
| Read the file once, compare it, and serve RocksDB's reads from that copy | Chosen. No read can fail inside the ingestion. A lookup of every 64th row then confirms the placement. A file that fails is written once more before the node stops. |

## Merges

| Option | Verdict |
|---|---|
| Compare the whole index before and after | A small merge would read everything, and the inputs would already be gone. |
| Merge the input files again ourselves | `SstFileReader` hides deletion markers in this version. |
| Input entries must equal those written, replaced and expired; `paranoid_file_checks` reads the output back | Chosen. It precedes the commit, which `ManifestGuard` can refuse. It would not see a wrong winner between two versions; the scrub's digests do. |

## Cost

Shares of all CPU samples in `store_benchmark load --size 64 --objects 1500000 --depth 4096`, the worst
case, from single runs on a busy machine. None of it is on the event loop.

| | Three passes over the changes | One pass, with a digest and a sample |
|---|---|---|
| Writing and comparing the file | 8.8% | 6.8% |
| Lookups after the ingestion | 3.2% | 0.8% |
| Reading a merge's output back | 0.5% | 0.4% |

## Directories that 0.2 damaged

Until a merge, the manifest has a file with an empty key range. Afterwards the overwrites and erasures
of that checkpoint are gone, but its new sequence rows are not, so the two tables disagree. A scrub would
find that within a week. Instead, a start on a checkpoint of an earlier release reads both tables: 1.3 s
of CPU time for 1.5 million objects. Either finding moves the store to the quarantine. Both were
produced with the real 0.2, and no answer was wrong after the upgrade.

Comparing with the digests alone would miss damage from 0.1, since the migration computed them from the
outdated rows. For the same reason a rebuild checks the sequence rows of such an index.

## Failing each system call

A wrapper of RocksDB's file system sees neither the log's calls nor what RocksDB does with an errno, and
`LD_PRELOAD` misses calls inside the C library. A seccomp listener sees all of them. It selects a call by
its kind, file and index, because one global index would depend on the order of the threads. The log uses
the thread backend there, since io_uring makes no such calls.

| Finding | Result |
|---|---|
| One failed read during a rebuild gave `Corrupt`, and so a quarantine | A rebuild is tried twice. |
| A rebuild and the migration did not start on a full disk | They do. The migration needs a few KiB, which the reserve file or the truncated log provides. |
| One ENOSPC left a rebuilt index in memory until the free space grew | The rebuild is repeated first. |
| Debian's RocksDB aborts if `fstatfs` or an empty `sync_file_range` fails on a new file | `RocksDbDiskFiles` replaces its writable files. |

A further fault was found by reading: if the directory sync after a new manifest failed, RocksDB removed
the ingested file that this manifest lists. `ManifestGuard` now removes nothing after such a failure.

A wrong guess: about 1% of the trials seemed to hang. They waited for RocksDB to remove the inputs of a
merge without writing further, and none has done so since the test keeps writing checkpoints.
