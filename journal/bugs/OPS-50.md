# OPS-50: after compaction, `node extract` still preferred a discarded tail

**Found by** a model tester of the fix of OPS-40. The nodes were killed within a second of the last acknowledged put, so
its commit record was in no log. The key got a value that a failover had discarded, and the exit code was 0.

**Cause.** A log names a tail's activation only in the record that starts it, which compaction removes. Two undecided
writes with one sequence number were never compared, so the longer tail won.

**Fix.** Tails that differ at a sequence number conflict from there on. A key that only one of them wrote keeps that write.
For a key that both wrote, a tail with a known activation wins. That is only the likelier order, since compaction can
remove either record, so the command names the key and exits with 1.

**Rejected.** Ending the tail of the unknown activation at the conflict would drop acknowledged keys whenever it is the later one.

**Test.** `UnknownActivationTest.*`.
