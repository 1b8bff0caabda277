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

**Open before `cluster finalize`.** No fix without the new log record is known: a member that starts without its rows must remember that
through a restart, also as release 0.3. The expected failure is `ServiceDelay.WritesContinueWhile*BeforeFinalize`.

**Tests.** `BlockingRowFetch.*` and `ServiceDelay.StageFetchesEachPage*` at feature level 3. At level 4,
`ServiceDelay.WritesContinueWhileASubstituteFetchesALargeRequestTable`, `MissingRequestRows.*` for P3, `BackgroundRowFetch.*` and
`ServiceDelay.SubstituteFetchesEachPageOfRequestRowsOnceAndSeveralAtATime`.
