# MON-14: thousands of pools caused elections

**Found by** the check of [OPS-15](OPS-15.md)'s `map diff` with 4,091 pools. While they were created, the leader changed twice and some
commands reported `outcome_unknown`. Each monitor had 600 MB of memory and a directory of 53 MB.

**Cause.** The archive behind `map diff` keeps 1,000 deltas, and a delta with a change of the settings has every pool. Each snapshot
encodes them all on the event loop.

**Fix.** An archived delta has only the pools that changed, and the ids of the deleted ones.

**Cost.** Snapshots have that form from feature level 4. Before `cluster finalize` they stay as large as those of 0.3.

**Test.** `ReplicatedStateTest.ArchiveStoresOnlyThePoolsThatChange`.
