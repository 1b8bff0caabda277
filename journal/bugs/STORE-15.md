# STORE-15: a restart forgot the corrupt objects that reads had found

**Found by.** The model tester of the core. Health returned to `ok` with nothing repaired, and the replacement of
the other disk lost 50 of 50 objects.

**Cause.** Only the next checkpoint, up to 512 MiB of log later, saved a mark.

**Fix.** The first mark starts a checkpoint, which also records that more may follow. After 5 s without a new mark,
a second one saves them all. A start between the two reports corruption and scrubs.

**Failed attempt.** One checkpoint 5 s after the mark left those 5 s open. A log record for each mark would need
feature level 4.

**Limits.** A crash before the first checkpoint is durable still leaves that damage to the next read or scrub.

**Cost.** Two checkpoints for each series of marks.

**Test.** `StoreScrubTest.CorruptionThatReadsFoundSurvivesARestart`.
