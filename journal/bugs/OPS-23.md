# OPS-23: a dry run of `monitor recover` truncated a corrupt log

**Found by** a model tester of the operator's tools, by reading.

**Cause.** The command loaded each survivor as a starting monitor does, which cuts the log after its last valid record.

**Fix.** It only reads them.

**Test.** `LostCommits.DryRunKeepsTheRestOfACorruptLog`.
