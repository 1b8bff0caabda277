# CLIENT-51: silent cache nodes used up a short timeout

**Found by.** Simulator seed 90, which missed P9 on three different rolls. Its bulk connections have a round trip of 600 ms, and all its objects are hot.
After a failover of 3.4 s, a get with the remaining 1.57 s timed out, although a member would have answered in 0.65 s.

**Cause.** A cache node gives each member 500 ms for a fill, so none completed. The client waited its fixed 1 s for the cache nodes, whatever its timeout.
A get of a hot object with a timeout of up to 1 s therefore failed whenever its cache nodes were silent. Wrong guess: the shard reads, since only gets of coded
objects were slow. The checker reads the data of no others.

**Fix.** Cache nodes get a third of a timeout below 3 s. That changed the seed's roll too, so only the test shows the effect.

**Limit.** Where a round trip between nodes exceeds 500 ms, no fill completes, and each read of a hot object takes 1 s longer.

**Test.** `HotObjectOfSize.SilentCacheNodesLeaveTheMembersMostOfAShortTimeout`.
