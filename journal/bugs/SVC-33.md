# SVC-33: a hung disk slows the copy from a stalled but readable one

Found by a model tester of the core, and open.

**Symptom.** All holders of a pg are down for their disks. One still serves reads, and another hangs for reads too. The pg is copied at under 20 MiB a minute, or not at all if the hung node is always nearer.

**Cause.** Each page is requested from the holder that answers a ping first ([SVC-30](SVC-30.md)), and a ping needs no disk. A page that goes to the hung holder
takes 5 s to fail.

**Open.** No fix was tried. Recovery could keep the holder that supplied the last page, and try each that answers in turn. Stopping the hung node ends the delay.

**Second case,** also found by a model tester of the core, and open. The hung disk has the only copy of other pgs. With R=1, 5 of the readable disk's 19 pgs had moved after 60 s.
A node has one FIFO `fallback_copy_window` for all holders that are down, so each page waits 5 s for each of that node's pgs on the hung disk. The window came with a fix of
SVC-30, before which all had moved after 10 s. A backoff for each holder after a timeout could fix both cases. Stopping the hung node ends this delay too.

**Tests.** The expected failures `ServiceDelay.ReadableStalledDiskIsCopiedBesideTwoThatHang` and `ServiceDelay.ReadableStalledDiskIsCopiedWhileTheDiskOfOtherPgsHangs`.
