# A deposed leader refuses the id of an executed change

**Found.** By reading. A retry of `pool delete` or of `monitor add`, `remove` or `replace` that reached a deposed leader
failed with the final error `invalid_argument`, although the new leader had executed the change.

**Cause.** These requests look up their change id before any majority round, and a deposed leader lacks the ids that
its successor has issued. Other changes look it up in the edit queue, which confirms leadership before it replies.

**Fix.** A failed lookup is returned only after `confirm_leadership()` has succeeded.

**Tests.** `AdminChangeTest.LeaderWithoutAMajority*`.
