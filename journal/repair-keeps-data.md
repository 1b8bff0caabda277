# What a local repair may discard

**Problem.** Three repairs of release 0.2 destroyed good copies, and nothing could undo one.

| Repair | What it discarded |
|---|---|
| Quarantine | Two failed syncs counted as damage. On three nodes every pg stayed blocked. The old files were removed once one other copy existed. |
| Index rebuild | It stopped claiming each lost row. A claim with a gap below the purge floor means a missed tombstone, so 29 lost rows dropped up to 12 of 16 pgs. Compaction then removed the records of the lost rows, which were intact. |
| Log truncation | It deleted every segment after a batch that could not be restored. |

## Lost index rows

| Option | Result |
|---|---|
| Raise the store's purge floor over the gap | Rejected: the store would purge tombstones that other holders still need. |
| Insert a placeholder | Rejected: a listing would show a size and a tag that were lost with the row. |
| Remember the gap as `lost_versions` | Chosen as the fallback. A sequence row proves that the version was not a tombstone. |
| Find the record in the log | Chosen. It needs no other node, so it also works with one replica. |

The search reads only the segments whose live bytes in the checkpoint exceed those of the copied rows,
at most one per lost row, plus any with rows of dropped pgs. It was not timed on a large store. With one
corrupt block on each of three nodes and 4,050 objects, no pg is dropped and no object is copied.

The first plan took any record with the right key and sequence number. But a discarded entry can have
both, and would then return data that was never committed. The committed entry is always the later
one, so an entry counts only if everything after it is readable.

## Keeping the old data

Hiding the rows of a dropped pg instead of removing them would have changed compaction and the index,
and still needed a tool to read them. Hard links of the segments in `quarantine/` need neither change,
and cost space only as compaction proceeds. A truncated log continues in a new segment, because a link
shares a truncation.

One rule removes the quarantine: in every pg with a holder on this node, all R members are up and have
reported the whole history, this node in its present process. The cost is that a disk which is over
half full has no room for both stores. The operator then drains the node.

## Getting data back

A pg record names one store per node, so a node cannot serve its old and its new store at once.
`reckon node restore` exchanges them, which the cluster sees as one lost and one returning disk. Doing
that on one node at a time keeps what the new stores have accepted.

Rebuilding a whole index from the log was rejected. Compaction removes tombstones and commit records, so
the store would return deleted and uncommitted objects as current. `reckon node extract` copies them to
another pool instead, where they cannot be mistaken for the original.

## Records that disagree

`RealStoreTest.DamagedIndexGivesNoWrongAnswerAndIsRebuilt/4` got one wrong object in 6 of 139 runs. The test reuses
sequence numbers after it drops a pg, and the rebuild preferred any copy in the log to a later entry of the same
version. It now restores neither, and 320 of 320 runs pass.
