# OPS-40: `node extract` preferred a discarded tail to later writes

**Found by** a model tester of the operator's tools. After a failover, all four keys got a value that was never
acknowledged, and the exit code was 0.

**Cause.** The fix of OPS-16 dropped an undecided entry only if its own sequence number had committed. The failed
primary's tail was longer than the new log, so its last entries won.

**Fix.** Undecided entries are resolved as a tail. It ends at the first entry whose number another write has committed,
or which follows the start of a later activation.

**Cost.** The command keeps 16 bytes for each committed write in the logs.

**Test.** `UndecidedTailTest.*`.
