# STORE-31: a node without writes never noticed that its disk was full

**Found by.** A model tester of the operator's tools, also on 0.3.

**Symptom.** Another program filled the disk of a node that only served reads. Health stayed `ok`, and the node reported 1% use.

**Cause.** Only writes, and a store that was already full, requested a measurement of the free space.

**Fix.** The check of the segment files, every 2 s, requests one too.

**Test.** `StoreMaintenanceTest.IdleStoreNoticesThatAnotherProgramHasFilledTheDisk`.
