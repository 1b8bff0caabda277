# Splitting a pg in the store

## Problem

[The split protocol](pg-split.md) needs one atomic change that gives both children their parent's state, and they must serve at
once. A pg has about 150,000 rows in each of two tables. Its digests and usage totals cannot be divided without visiting every row,
and a digest that a scan has produced cannot prove that a scan was complete ([verified-scans.md](verified-scans.md)).

## Options

| Option | Verdict |
|---|---|
| Rewrite the rows inside the split | Holds the loop for seconds per pg, and makes replay that slow too |
| Children share the parent's generation for ever | The children reuse sequence numbers, so each needs its own generation anyway. Every lookup and sequence scan would follow a chain that grows with each doubling, and a dropped child's rows could only be found by a filter. |
| Digests by hash slice, so that a split divides them | Multiplies the checkpoint by the slice count, and supports only that many children |
| **The parent's generation becomes a source, whose rows move in the background** | Chosen |

## Design

- **A source row's pg follows from its key hash,** by one bit for each split. `SplitTable` lists the sources of each pg. A second split
  passes that list to both children, and a drop discards it. So a store can do several doublings at once, and nothing waits for a
  migration, where the design had the second split wait for the first.
- **No row enters a source.** Overwriting, relocating or moving a row subtracts it from the source's digests and adds it to the child's.
  A range of the source that is not zero after its scan is damage, and starts the rebuild. The rebuild keeps generations and sources.
- **The migration is not logged.** It changes no visible state, so a checkpoint may capture it at any point, as it does a purge.
- **Newest rows move first, as recovery copies them.** A sequence scan waits in the store only for the rows that it needs, which then move
  before all others. The bound comes from the source's digests and not from a cursor, so a skipped row can never be claimed.
- **`get_contents()` estimates** by the child's share of the hash range. Its digests include the whole source, so a caller that ignores
  `is_estimate` can see a false difference, but no false agreement.
- **The store itself ignores a sibling's entry.** A new member of a child never had the parent, but gets the parent's tail in its first stage.
  `AddStage` therefore has the pool's pg count.
- **Old records keep their ids.** Compaction, the scrub and the rebuild resolve them by the key hash. A copy gets the child's id: in a
  full store it goes to the log, where its replay would create the parent again.
- **Only the child with the key decides an undecided entry** in `node extract`, and only its own and its ancestors' records restore a lost row.
  Its sibling may have committed an entry that it discarded.
- Shard sets use the same table. Their listings and digests wait for the whole set.
- **A request row goes to one child.** At first both got every row of the last 60 s, so the doublings behind a bulk load [multiplied them](fault-check-0.5.md#splits-and-replica-counts).
  A row now has 20 bits of its key hash. Saving those 3 bytes in every checkpoint broke two space bounds of the store's tests, so only children save them.
  A node that restarts in the minute before a pool's first split therefore still gives the rows of its checkpoint to both.

A step moves 32 rows, and then pauses for three times its duration, or as long while a scan waits. Without a waiter, it also
pauses while a checkpoint is behind. It continues in a full store, which could not be drained otherwise.

## Measurement

One node with 2 million objects went from 128 to 512 pgs, on a machine with a load average above 100. Its rows moved once, at
12,500 a second and about 35 us of CPU each. A verified load of 2,000 operations a second had no error in the first 40 s, but its read p99 was 50 ms against
3.7 ms before. A doubling with 200,000 objects gave 7 to 9 ms against 3.2. These are single runs; `density split` repeats the second, and has
not run on an idle machine.

Those runs moved 128 rows in each step, which held the loop for 4.5 ms. The pause counts at most 2 ms of a step, on the wrong guess that a longer one was waiting for the disk. So the migration took 43% of the
loop instead of a quarter. On an idle machine, one run each of `density split` with 400,000 objects gave:

| Rows in a step | Read p99 before, in the first 8 s and in the next 8 s, ms | Longest read, ms | Rows a second |
|---|---|---|---|
| 128 (dd961bf7) | 0.8, 2.3, 2.4 | 53 | 21,300 |
| 32 (1ff8fdad) | 0.6, 2.9, 1.1 | 73 | 16,700 |

So most of the 50 ms came from the busy machine. The first 8 s include the peering.

The first run also showed that every child waited for its small second source until all large ones had moved. Pgs now finish one at a time.

## Costs

- A get in a migrating pg probes the location table once more for each source.
- While a store has any source, compaction looks up the row of each dead record, as it does after a drop.
- The rows of a child that was dropped during the migration count in the store's object count until they are erased.
