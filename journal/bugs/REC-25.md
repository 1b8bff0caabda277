# REC-25: large puts time out while a node recovers over a slow link

**Found by.** A model tester of the core. While a node joined at 25 Mbit/s, 3 of 108 puts of 200 kB timed out at 10 s.
Release 0.3 does the same.

**Cause.** From reading: up to 32 copy pages are in flight, whatever the link's rate, and they share the bulk connection
with large appends.

**Open.** No fix was tried. `RecoveryThrottle` could lower its limit while pages take longer than a second. With
`node.recovery_concurrency = 4`, the tester's slowest put took 1.2 s.

**Test.** `SlowLinkRecoveryOfManyPgs.DelaysNoLargePut`, an expected failure.
