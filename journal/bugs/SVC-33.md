# SVC-33: a hung disk slows the copy from a stalled but readable one

Found by a model tester of the core, and open.

**Symptom.** All holders of a pg are down for their disks. One still serves reads, and another hangs for reads too. The pg is copied at under 20 MiB a minute, or not at all if the hung node is always nearer.

**Cause.** Each page is requested from the holder that answers a ping first ([SVC-30](SVC-30.md)), and a ping needs no disk. A page that goes to the hung holder
takes 5 s to fail.

**Open.** No fix was tried. Recovery could keep the holder that supplied the last page, and try each that answers in turn. Stopping the hung node ends the delay.

**Test.** The expected failure `ServiceDelay.ReadableStalledDiskIsCopiedBesideTwoThatHang`.
