# STORE-21: a burst of overwrites could exceed the space bound

**Found by.** `SmallSegments.BurstOfOverwritesWaitsInMemoryInsteadOfOnDisk`, after unrelated changes had shifted its
random draws. Other seeds reached 2.6 times the data.

**Cause.** The compactor did not count the file of the checkpoint that removes its segments. And a primary stopped
limiting its pending entries at the same amount of garbage at which compaction stops, so a burst just after a
compaction was admitted whole.

**Fix.** The checkpoint counts, and the limit applies down to half of that garbage. Seeds 0 to 23 pass.

**Failed attempt.** A limit of 1.47 instead of 1.48 made the second cause more frequent: 3 of 12 seeds failed.

**Cost.** Not measured. Checkpoints near the bound come slightly earlier.

**Test.** The same test, unchanged.
