# OPS-16: `node extract` applied discarded entries

**Found by** a later model tester of the operator's tools: after an ordinary failover it copied 0 of 10 objects, and
exited 0.

**Cause.** The highest sequence number won, whether or not its entry had committed.

**Fix.** Each log's commits, discards and stages are replayed. An undecided put counts unless another write committed
with its number. An undecided deletion hides nothing.

**Cost.** An object whose deletion is the last entry of a log may be copied, which the manual allows.

**Test.** `LogSearchTest.DiscardedOrUndecidedDeletionHidesNoObject`.
