# Caching large objects

A cached get copied its object from the page cache on a kernel worker, and an uncached one filled pages
that a large store rarely reads again. Figures are from an idle 32-vCPU guest with six nodes and 96 gets
of 1 MiB in flight, in three alternating runs of 2 s.

| Load | Option | Gets/s | Node CPU, us |
|---|---|---|---|
| Uncached | Through the page cache | 1,649, 1,697, 1,854 | 1,868, 2,080, 1,947 |
| | Direct at the first miss (chosen) | 2,133, 2,010, 2,026 | 1,610, 1,769, 1,688 |
| Cached | From the page cache | 7,452, 7,210, 7,287 | 2,234, 2,161, 2,185 |
| | From `RecordCache`, 256 MiB of log records in each node (chosen) | 9,375, 9,356, 9,380 | 1,631, 1,586, 1,565 |
| | That, and encryption without a preceding copy | 9,638, 9,568, 9,539 | 1,538, 1,505, 1,533 |
| | That cache, and sends of 256 KiB | 9,296, 9,555, 9,790 | 1,610, 1,532, 1,522 |

The last two save at most 6%, and were not kept.

`PageCacheAdmission` sends the first miss of a large read directly to the disk, and the second through
the page cache. The page cache uses a server's free memory without configuration, but an object that is
read repeatedly costs two disk reads instead of one.

`RecordCache` is keyed by log position, so it needs no invalidation, and each hit is verified. Its first
version never released its memory, which `test_memory.py` detected. It now empties after 5 to 10 s without
a large read. It helps only objects that are read again within 256 MiB of other reads, such as the newest
segments of a live stream.

## What else did not help a cached get

Three alternating runs of 4 s on a 32-vCPU Zen 3 guest.

| Option | Gets/s | Node CPU, us |
|---|---|---|
| No record cache | 7,493, 7,273, 7,254 | 2,254, 2,294, 2,292 |
| The record cache (chosen) | 9,496, 9,393, 9,320 | 1,609, 1,628, 1,639 |
| That, and the cipher reads the object instead of a copy | 9,340, 9,519, 9,600 | 1,605, 1,577, 1,562 |
| Both, and `MSG_MORE` within a frame | 9,556, 9,462, 9,417 | 1,598, 1,607, 1,626 |

The copy before the cipher was 6% of the machine's profile, but its cost is the cache miss, which moves to
the cipher. A batch of 128 KiB is two loopback segments and 282 bytes, so we expected `MSG_MORE` to save a
third of the packets' cost. Neither was kept.

| Not built | Reason |
|---|---|
| Encrypting from a mapping of the page cache | A page can be evicted and read again between its verification and its encryption, and a read error becomes SIGBUS. |
| AES-GCM with 256-bit VAES, which Zen 3 has | intel-ipsec-mb 1.3 uses VAES only with AVX-512, and we write no cipher of our own. |

## More large reads in flight

Two alternating runs of 5 s of uncached gets on that guest, whose disk then read 4,313 MiB/s.

| Large reads in flight in a node | Gets/s | p50 / p99, ms |
|---|---|---|
| 4 (kept) | 2,542, 2,469 | 23 / 158, 23 / 174 |
| 8 | 2,439, 2,516 | 31 / 121, 36 / 90 |
| 16 | 2,779, 2,822 | 35 / 67, 34 / 66 |

Sixteen gain 12%, but put four times as many bytes ahead of each small read in the device's queue.

Most of the remaining gap is probably the reads that fill the page cache, because they use ordinary pages
([huge-page-buffers.md](huge-page-buffers.md)). The benchmark evicts each object and reads it again, so in
these runs a third of the reads were an object's 2nd, 4th or 8th miss. A rarer admission would improve this
benchmark, and cost real workloads disk reads.

We later measured that guess, in two alternating runs of 3 s, while fio read 4,341 and 4,930 MiB/s:

| Option | Gets/s |
|---|---|
| Unchanged (kept) | 2,703, 2,314 |
| No read fills the page cache | 3,035, 3,106 |
| That, and the submitter thread starts direct reads instead of a kernel worker | 2,835, 2,959 |
| No read fills the page cache, and 16 are in flight | 3,063, 3,362 |

So admission explains only about a quarter of the gap. Neither the depth nor the alignment explains the rest: fio was
as fast with one read for each of six jobs, and with 1,028 KiB at any sector. Its cause is unknown.

## Credit for admissions

On a busy Zen 5 guest, 500 uncached gets a second took 1,824 us per MiB, and 1,385 if no read filled the page cache, in one simultaneous run. A store far larger than memory
gets nothing for that cost. Each admission now spends a credit, each hit earns three, and 64 misses earn one, so a cache that retains a third of its admissions until their next read is unaffected.
With the initial 256 credits included, a run of 6 s at 900 gets a second took 937 us against 1,029. A benchmark that reads each object hundreds of times hardly admits any, and shows no gain.
