# A location table in memory

## Problem

At 40 million objects on a node, an uncached get took 129 us of CPU and 1.8 disk reads, against fio's 9 us and one read.
The index had outgrown its 832 MiB of caches, and each miss was a blocking read on one of four threads, followed by
decompression. A cold restart took 10.5 s, in 47,000 serial lookups of the replayed keys.

[performance.md](../docs/performance.md#many-objects) has the result, and [formats.md](../docs/formats.md#location-table) the layout.

## Options

The first five are prototypes at 15 million objects on a busy guest, each beside an unchanged node under the same load.

| Change | Measure | Before | After |
|---|---|---|---|
| 32 lookup threads | Uncached gets in 5 s; cached get, us | 37,000; 32 | 74,500; 52 |
| A block cache of 2 GiB | Cached get, us | 31 | 29 |
| Lookups on the loop, which block on a miss | The same | 42 | 31 |
| A row cache of 16 MiB instead of 192 | The same | 42 | 45 |
| **A table from key hash to record** | Uncached get, us | 121 | 34 |
| **Parallel lookups in replay,** without the table | Cold restart, s | 10.5 | 3.0 |
| **A compaction window that fits its 256 records** | Disk reads per overwrite, kB | 6.2 | 2.3 |

## Design

- **The table gives no absent answer.** RocksDB's filters already do that from memory. So the table may be any subset
  of the locations: a node serves before it is loaded, and a damaged partition is simply dropped. The price is that a
  new key still takes a filter lookup, about 4% of a put.
- **It must never have an outdated entry,** because an old record is valid until compaction removes it. One pair of
  functions changes a row's location, and both update the table. The generation is part of the hash, so dropping a pg takes no scan.
- **Colliding keys keep both entries.** Replacing one would be simpler, but at 47 million keys 0.07% collide in 36 bits, and
  compaction could then not conclude that a record without an entry is dead.
- **It is saved in rows of the index.** Files of its own would need their own atomicity with the checkpoint, space
  accounting, damage handling and quarantine. The rows make the index about a third larger (1,540 against 2,090 MiB at 26 million objects).
  Without them, a scan fills the table in 1.5 to 2 us per object.
- **Linear probing that grows by a ninth,** at first by a quarter. By arithmetic, `absl::flat_hash_set` would take 15 to 33 bytes for an entry of 12. Its order
  also depends on addresses, which would make saved rows differ between two runs of a simulation. One partition is rehashed at a time.
- **A record's header replaces its row only above 2 million objects.** Below that, the block cache has the row.

The row cache went from 192 to 48 MiB and the block cache from 640 to 192. Neither could be removed: commits need their
rows in memory, and listings and large objects still read the index.

## Costs and failures

- Between 2 and about 8 million objects, an overwrite now reads the disk where the larger block cache used to hit. At 5 million,
  uncached, it took 78 us and 0.98 reads against 53 us and 0.02 (one run each, on a machine that was compiling).
- A bulk load is 4% slower: 46,900 against 48,700 puts a second. Its profile is flat; the table's insertion is 2.4%.
- The first version returned an overwritten version. Replay knows only the position of a corrupt pending record, and
  passed it with size 0 to the function that caches a live record's row. For a tiny record, that rounded to the same entry. Now only
  verified headers give rows, an empty location has no entry, and such a row never replaces one in memory.
- Getting a large object still needs its row, so above 2 million objects it reads the header first.
- The 36 bytes per object after a restart compared a node that had just loaded its table with a smaller one in another state. A heap profile at
  8 million objects, of 527 MiB, has 143 for the table and 44 for RocksDB's filters and block indexes: 24.5 bytes per object. The block cache is
  full of the table's rows (193), and the rest is mostly the replayed changes and request rows. With 8 and 11.9 million objects, the heap was 585 and 634 MiB
  after the load, and 548 and 585 once jemalloc had released its freed pages. Each is one run, and nothing was changed.
- Inserting an entry was a cache miss, and 2% of a saturated put. A prefetch before the row's lookup leaves about 1.3%.
- At 47 million objects, the load ran at 40,200 puts a second against 44,200 for 405c2df, side by side on one disk. The restart misses its goal of 3 s, and one of
  three runs the required 5 s. The resident size grows by 32 bytes for each object after a restart, and by 26 under load, both with the filling of the block cache.

## The restart and the memory again

Commit a4c74e7f took 32.1 bytes for each object, and one of its restarts 5.2 s. These measurements used one node of 47 million objects on a heavily loaded Zen 5 guest,
with the index on the disk and the segments on tmpfs. Only comparisons within a row hold.

A profile of a cold restart of 2.7 s has 0.4 s for opening RocksDB's files, 0.5 for the request rows, 0.9 for the parallel lookups of replay, 0.4 for applying it, and the rest for starting and peering.

| Change | Measure | Before | After |
|---|---|---|---|
| Threads load the request rows of all pgs into the block cache | Until the store is open, s; the same log, alternately | 3.05, 3.46, 2.96, 3.41, 3.86 | 2.61, 3.14, 2.78, 3.24, 3.53 |
| A partition grows to 72% load instead of 64% | Resident MiB when the table is loaded | 1,590, 1,595, 1,615 | 1,571, 1,558, 1,579 |
| Both | `density measure`: restart, s | 3.85, 3.52, 4.21 | 2.93, 3.08, 3.78 |
| | Resident MiB when the table is loaded | 1,655, 1,600, 1,595 | 1,584, 1,608, 1,559 |
| | The same at 1.5 million | 339, 348, 341 | 391, 382, 371 |
| | Resident MiB 20 s after a start | 1,498, 1,499, 1,499 | 1,423, 1,423, 1,424 |
| | The same at 1.5 million | 266, 267, 259 | 261, 258, 253 |

- The threads free 30 to 50 MiB that jemalloc holds for some seconds. So the size directly after the load would flatter the bytes per object, and the last two rows count: 28.4 before, and 26.8 after.
- The unchanged program was thus below 32 here too. The size directly after the load includes about 100 MiB of freed pages, and as much for request rows, which depend on the last minute's writes.
- The denser table rehashes twice as often. Its effect on a bulk load was not timed.
- More threads for opening RocksDB's files were not tried. A thread that fails to start there throws an exception after which RocksDB is unusable.

## At 26 million objects

The first comparison, by the method of performance.md:

| Measure | 405c2df, 26.3 million | 4790ed5b, 26.3 million | 4790ed5b, 1.5 million |
|---|---|---|---|
| Uncached get: node CPU, us | 111 (91-135) | 16 (16-19) | |
| Its disk reads | 1.71 (1.68-1.82) | 0.99 | |
| Uncached gets per second | 24,000 (23,000-26,000) | 120,000 (96,000-120,000) | |
| `video` mix, ops/s | | 100,000 (87,000-106,000) | 103,000 (93,000-108,000) |
| The same, uncached | | 78,000 (71,000-93,000) | 91,000 (88,000-107,000) |
| Resident MiB after that mix | | 1,112 (1,057-1,133) | 418 (397-431) |
| Restart after SIGKILL with a cold page cache, s | 6.1 (5.6-6.9) | 2.7 (2.6-2.9) | |
| Until the location table is loaded too, s | | 5.0 (4.4-6.0) | |
| Resident MiB then | 612 (582-629) | 1,273 (1,272-1,328) | |
