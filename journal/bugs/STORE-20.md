# STORE-20: a read trusts one index

**Found by.** A review of RocksDB 7.8.3; see [verified-checkpoints.md](../verified-checkpoints.md). It was never
seen on a real process.

**Cause.** A block's checksum does not cover its position, so a block that is replaced by another of exactly the
same size passes. A read then returns an outdated row, or none, until a scrub compares the rows with the digests.

**Status.** Open. The record that a row names is verified against its key and version, so no read returns the data
of another key. A fix needs the table format of RocksDB 8.6, which Debian 12 lacks, or a second replica in every
read.

**Test.** `WrongIndex.ReadBeforeTheNextComparisonIsRight`, an expected failure with an injected row.
