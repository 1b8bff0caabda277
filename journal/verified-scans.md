# Proving that a scan was complete

**Problem.** RocksDB 7.8.3 drops the status of a read that fails, or misses the block cache, at the
start of a table file. It then continues without that level. A listing returned 9,625 of 36,216 keys
and succeeded, and a rebuild from a node with one corrupt index byte left 13,104 objects absent with
health `ok`. The simulator uses the in-memory index, and the unit tests had one file per level.

`ignore_range_deletions` avoids that code. But recovery claimed a range on nothing more than the end
of an iterator, so the next such defect would lose data too.

## What to check a copy against

Only the last option was built. The sizes are estimates for 15 million objects.

| Option | Verdict |
|---|---|
| Scan the object table as well | The same iterator code, so not independent |
| One digest per pg | Known only after the whole pg is read. A flap that copies ten entries would scan every pg. |
| The exact set of current sequence numbers | 2 bytes per object, and random overwrites change nearly all of it between two checkpoints |
| A count and a hash sum per 512 sequence numbers | About 1 MB in the checkpoint. A page reads at most 1,022 further rows. |

Changes maintain these digests; no scan does. Ranges are joined only below the purge floor, because
above it a copy may still fill the space between two. A scan spans several loop iterations, so each
change to the rows that it has yet to read also updates its expected digest. Retrying after a change
instead could starve on the newest range.

A purge and the removal of a dropped pg used to erase whatever key a row named. A skipped level can
bring an erased row back, so they could have erased a live object. They now check its version.

## Comparing replicas

Each store also keeps one digest of a pg's live versions. Tombstones are left out, because stores
purge them at different times. Comparing is one message per member, under load too: sent on the
channel of the appends, it finds the member at or below the primary's watermark.

A vote would repair the wrong way: after the rebuild above, the two incomplete replicas agreed.
Replicas therefore take the highest version of each key from each other. If one missed a deletion
whose tombstone the others have since purged, that brings the object back. Nothing distinguishes this
from an object that the others lost, and losing it is worse. Release 0.3 compares before it
purges, and disputes such a key ([irreversible-actions.md](irreversible-actions.md)).

## Rebuilding a damaged index

| Option | Verdict |
|---|---|
| Refuse to start (release 0.1) | One bit costs an operator's visit and a copy of the whole disk. |
| Replay the whole log | Compaction removes tombstones and claims, so deleted objects would return. |
| Find the lost rows' records in the log | One block has about 50 rows, in as many segments of up to 32 GiB. |
| Placeholders for lost rows | Their size and tag are unknown, so listings would be wrong. |
| Copy the readable rows, and stop claiming the others | Chosen. Recovery copies only those objects. |

If the checkpoint, the request rows or a file's metadata is damaged, the node starts a new store. It
does not delete the old one at once: the same defect may have hit every replica.

## Lookups on the event loop

A commit reads the row that it replaces. The append prefetched it, but nothing waited for that. A sync
now completes only after the prefetches that precede it, and every commit follows a sync. A prefetch
also used to fill only the block cache, which a merge invalidates; it now returns the value.
