# A disk that another program has filled

**Problem.** The store keeps free space only by refusing puts, which does not stop other programs. The
simulator uses the in-memory index, so it could not show what a real node does on a tmpfs with no
free block (`tests/cluster/test_full_disk.py`).

| Failure | Fix |
|---|---|
| Debian builds RocksDB with assertions, and its log writer aborts the process after ENOSPC. | Its warnings go to the node's log. |
| Opening the index writes files, and so does the checkpoint that must precede the removal of a segment. | A reserve file |
| Compaction filled the preallocated rest of the active segment with copies, so deletions timed out. | It skips a segment whose live data exceeds the free space. |

The first reserve belonged to the RocksDB index, and was released when an index write failed. That
left a node without one until its first checkpoint, and did nothing for the log or for monitors. The
daemon now owns the file and polls the free space.

4 MiB is enough to start and to delete, and is cheap for 1,000 nodes on one machine. It is not enough
for a large checkpoint, so such a node reclaims space only after the operator has freed some.

## Deleting tiny objects from a full store

Deleting 100-byte objects used the last free space, and the nodes could then not open their index.

| Cause | Fix |
|---|---|
| A tombstone had three rows with its key, and an object two. The index grew by about what the log freed. | Its sequence row marks a tombstone, and a purge scans those rows. |
| Compaction rewrote both rows of each object that it moved. | It rewrites the object row alone. |
| RocksDB merges by the number of files, whatever the free space. | A full store merges once 1/16 of the index is unmerged. |
| The reserve ignored the changes that await a checkpoint. | It counts them. |
| Opening RocksDB writes files. | After ENOSPC it opens read-only until a checkpoint. |

These were measured only together. Three nodes on tmpfs were filled and emptied, once at each size,
with no failed write: 42,808 objects on 48 MiB, 228,255 on 200 MiB, and 777,263 of 10 bytes on 600 MiB.
The cost is that such a store is full at about 60% of its disk, because its index is a third of its
size.

Filling the disk under load then found two defects of RocksDB 7.8.3. After a failed manifest write it
resumes the handle, whose next ingestion fails an assertion; the index now closes and reopens it. The
test for that, which fails each file creation of a checkpoint in turn, found the worse one in about a
third of its runs: if only the replacement of `CURRENT` fails, RocksDB removes the manifest that
`CURRENT` still names. A wrapper around its file system refuses that removal.

## Start-up without free space

Every start-up step that wrote a checkpoint or replaced a large file failed on a full disk, and the 4 MiB
reserve covers none of them. A larger reserve was rejected: a program that keeps writing takes it as soon
as it is released, and directories of earlier releases do not have it.

| Step | Options | Choice |
|---|---|---|
| A log of 0.1 ends inside a sector | Continue in the next segment without a checkpoint, or fill the sector | Fill it, with a saved copy against a torn write. After a downgrade, 0.2 would take a new segment for damage. |
| Index rebuild | Keep running on the damaged index, or rebuild in memory | In memory. The damaged index would stop the node at each scan. |
| Replay of a damaged log | Always use a repair file, or only after ENOSPC | Only then, because a second damage to that file would make the store unrepairable. |
| A monitor's first write | Replace the log, or append | Replace it if that fits, which also removes bad sectors. |

The first version of this passed its tests, and then met a run in which release 0.1 had used the last
block. The nodes started, but could not log a stage, so every pg stayed blocked. The checkpoint that would
have removed their emptied segments did not fit. Such a segment is now removed without one, if replay
does not read it. The cost is that a corrupt copy made by compaction then has no original to fall back on,
and is repaired from another node. In two runs with no free block and no reserve, all pgs then served.

## Peering without a free block

Once the log had used its preallocated blocks, a stage could not become durable, so the next peering left
the pg without reads too.

| Option | Verdict |
|---|---|
| Keep log space that only stages may use | Each peering uses some, so it only postpones the fault. |
| Mark such nodes down | Already done while R hosts remain. Marking down all three would serve nothing. |
| A read-only activation on the same members | Chosen. It existed for fewer than R hosts, and neither it nor a seal writes anything. |

A member refuses the stage with `NoSpace`, and the primary repeats the attempt with `lacks_space`. That member
seals the activation once its log has written again, so no attempt is repeated while the disk stays full.

## One space policy

The limits of a store were in `SegmentTable`, and five other files each had a share of the reserve as a constant and an expression.
`store/space_policy.h` now has all of them as pure functions. 300 simulator seeds have the same fingerprint before and after.

The shares were kept, not merged into one rule. That would have changed which write gets the last
blocks. The remaining uses of `is_full` read or forward the policy's decision. The reserve file and the monitors' 8 MiB apply to daemons
without a store, and stay with them.

## Races in the tests

Two tests on real file systems each failed once in many runs. The node was right in both. Reading the others for the same causes found more.

| Test | Race | Evidence | Now |
|---|---|---|---|
| Deletes at a btrfs quota | The test raised the quota from 40 to 400 MiB. The node measures once a second, so a fast client filled the old limit. | Reproduced in 1 of 3 runs with puts of 1 MiB: refused at 30.3 MiB after 0.55 s, and not full 0.3 s later. If the metric was read in time, the test passed on 30 MiB. | It fills three quarters with retries, and waits for the capacity. |
| Rebuild of an index in memory, two tests | The restarted node removes the output of an interrupted merge and a preallocated segment, and then has room. | Reproduced with an unlisted table file of 14 MiB. One of 9 MiB did not suffice. | A second link keeps the blocks of each file. |
| Deletes without a free block | They had to fit in the rest of a segment, with a varying number of peering batches. | 120 KiB of 2 MiB remained. | The log ends at the start of a segment, and half as many objects have the same size in total. |
| Filling a store or a splitting pool, three places | One refusal, or one status, was taken for a lasting state. | From the code | They put until the state and the refusal agree. |
| STORE-41's expected failure | A fast run gets two samples, and a commit of btrfs hides the error. | 5 of 24 samples were within the test's limit. | It takes a sample after each 16 MiB. |

The first guess was a transient refusal under load. But that race needs a fast machine, and CI runs the cluster tests on an idle one,
so repeating a test under load does not show it.
