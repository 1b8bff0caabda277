# TEST-4: three cases had no test

**Found by.** The model audit of the tests.

**Fix.** `Level2SpaceBoundTest` runs the five loads at feature level 2. The bound of 1.5 on disk use holds.
Compaction copies up to 1.84 bytes for each one written, so that figure has the limits of release 0.2, whose
compaction this level uses. The random seeds that never purged and have a maintenance interval of 100 ms now purge
with the default tombstone age; no draw changed.

**Still open.** `WrongIndex.ReadBeforeTheNextComparisonIsRight` reads a key while its row is wrong. It is an
expected failure; STORE-20 has since replaced it.
