# The store's index: RocksDB against memory

A node must hold 15 million objects in 1.5 GiB and serve within 5 s of a kill. Both indexes are
built; `store.index` selects one.

`store_benchmark load|read|overwrite DIR --size 64 --objects N --index KIND`, with `--depth 4096`
for writes. These are single runs at a load average of 30 to 145 on 32 cores, so times are inflated.

| | RocksDB, 1.5 million | Memory, 1.5 million | RocksDB, 15 million | Memory, 15 million |
|---|---|---|---|---|
| Peak resident while loading | 353 MiB | 609 MiB | 1,237 MiB | 3,213 MiB |
| Open after loading | 1.0 s | 11.3 s | 1.7 s | 90-120 s, inferred from its memory growth |
| Open after a million overwrites | 1.0 s | 16.7 s | 6.4 s; 3.2 s when repeated | |
| Loop CPU per new object | 13 us | 16 us | 17 us | 25 us |
| Loop CPU per uniform read, cold index cache | 10 us | 9 us | 22 us | |

A later pair of single runs at 15 million objects of 16 bytes filled the gaps, at a load average of 60
to 200. Both loads were suspended at times, so they have no valid throughput.

| | RocksDB | Memory |
|---|---|---|
| Peak resident while loading, and after reopening and 500,000 reads | 1,255 and 1,036 MiB | 3,228 and 2,896 MiB |
| Open after a kill | 1.3 s | 113 s, about 85 s of it CPU time |
| CPU per new object: loop, and all threads | 15.8 and 21.5 us | 25.1 and 29.2 us |
| CPU per uniform read after reopening: loop, and all threads | 27.7 and 46.5 us | 11.1 and 11.1 us |
| Disk use, with the same log | 4,523 MiB | 5,986 MiB |
| Device bytes per new object | 525 | 486 |

Memory wins clearly only on reads that miss RocksDB's caches, and misses both targets.

RocksDB is the default. The in-memory index is not even faster for writes, because a B-tree of that
size misses the CPU cache and the TLB at every level. It remains for the simulator, which needs
determinism. Sorted checkpoint files would load much faster, but would not fix the memory use.

## No memtable

The starting design had the loop write to RocksDB with its log off. Then a write stall blocks the loop, and
RocksDB may flush a row whose log record is not yet durable. So changes collect in our own buffer,
and a checkpoint ingests them as one sorted file on a background thread, after the log has synced.
The database is created by the first checkpoint, which spares a small node two threads and several
syncs. If a checkpoint is still being written when the next is due, log writes pause.

The first buffer was a B-tree (commit "Add the storage engine"), with key comparisons that missed
the cache at the top of the profile. Runs of 4,096 changes, sorted while still cached, with a hash
table for lookups and hashes stored in the row cache, cut the loop's CPU per 4 KiB append from 21.4
us to 11.6 us (32,300/s to 52,300/s). Preloading mimalloc saved about another 1.5 us in one run.
Huge pages for malloc saved nothing.

## Request rows

A checkpoint adds one index row per pg with the requests since the last one, and erases the rows
that have expired, so its cost does not depend on the size of the table. The hash table over request
ids is built by the first lookup, so replicas and start-up do not pay for it.

## Scans do not wait for the disk

Cursors used to read uncached blocks on the loop. Running a whole scan on another thread would need a
snapshot of the change buffer, and a holder must read its keys and its claims from one state. So a
cursor reads only the block cache and stops at a miss; a background thread loads the next 1,024 rows,
and the step starts again (`IndexScanner`). Listing, recovery, scrubbing, chunk collection, purging
and the removal of dropped pgs all scan this way. A cursor also stops after 256 deletion markers,
because one `Next()` could otherwise pass millions.

[verified-scans.md](verified-scans.md) covers the lookups of commits, and incomplete scans.

## From 1.5 to 15 million objects

`store_benchmark` with objects of 100 bytes, one run each on a loaded machine. Costs are per operation.

| | 1.5 million | 15 million |
|---|---|---|
| Index | 158 MiB | 1,248 MiB |
| Load: CPU of the loop, and of the process | 17 and 23 us | 25 and 34 us |
| Overwrite: the same | 35 and 53 us | 46 and 81 us |
| Read: the same | 9 and 10 us | 30 and 56 us |
| Read: bytes from the device | 70 | 1,694 |

Reads lose the most, and over half of their added CPU is outside the loop. The larger index is twice the
block cache of 640 MiB, and a miss costs a lookup on the loop and another on a background thread. A profile
confirmed it: `DB::Get` took 39% of the process's time even after the change below.

## Batched lookups

A read that missed searched the block cache twice on the loop, started a background job, and then took the
read path of an incomplete replica. Now the misses of one loop iteration share jobs of 16 lookups, and the
read starts again on the ordinary path. While any such lookup is unfinished, the loop does not search the block
cache at all. That needs no estimate of the hit rate: a store whose blocks are cached never starts a job.

`store_benchmark read|overwrite --size 16`, at depths 256 and 1,024, alternating on the same directories.
The load average was 60 to 120 on 32 cores, so only CPU time counts. Microseconds of the loop per operation:

| | Before | Batched |
|---|---|---|
| Read, 1.5 million | 11.9, 11.9, 20.6 | 12.9, 9.7, 16.6 |
| Read, 15 million | 29.2, 24.1, 29.6 | 17.0, 15.3, 15.3 |
| Overwrite, 1.5 million | 33.8, 47.2 | 36.4, 38.6 |
| Overwrite, 15 million | 46.1, 44.5 | 29.6, 31.0 |

The third runs of the read followed the overwrites. Those also start compaction in the smaller store, so its
figures overstate the cost of its lookups. The work only moves: a read at 15 million still takes 36 to 39 us over
all threads, against 35 to 49. A block cache that holds every object row would take about 1 GiB, and leave no room in the
target of 1.5 GiB. Reading cached index files on the loop was not built, because it keeps the search there.
