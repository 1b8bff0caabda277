# Turns at the event loop, and what limits a node's CPU time

## Problem

Two redesigns had left the nodes' CPU time for large objects at that of release 0.4, against a target of 0.6, and 4 KiB operations at 2.6 times
Ceph. Profiles at the rate of a real node showed no hot function. On a Zen 5 guest, a cached 4 KiB get took 110 us at 1,000 a second and 7 us at
saturation. The difference is the sleep, and the cold caches after it. A lone put takes about 20 sleeps, and an uncached get 4.

## Turns at the loop (not kept)

The thread that had received a request released the loop, waited for the disk itself, took the loop back and replied. Idle threads waited on a
second epoll set, which had the loop's own set only while nobody owned the loop. An event during the wait therefore woke one thread, and otherwise
none woke. A loop that was over 60% busy kept the handoffs. Commit e9138982 has it with its tests, and the next commit reverts it.

Blocking the only loop on the disk had saved 13% of an uncached 4 KiB get, 6 to 21% of a small put and 15 to 24% of a large get. **That was no bound that turns could
reach.** Probably a blocked loop also batches its other events, and a loop that moves between threads refills its caches on each.

Three alternating runs of 2 to 4 s on an idle 32-vCPU Zen 3 guest, with three nodes. Rows with a rate ran at the same time. Cells are the nodes' CPU time in us per MiB, and in brackets the median
of their sleeps per MiB. "Handoffs" is the same commit without turns; its log writes used a thread pool instead of io_uring.

| Load | Release 0.4 | Handoffs | Turns |
|---|---|---|---|
| Uncached get of 667 kB, closed loop | 1,266, 1,344, 1,300 (7.4) | 1,347, 1,294, 1,312 (6.7) | 1,346, 1,362, 1,284 (5.4) |
| The same, 600 a second | 1,517, 1,310, 1,273 (7.6) | 1,444, 1,263, 1,234 (7.2) | 1,349, 1,138, 1,123 (4.3) |
| Put of 667 kB on disk, closed loop | 5,737, 5,395, 5,464 (12) | 5,006, 5,652, 5,160 (25) | 5,154, 5,969, 5,700 (24) |
| The same, 60 a second | 7,653, 6,574, 7,184 (53) | 7,988, 6,144, 7,179 (63) | 7,949, 6,255, 7,285 (55) |
| Uncached `video`, 3,500 a second, independent clients | 83,600, 84,200, 77,300 (1,360) | 82,900, 85,500, 75,900 (1,440) | 85,900, 79,000, 75,700 (1,080) |

A quarter fewer sleeps did nothing measurable for `video`. Only the large get at a low rate gained, 9%, which does not pay for a loop whose callbacks change threads.

## Other failures

The first four are from the same runs, and in the same commit.

| Option | Result |
|---|---|
| Parking the I/O threads that a utilization of 70% does not need | Cached get of 1 MiB on six nodes: 1,435, 1,509, 1,419 us against 1,452, 1,457, 1,438. At 85%, a closed loop on Zen 5 lost a fifth of its rate. |
| That, and handoffs only from a loop that is 80% busy | Get 1,262, 1,281, 1,238 and put 4,935, 4,917, 5,142, at median rates that were 5 and 3% lower |
| I/O threads encrypt and send batches of small replies | 4 KiB gets on six nodes: 701,000, 710,000, 780,000 a second against 643,000, 791,000, 716,000, at 1.5 times the CPU time. With threads that poll: 735,000, 772,000, 927,000, at 1.8 times. |
| Prefetching a cached small object | The 643,000, 791,000, 716,000 above, against 692,000, 705,000, 798,000 without it |
| Decrypting into a cached buffer, and copying from there | On Zen 5, a pass into memory that another core has read takes 127 us instead of 200. On Zen 3 the slower cipher hides those misses: 445 against 418. It was on main from a17c920c to 5920ae52, and so in all the runs above. |
| Prefetches between calls of the cipher; non-temporal stores | 149 against 192 us, and 134 against 172, in a bare loop on Zen 5. On Zen 3, 294 against 325, and 291 against 282. |
| Huge pages for the program's code and heap | No gain at low rates, in one simultaneous run of each of three loads |

## Kept

| Change | Its own gain |
|---|---|
| Frames are encrypted from their parts | It removes a copy that was 1.4% of an uncached get's profile, and one of each small frame. |
| A member takes the block checksums from its primary | A put's checksums fell from 205 to 37 us per MiB on Zen 5, in profiles of two runs. Damage in the memory of either node is now detected, where a member used to store it with valid checksums. |
| The AVX code of intel-ipsec-mb on AMD without AVX-512 | 233 against 253 us per MiB in a bare loop on Zen 3. Not measured in a cluster. |
| No `getentropy` and `getaddrinfo` for each datagram, and Nettle's HMAC | Below the noise of `video` above. A prototype of the first and last had saved 2 of 33 us. |
| [Credit for the page cache](large-object-cache.md#credit-for-admissions), and [pauses of large puts](head-of-line-blocking.md#pauses-between-large-puts) | See there. |
| Threads share the copy of a large Python put | Not measured on an idle machine. A get already uses that function. |

## What stands in the way

Profiles on the idle Zen 3 guest, with turns, in us per MiB:

| Load | Cipher | TCP, with its copies | Disk | Copies and checksums | Handoffs | Rest | Share of the first three |
|---|---|---|---|---|---|---|---|
| Uncached get | 444 | 442 | 94 | 188 | 123 | 171 | 67% |
| Put | 2,020 | 1,555 | 472 | 588 | 589 | 1,071 | 64% |

- **CPU time of 0.6.** The cipher, TCP and the disk alone are 0.68 and 0.61 times release 0.4. The cipher takes 253 us in a bare loop, and about 420 in a cluster, probably because two threads share a core.
  Debian 12 has no AES-GCM with 256-bit carry-less multiplication. OpenSSL takes 258, and libgcrypt 202, which would save another 4% on this processor alone; that did not justify a third cryptographic library.
  With AVX-512, the cipher takes 94.
- **1 MiB gets at 1.5 times encrypted Ceph.** Six nodes served 8,900 to 9,150 a second with 25 of 32 vCPUs busy, half of them in the load generator. The target needs about 13,000.
- **Twice the puts of 0.4, and of Ceph, on tmpfs.** A log allocates one segment at a time, and `fallocate` on tmpfs took 480 us for each MiB on Zen 5: 27% of the nodes' CPU time,
  and a limit of about 2,000 MiB/s. Writes waited for their file for 9 to 13% of the time. Ceph overwrites allocated pages. On the disk, a write was in flight for 98% of the time.
- **4 KiB operations at 4 and 3 times Ceph.** The six loops and the six threads of the load generator are all saturated, at 7.5 to 8.7 us for a get, while Ceph has many threads. On Zen 5, a node's get is 22%
  system calls, 17% the codec, 14% the checksum's wait for memory and 6% the cipher. Both ends would have to become a third cheaper. Several loops in a node were not built; a server can run more nodes.
- **A cheaper lone put.** Of its 20 sleeps, 9 wait for the data, the inode and the flush on three members, and 3 serve commit notices, which [failovers need](packets-and-wakeups.md#fewer-commit-notices-rejected).
