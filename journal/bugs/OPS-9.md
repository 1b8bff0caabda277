# OPS-9: `node extract` and `node restore` reported false success

**Found by** the model testers of the operator's tools and of upgrades.

- The scan of a log skipped unreadable records silently. It now names each gap and exits 1. The batch summaries supply
  the lost versions, so an older one is not copied instead.
- Both commands accepted a store of another cluster. They compare the identity.
- Copies lost their lifetimes. Each now gets its whole lifetime again, so that no clock can delete it early.
- A repeated `restore` finished the interrupted exchange, and then reversed it. It stops after finishing.
- Run as root, it created files that the daemon could not open. It requires the quarantine's owner.
- A tester found that the first fix missed a zeroed segment and garbage at the end.
- A deleted segment looked like a compacted one, and a truncated one like one that was never written further. Before each
  removal, the store now lists its remaining segments in `store-segments`, with a lower bound on the end of their
  records. A missing number that this list does not explain is a gap, and so is a log that does not end in preallocated
  space. The removal never waits for room for the list: an outdated one names more segments, so it errs toward a gap.

**Cost.** Two more syncs for each checkpoint that removes segments. A gap gives exit code 1 even if another log has all
its records. So does a state that cannot be verified: a log that 0.3 compacted last, or one that ends exactly at the end
of its last file.

**Not detectable.** Zeros in place of the last batches give the same bytes as a directory that never got those writes.

**Tests.** `LogSearchTest.Reports*`, `RelocationTest.ExtractionTellsCompactedSegments...` and four in
`test_operator_reports.py`.
