# A cache of small objects in the node

## Problem

A cached 4 KiB get cost 14 us of node CPU, against a target of 7. The profile looked flat, and we
had rejected this cache on an estimate that it would save a quarter (`data-path.md`). That estimate
counted `preadv2` alone. A pointer chase on the same guest (32 vCPUs, Zen 5, busy) takes 18 ns within
the 1 MiB L2 cache and 210 to 490 ns beyond it. Each get streams about 24 KiB of copies through L2,
so nearly every pointer in the row cache, the pg table and the page cache was a miss.

## Result

Six nodes, 768 requests in flight, alternating runs of 1 s. CPU is that of all nodes.

| Load | Without | With |
|---|---|---|
| Get, 6,000 objects | 386,000 and 445,000/s; 14.7 and 13.4 us | 689,000 and 716,000/s; 8.7 and 8.3 us |
| Get, 200,000 objects, which exceed the caches | 462,000/s, 13.0 us | 541,000/s, 11.1 us |
| `video`, 50,000 objects | 210,000/s, 35.7 us | 335,000/s, 22.7 us |

The last two rows are single runs, with the early flush of `data-path.md` on both sides. The cost is
up to 128 MiB in each node, which duplicates the page cache. A node that serves no reads pays nothing.

## Design

- **Keyed by pg and key.** A cache keyed by log position needs no invalidation, but a hit still
  looks up and decodes the index row, which was a tenth of the profile. It was not built. Only two
  functions of `ObjectIndex` replace a live version, and both invalidate.
- **One allocation for each entry,** with a checksum that each hit verifies. The checksum is 16% of a
  hit, most of it the wait for memory that the following copy would otherwise have.
- **Admission on the second miss** among about 16,000, so that scans, recovery and uniform reads of a
  large store rarely pay for an insertion.
- **A disk read may finish after its version was replaced,** so an insertion checks the index again.
- **The scrubber bypasses it.** Otherwise the disk copy of a hot object would never be verified.
- **Not `mmap`.** It would avoid the duplicate, but a page fault blocks the event loop.

## Prefetching a hit

In a profile of saturated 4 KiB gets, the checksum's wait for memory was 10% of a node, and the cache misses on the pg's state, which come before it, 12%.
The two are independent, so a read now starts by prefetching the object. One program chose a variant at random for each get and counted its cycles, so that the load of the
machine affected all alike. Each cell is the range over six series of 200,000 gets.

| Prefetch | Cycles of `PgHost::read_record` |
|---|---|
| None | 11,716 to 12,048 |
| The whole object, after the pg's checks | 11,371 to 11,749 |
| 128 bytes, before them | 10,989 to 11,280 |
| 512 bytes | 10,939 to 11,230 |
| **1,536 bytes** | 10,841 to 11,125 |
| The whole object | 11,324 to 11,624 |

That function is 54% of a get, so the gain is about 4%, which alternating runs cannot resolve. A read that misses the cache pays for one more hash lookup.
