# SVC-6: a returning node stalls writes on a slow link

Found by the model tester of replication, and again by simulator seed 20000934 of release 0.3 with `--lasting-faults 12`.

**Cause.** A new member fetches the request rows of the last 60 s before it accepts its stage, one page in each round trip.
Each repetition of the stage started another fetch from the first row.

**First attempt.** The repetitions of a stage share one fetch, with four pages in flight. Writes still waited for one transfer
of the table, up to 11.4 s.

**Fix.** At feature level 4 the activation starts first. A seal reply bounds the creation times of the requests in the log, and a
member without their rows records that bound and the missing range with its stage. It fetches the rows in the background. Meanwhile
a primary asks a member or holder about each request that is not newer than the bound, and refuses it if none answers. A store
copies a range only once it has its rows, so releasing a holder never removes their last copies. The original script passes.

**Cost.** New fields in the seal, the stage and the log. For about 2 s after a primary joins, each write needs one more round
trip. Until `cluster finalize`, writes still wait, because release 0.3 would ignore the missing range and execute a request twice.

**Why 0.4 left it open before `cluster finalize`.** Until then any node may restart as release 0.3, so the fix would have to be safe under that code:

1. A write within the bound needs the new member's acknowledgement (P1), so that member must be on disk as a member before it has all rows.
2. Take two executions that differ in one row which it lacks. In one, request r has committed; in the other, r was lost on its way. Then
   the member restarts as 0.3, becomes the primary, and gets r again. Its disk is the same in both.
3. A primary of 0.3 asks nobody about a row below its watermark. So it either executes r in both, which breaks P3, or refuses it in both.
4. The only durable state that makes it refuse r is the request floor, which would have to be as high as the newest missing row.

That floor is for all pgs of a node, and spreads with each page of rows. A node also starts with a cluster time of at least its floor plus the
lifetime of a request, so the restart would advance the cluster's time by 60 s, and every write in flight anywhere would end with an unknown
outcome. That is worse than the wait, and a state that 0.3 cannot serve from would break the downgrade. A joining node that still runs 0.3 waits whatever the others do.

Release 0.5 [never serves below level 4](../upgrade-window.md), which ends the bug.

**Tests.** `ServiceDelay.WritesContinueWhileASubstituteFetchesALargeRequestTable`, `MissingRequestRows.*` for P3, `RepeatedDivergence.*` and
`ServiceDelay.SubstituteFetchesEachPageOfRequestRowsOnceAndSeveralAtATime`.
