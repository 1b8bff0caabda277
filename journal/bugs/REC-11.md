# REC-11: a restarting node confirmed that a pool with objects was empty

**Found by.** The model tester of the operator's tools. With one wrong index and two restarting members, `pool
delete` removed a pool that had an object.

**Cause.** A node listens before it has its pg handlers. The leader took the resulting error for that of a node of
0.2, which abstains.

**Fix.** Only below feature level 3 does that error count as an abstention. A starting node answers `unavailable`
instead.

**Elsewhere.** Recovery makes the same inference, but then only fetches the whole page.

The new test found a second way: if the other members were marked down after the primary had answered, the primary
also answered for them. The check now asks the members of the last writable activation.

**Cost.** None.

**Test.** `WrongIndex.StartingMembersDoNotConfirmThatThePoolIsEmpty`.
