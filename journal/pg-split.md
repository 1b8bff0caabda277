# Splitting pgs: the protocol, and what building it showed

## Problem

A pool's pg count is fixed. One created on six nodes puts 4.7 times the mean on the fullest of 600. A store cannot
undo a split, while a monitor cold start can undo the commit that ordered it, so the protocol was modelled first
(`specs/split.pml`).

## Ids

`PgId::index` has a 20-bit hash prefix, a 5-bit split depth and a 5-bit shard slot. The children of prefix p are 2p and
2p + 1 at the next depth, so no id changes its meaning. `PoolInfo::pg_count` stays the count at creation.
`map/pg_layout.h` is the only code that relates ids to hashes.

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
11. The test of rule 7, `check_layout()`, also guards every lookup and list of versions, and every vote and request to a shard holder before the work and after it. A
    split parent looks like an empty pg, and would confirm any absence. Only a read of a shard passes, from whichever set has it.
12. Nobody compares or verifies a digest while its rows migrate. Lookups and scans are exact throughout, so other votes go on.

**Client**

13. An operation has a key hash, and no pg. A listing replaces each pg that its map lacks by those that overlap it, at the same key.
    Continuation tokens are keys, so they need nothing.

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

## What building it showed

The model has R = 2 and at most one old disk. It has no migration, claims, purge floors, request rows, shards, listings or `monitor recover`.

| Subject | Finding |
|---|---|
| A parent as a dropped pg | Reads through holders, copies and listings already distrust a store that claims nothing, so they never report a false absence. Votes could: for a parent that had no write yet, no claim is missing. |
| Two more uses of "no copy" | Wrong guess: that lookups needed no rule. A child reported an object as corrupt while its only intact copy was on a holder that had not split. An upload listing that kept the view of an empty parent found a child's markers absent, and removed them from the directory for good. |
| A second split during a migration | The design had it wait. A node that returns after three doublings is a member at once, and would have blocked its pgs for two whole migrations. The store now splits at any time. |
| State by pg id | The children inherit the record, commit times, slot table and drop fences. Reader leases and the upload directory are now kept by pool and key hash instead. |
| Inheriting twice | Wrong guess: that a parent's entry is always the later one. A late reply added the parent's slot table again, and the next split put it over a child's. 2 of 700 coded seeds found it. |
| A set that appears late | A holder's first write of a pg can wait for the index during the split, and then create the parent's set. That made the holder refuse both children until its next split or restart, so the maintenance now splits sets too. |
| Listing through holders | It found a key's pg in the current map. Had the pg split since the read barrier, the reply would have covered the parent and omitted all its keys. It now uses the hash ranges of the listed pgs. |
| Waiting requests | A request that waits for the parent fails with the new map, and the client sends it again. Passing it to the child on the node would have let a background vote of the parent continue there, because both have the same activation id until the child has peered. |
| Order of ids | During a doubling, ids do not sort as their hashes do. Lists that must be ascending are sorted explicitly. |

## Handover

Both children peer as after a [planned change](handover.md). The lower one keeps its members, which serve reads meanwhile. The upper one usually has none
of them, so its reads wait too. `SplitLoad` in `load_test` runs 2,000 operations a second, half of them writes, on 30 nodes with 256 pgs and syncs of up to 7 ms.
The times are simulated, from one seed, for the worst second.

| Change | Pgs that peer | Read p99, ms | Write p99, ms | p99.9, ms |
|---|---|---|---|---|
| None | | 8 | 15 | 16 |
| Drain of a rack | About 30% | 8 | 20 | 38 |
| Doubling, within one second | All | 22 | 35 | 47 |

## Evidence

Every third seed of the random simulation splits its pools, up to four times, among all other faults. `LogChecker` forks a parent's log, and still applies the
parent's later commits to its descendants, so a parent that outlives its split conflicts with them. `ShardChecker` identifies a shard by its key hash.
The scenarios `Split`, `SplitWithPurges`, `SlowMigration`, `LostSplit`, `CodedSplit` and `SplitObjectsTest` script the interleavings, and detect 21 mutations of rules 5 to 13.
More pgs for one client also exposed [CLIENT-50](bugs/CLIENT-50.md).
