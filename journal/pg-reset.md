# Reopening a lost pg

## Problem

Once the disks of all holders of a pg are given up, its keys and the listings of its whole pool fail for good. With 1 of 2,048 pgs lost, the only remedy was a new pool.
A reset must not reuse a version, bring an old object back, or destroy a disk that turns out to be readable.

## The record after a reset

It has no member and no holder, like that of a new pg, and starts 2^28 above every sequence number that it knew. The purge floor rises to the same value, which does three
jobs with existing code: it empties a store that was released earlier but still has the pg, it fails each swap in flight, and it keeps that range out of every copy.
Each store then claims the empty range itself.

The monitors do not know the last version, only the members' reports of the last 10 minutes. The jump is a month of writes at 100 a second. A pool has 2^32 versions for each pg
before they meet those of a later pool of the same name, so one pg has room for about 15 resets.

## A disk that returns

| Option | Result |
|---|---|
| Let it join | The purge floor erases the only copy. |
| It keeps that pg aside, and serves its others | Placement makes it a member of the pg again, which needs two copies of one pg in a store. Not built. |
| It stops when it reads the record | It is marked up first, so each restart by its supervisor disturbs all its pgs. |
| Recognize old data by the gap in the sequence numbers | That also stops a healthy node that was released earlier and has not dropped the pg yet. |
| **The record lists the abandoned stores, and the monitors refuse them** | Chosen. The cost: such a disk cannot bring back another lost pg either, except through `reckon node extract`. |

`specs/pg_reset.pml` shows that the refusal alone is not enough. A holder that was only cut off can read the record before any map, and would drop the pg as released. So a
store also ignores a record that lists it. The model requires the check for lost holders when the log entry is applied too, since a registration can share its batch.

The model's first version passed without that rule. An `else` inside an inline, used as the guard of an option, was never executable, so no node ever applied the record. Only the test of the rule showed it.

Two faults appeared after the model. A node would have removed its quarantine once the pg no longer listed it as a holder. And for up to a second after the command, the primary
still refused requests as lost, because its attempts had backed off; the leader now answers once the pg is active, or after 3 s.

## Coded pools

The reset needs no rule of its own. The new members claim the old range and have no locator in it, so the old shards are garbage, and the usual vote erases them.
Keeping them for a disk that returns would need sets that the digests omit, and would take their space for good. The command's refusal says that they are erased.

## Not covered

A pg whose members have survived but lack part of the history is not reset, since they have data. A loss during a split or a drain leads there ([OPS-83](bugs/OPS-83.md)).
The random simulation has no reset, because its checkers forbid the loss of an acknowledged write; `PgReset.*` scripts each rule.
