# OPS-9: `node extract` and `node restore` reported false success

**Found by** the model testers of the operator's tools and of upgrades.

- The scan of a log skipped unreadable records silently. It now names each gap and exits 1. The batch summaries supply
  the lost versions, so an older one is not copied instead.
- Both commands accepted a store of another cluster. They compare the identity.
- Copies lost their lifetimes. Each now gets its whole lifetime again, so that no clock can delete it early.
- A repeated `restore` finished the interrupted exchange, and then reversed it. It stops after finishing.
- Run as root, it created files that the daemon could not open. It requires the quarantine's owner.

**Cost.** A gap gives exit code 1 even if another log has all its records. Zeros at the very end of a log, and a deleted
segment, are not detectable. A tester found that the first fix also missed a zeroed segment and garbage at the end.

**Tests.** `LogSearchTest.ReportsACorruptHeader...` and four in `test_operator_reports.py`.

**Open.** Without an index, a deleted segment looks like a compacted one, and a truncated last or relocation segment like
one that was never written further. Detecting them needs a list of segments outside the index, which was not attempted.
`LogSearchTest.ReportsATruncatedLastSegment` is the expected failure.
