# SVC-6: a returning node stalls writes on a slow link

Found by the model tester of replication, and again by simulator seed 20000934 of release 0.3 with `--lasting-faults 12`.

**Cause.** A new member fetches the request rows of the last 60 s before it accepts its stage, one page in each round trip.
Each repetition of the stage started another fetch from the first row.

**Partial fix.** The repetitions of a stage share one fetch and its progress. Four pages are in flight, large ones on the bulk
connection, and none times out while it makes progress.

**Still open.** Writes still wait for one transfer of the table. In one run of the script on an overloaded machine, the slowest
of the 16 probing clients waited 2.8 s, but the load generator's slowest write took 11.4 s, so the script still fails. A complete fix
would start the activation first, and delay only the requests that are old enough to have a missing row. It changes the
invariant behind P3 that a store has the rows of its whole log, and was not attempted.

**Tests.** `ServiceDelay.SubstituteFetchesEachPageOfRequestRowsOnceAndSeveralAtATime`, and the expected failure
`ServiceDelay.WritesContinueWhileASubstituteFetchesALargeRequestTable`.
