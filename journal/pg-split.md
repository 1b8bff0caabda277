# Splitting pgs: the protocol, checked before it is built

## Problem

A pool's pg count is fixed. One created on six nodes puts 4.7 times the mean on the fullest of 600. A store cannot
undo a split, while a monitor cold start can undo the commit that ordered it, so the protocol was modelled first
(`specs/split.pml`). Only the pg ids exist in the product so far.

## Ids

`PgId::index` has a 20-bit hash prefix, a 5-bit split depth and a 5-bit shard slot. The children of prefix p are 2p and
2p + 1 at the next depth, so no id changes its meaning. `PoolInfo::pg_count` stays the count at creation.
`map/pg_layout.h` is the only code that relates ids to hashes, and `AssignmentTracker` starts over when
`have_same_placement()` is false. `PgRecordTable` still stores records by `index`, and must use `find_pg_ordinal()`.

## Protocol

The pool has a `split_limit` and a `split_cursor`. The lower child keeps the parent's placement seed.

**Monitors**

1. Commit the limit for a batch of parents, and confirm it against cold starts.
2. Advance the cursor to the limit. That command copies each parent's record to both children. A leader that finds
   the cursor below the limit confirms the limit and advances the cursor, *whatever the health of the pool*. Only the
   next limit may wait for health.
3. An epoch jump leaves the cursor alone.
4. A swap fails for a pg that is not in the current map. A child's swap waits for the leases of the parent's unsealed
   members, and is confirmed like any activation, which confirms the cursor too.

**Node**

5. Seal the parent on any map that lacks it. A node that applied the delta and was a member may go on serving, under
   its lease, the reads of each child whose replica set it is in. A node that skipped an epoch may not.
6. Split the store whenever the map has the children and the store has the parent: after a skipped epoch, a restart or
   an old disk too. One log record gives both children the activation, watermark, pending entries and stages.
7. Answer a seal or stage only for a pg that is in the node's map, and only if the store has neither its parent nor
   one of its children. Otherwise reply `Unavailable`, never "no state".
8. Keep children that the map lacks. After a cold start the map may show the parent again.
9. An entry for the sibling's key takes its sequence number and changes no row.
10. A vote that a key is absent or replaced refuses a key outside the pg's hash range.

## What the model changed

| Design | Result |
|---|---|
| A cold start advances the cursor to the limit | It cannot know that the limit was confirmed. A second cold start then loses both, and a split store blocks the parent for ever. |
| Parents below the limit do not activate until the cursor has advanced | **Not sufficient.** After a cold start has lost the cursor, nodes see the parent again and start attempts, although no swap can win. A split store then reports "no state" for the parent, or stages it anew, and its next split overwrites both children. Hence the second half of rule 7. |
| The same, beside rule 7 | **Not necessary.** The model lets the parent activate until the cursor advances, and holds. The freeze only removes steps, so it is safe too, but it would stop a failover for as long as the limit's confirmation takes. |
| Only an unsplit store refuses a child's seal | A seal from the lost epoch can reach a *split* store whose map shows the parent again. Its "no state" and an old disk make a quorum, the swap wins after the repeated split, and a write is lost. Hence the first half of rule 7. |
| An unsplit store refuses only seals | It accepts the child's stage, and its split then overwrites the child. Rule 7 covers stages. |
| Children copy the `ReplicaState` | That must include the stages: the parent's last swap may have won just before the cursor moved. |

A wrong guess: the limit was expected to protect data. With rule 7, Spin finds no lost write without its confirmation.
It provides progress: once any store has split, the monitors are bound to finish. Children with empty records lose
nothing either, because the existing stage check refuses them; they just never start.

## Not covered

The simulation must cover row migration and its digests, a second split during a migration, claims and purge floors,
request rows, shard sets, listings across a split and `monitor recover`. The model has R = 2 and at most one old disk.
