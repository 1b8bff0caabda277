# A cold start can lose a purge floor that a store has used

## The hole

`src/pg` assumed that a store's purge floor is never above that of the newest record. A monitor cold
start may lose commits that only absent nodes saw, and only its sender sees the reply to a holder
update:

1. A's holder update raises the floor to 20. A purges the tombstone k@15.
2. A and the leader go down, and another monitor returns with an old disk. The record has floor 0.
3. {B, C, D} acknowledges a write, and A returns.

This had two effects. Both were found by reading and then reproduced in
`tests/simulation/scenarios/cold_start_test.cc`; the random campaign had reported neither.

- **The pg blocked for good.** While A fetched request rows, it took its own floor for one that had
  just risen, and failed every stage. Only an active pg can raise the record's floor again.
- **A deleted object came back.** A store with k@5 and claims (0, 10] is not emptied under floor 0.
  It copied (10, 20] from A without the tombstone. [range-recovery.md](range-recovery.md) had argued
  that copy replies need no floor, which holds only while the record's floor never falls.

## Options

| Option | Cost |
|---|---|
| Have R nodes witness each new floor, as for activations | Every path that passes on a record needs the extra round |
| Let A restore the record's floor | Empties D, which may hold the last copy of later writes |
| Tolerate a store whose floor is above the record's (chosen first) | One field in a copy reply |

A stage now compares the store's floor with its value when the fetch began. A copy, like a
read-through and a listing, skips a holder that may have purged a tombstone that the receiver needs.

## The limit of tolerating it

Only the next holder update of {A, B, C} restored the floor. If B and C lost their disks before that,
A served every object, but no new member could copy the history from it.

Letting the receiver adopt A's floor was rejected: it could then read k@5 through an old holder, so
copies, reads and listings would each need a second check.

Instead the floor is now derivable. The leader commits the holder update, confirms it as it does an
[admin change](admin-change-durability.md), and only then commits the floor. A cold start can lose the
floor but not the ranges that allowed it, so it raises every floor as far as the holders allow. This
costs the holder update that raises a floor one more commit, shared with other pgs, and 50 ms while a
monitor is down.

Stores still tolerate a higher floor, because `reckon monitor lost` can waive the witnesses.
