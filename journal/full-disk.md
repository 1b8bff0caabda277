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
