# OPS-4: a pool id recurred after `monitor recover`

**Found by** the model tester of the open leads: a running client's put replaced an object of another pool.

**Cause.** A rebuild skipped 4,096 pool ids, as each lost epoch jump had.

**Fix.** It skips 133,120. That exceeds 32 jumps that no node has saved, and lies halfway between the ids that follow
any more, so a recurrence also needs about 2,048 pool creations.

**Not chosen.** A far larger step would be a proof, but versions are 2^32 times the number of unused ids.

**Cost.** After 15 rebuilds, the versions of new pools exceed 2^53, and so are inexact in JavaScript.

**Test.** `Rebuild.ReusesNoPoolIdOfLostEpochJumps`.
