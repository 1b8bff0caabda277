# SVC-33: a hung disk slows the copy from a stalled but readable one

Found by a model tester of the core.

**Symptom.** All holders of a pg are down for their disks. One still serves reads, and another hangs for reads too. The pg was copied at under 20 MiB a minute, or not at all if the hung node was always nearer.
If the hung disk had the only copy of other pgs, with R=1, 5 of the readable disk's 19 pgs had moved after 60 s.

**Cause.** Each page was requested from the holder that answered a ping first ([SVC-30](SVC-30.md)), and a ping needs no disk. A page that goes to the hung holder
takes 5 s to fail. A node also had one FIFO window for all holders that are down, so each page waited 5 s for each of its pgs on the hung disk.

**Fix.** A pg skips a holder whose page has failed until no other answers. Each holder that is down has its own window of one page, which takes no permit from the other copies.

**Tests.** `ServiceDelay.ReadableStalledDiskIsCopiedBesideTwoThatHang` and `ServiceDelay.ReadableStalledDiskIsCopiedWhileTheDiskOfOtherPgsHangs`. As an expected failure, the second
depended on the order of the pgs, and passed after an unrelated change.
