# The memory of slow downloads

## Problem

A streamed download reserved 10 MiB and requested 8 chunks at once. One address got `503 SlowDown` for its 110th download, and a range that was
closed after 64 KiB had fetched 8 to 11 MiB. A slow reader of a shared object kept up to 32 MiB.

## Design

| Change | What it does by itself |
|---|---|
| The window is what the client takes in 500 ms, and at most doubles with each piece | Bounds the over-fetch, and the memory of a steady reader |
| `TCP_NOTSENT_LOWAT` of 128 KiB | Without it the kernel takes 4 MiB from each stalled download, which then looks fast |
| A write that has waited for 1 s returns its piece to the source | Frees a download that was fast and then stopped. It keeps one TLS record. |
| A window that the budget refuses is halved, down to the uncounted 64 KiB | No refusal. The connection limit bounds those buffers. |
| Output saves unused timeout, up to 15 minutes | A reader behind a large buffer opens its window rarely. `TCP_USER_TIMEOUT` on the listener had to rise too: the first version still reset such readers. |
| The descriptor limit leaves the cluster what its size needs, not half | 10,000 requests of one address need 17,800 connections, because of the fair shares. |

## Rejected

| Option | Why not |
|---|---|
| Pieces of 64 KiB for every download | 16 requests for each MiB of a fast one |
| Always release a stalled shared object | The cache may hold the same bytes. It is released only while memory is scarce. |
| Release an object of up to 1 MiB too | Built first. An overwrite then truncated its download at once, which an independent review found to break P4. |
| Share `Range: bytes=0-`, as before | A player's probe of a 30 MiB file loaded all of it. |

## Small objects

An object of up to 1 MiB has no chunks that a lease could keep, so its download held all of it. 10,000 of the customer's mean size are 6.7 GB.

| Option | Result |
|---|---|
| Leases on the records of small objects | Compaction, recovery and the index would have to keep superseded versions. Not built. |
| Let the kernel's send buffers take the object | Moves the same memory out of the limit's sight. |
| One temporary file for each download, as nginx | Doubles the descriptors. |
| One unnamed file with a slot for each download (chosen) | The page cache keeps what fits, and the kernel can reclaim it. |

The file is written only while memory is scarce. The stall then counts from 100 ms, because with 1 s any 1,700 arrivals within a second would
fill one address's share. A download that finds no memory drops its data, waits for a reservation, and reads again.
An object with so many readers that their blocks of 64 KiB would exceed it stays in memory.

## Result

`/usr/bin/python3 -m benchmarks.gateway.slow_downloads --objects 100`, with 8 KiB/s readers of 4 MiB objects and default settings. These are counts from
one run each on a busy machine, so its times decide nothing.

| Gateway | Slow downloads served | Fast downloads beside them | Peak resident memory |
|---|---|---|---|
| Release 0.4 | 313 of 5,000 | Refused | 793 MiB |
| Now | 10,000 of 10,000 | Served | 1,652 MiB |

With `--size 667000 --objects 1000 --duration 10`, three runs on an idle 32-vCPU Zen 3 guest each served 10,000 of 10,000 (commit 3c9436d0 before its last rebase).
The other 9,000 read ranges, which share nothing. The times are medians of nine downloads.

| Slow downloads | Fast 667 kB, ms | Fast 64 MiB, ms | Resident memory, MiB | Its peak, MiB |
|---|---|---|---|---|
| 0 | 3.4, 3.3, 3.1 | 72, 83, 76 | 129, 126, 123 | |
| 10,000 | 2.6, 2.4, 2.5 | 84, 72, 86 | 1,550, 1,536, 1,632 | 2,062, 1,995, 2,030 |

The peak is about the limit of 2,048 MiB, which does not count the buffers of the connections.

With 10,000 distinct objects, [the peak is 2,328 to 2,511 MiB](results-origin.md).

## Two equal timeouts

`TCP_USER_TIMEOUT` was exactly the gateway's own maximum. But the kernel counts from the closing of the window, and the gateway from its last write into the send
buffer, which can be a second later. The kernel therefore ended 7 of 60 stalled downloads first, and `http_client_timeout` missed them. A test that waits for that event
failed once in five runs of the suite. With a margin of one minute, the gateway ended 120 of 120.
