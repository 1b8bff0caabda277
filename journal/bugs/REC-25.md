# REC-25: large puts time out while a node recovers over a slow link

**Found by.** A model tester of the core. While a node joined at 25 Mbit/s, 3 of 108 puts of 200 kB timed out at 10 s.
Release 0.3 does the same.

**Cause.** Up to 32 copy pages were in flight, whatever the link's rate, and large appends wait behind them on the bulk
connection.

**Fix.** `RecoveryThrottle` starts with 4 pages, and adds one for each full page that arrives. It lowers the count, to no fewer than 2,
so that a page takes at most 500 ms plus twice the shortest time of a page. A long round trip therefore does not count as a queue.

**Cost.** A node reaches 32 pages in flight only after about 14 MiB.

**Test.** `SlowLinkRecoveryOfManyPgs.DelaysNoLargePut`.
