# STORE-32: a full store's budget for copies stayed spent from an earlier shortage

**Found by.** A review of the fix of REC-3. A unit test confirmed it.

**Cause.** `ReserveBudget` was renewed only if a copy asked for it while the store had space. A node that had caught up asked
no more. When it was next full and behind, it claimed no history and reconciled no replica until it had space.

**Fix.** While any of the budget is spent, a timer checks each second whether the store has space.

**Test.** `ReserveBudgetTest.IsRenewedAfterTheStoreHadSpace`.
