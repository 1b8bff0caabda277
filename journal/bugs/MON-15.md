# MON-15: a stale sector in the log stopped a monitor at each start

**Found by** a model tester of the operator's tools, with an injected lost write. `monitor recover` failed on that directory too.

**Cause.** The sector held a record of the previous log file, whose checksum is valid. Replay applied it, and failed on the next record,
which did not continue it.

**Fix.** Such a record ends the replay, as a corrupt one does. The stale record leaves a state that the monitor once had, so the directory is
an old disk, which the protocol tolerates.

**Test.** `PaxosStorage.StaleSectorMakesTheLogAnOldOne`.
