# Collection that keeps up

## Problem

The collector deleted one upload at a time, and waited for its commit. With syncs of 10 to 30 ms, 150
overwrites of 1,025 KiB a second made garbage grow by about 85 MiB/s. After a restart, only a scan found the
lost work. It read three records for each large object, at 50 objects a second: 17 hours for 3 million.

## Rate

A put needs at least three consecutive commits. A deletion needs one confirmation, and one commit for each
32 chunks. So collection wins if it is about as concurrent as the writers, and needs no throttle on them.
Examination, confirmation and deletion now each have a window. A full deletion queue makes examination
wait, where it used to drop the upload. All R members still confirm each upload first
([irreversible-actions.md](irreversible-actions.md)).

Live MiB under that load, on three local nodes with one replica. The load ends at 32 s. One run each:

| After | 12 s | 20 s | 32 s | 44 s |
|---|---|---|---|---|
| Release 0.2 | 1,651 | 2,324 | 3,360 | 1,921 |
| Concurrent | 1,671 | 1,671 | 1,584 | 64 |

The grace period of 10 s accounts for 1,500 MiB, and the objects for 64.

Expired markers and receipts were also deleted one at a time, with a pause after each. Only unexpired ones
now pause their scan, and each key space has its own scan, so receipts cannot delay chunks.

## Lost work

| Option | Verdict |
|---|---|
| A durable queue | Not built. It needs a new record, and the next primary lacks it unless it is replicated. |
| Examine the latest writes of a pg after an activation | Not built. No bound on "latest" covers work that waited hours for a substitute. |
| Compare the size of each key hash's chunks with the size of its object (chosen) | Both are in the index, so an object without garbage costs no read of the log. |

That scan takes up to 1,024 rows in each 20 ms, and 16 bytes of memory for each large object of the node's
primary pgs. It also starts within a second of an activation of a primary. A difference only names a
candidate, so a write during the scan is harmless. In `ResumesAfterEveryNodeRestarts`, with a grace period
of 2 s, the garbage is gone 8 s after the restart. A scan of millions of objects was not timed.

The first version polled for activations once per grace period. The simulator sometimes makes that 0, and
20 of its first 67 seeds never advanced their clock.

## A copy onto itself

A change of metadata by CopyObject wrote the content again, and made all old chunks garbage. It now writes
the old manifest, on condition that the version is unchanged. For 38 MB the nodes wrote 25 kB instead of
114 MB. The gateway still reads a multipart object, because the ETag of a copy is the MD5 of its content.
