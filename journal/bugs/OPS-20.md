# OPS-20: `monitor recover` lost a put that release 0.1 had staged

**Found by** a later model tester of the operator's tools, after it had been suspected from reading.

**Cause.** A stage counted only if its predecessor was the latest winner, and 0.1 recorded no predecessor.

**Fix.** Such a stage is used if it starts at or after the end of the winner's log, since it then conflicts with no
entry. If it overlaps and extends that log, the pg is incomplete and the command refuses.

**Test.** `PgRecordRebuild.StageOfRelease01IsChosenOrReportedIfItExtendsTheLog`.
