# STORE-5: a node with a full disk and a corrupt block exited at each start

**Found by.** The model tester of the store.

**Cause.** A full XFS has no room for the empty file `index-damaged`, and the restart in place depended on it. The
repair of a damaged log needed a block for `store-repair-N`.

**Fix.** The daemon also remembers the damage of the index in memory. If the repair file or the links of a retained
log do not fit, the store frees the zeros at the end of its log, then the second copy of its identity.

**Failed attempt.** Freeing the end of the log before every repair let the checkpoint fit in `FullDiskRepairTest`,
which then no longer reached the repair file. It is now freed only after a failed write.

**Second cause.** The model tester of this fix saw the original case abort in 3 of 8 runs, in RocksDB's assertion
that only a successfully opened database schedules a background purge. That option is now off, so the event loop may
remove an obsolete index file itself.

**Limits.** A program that takes each block at the moment it is freed can still make a start fail. Nothing is lost
then.

**Cost.** The identity may have one copy until the next start or scrub with free space.

**Test.** `test_index_is_rebuilt_without_room_for_the_damage_marker`,
`test_damaged_log_is_replayed_without_a_free_block`.
