# I/O threads, and fewer passes over large objects

## Problem

In release 0.4 (405c2df), a replicated put kept the event loops busy for 2.4 ms per MiB, so a node process saturated at about
1.2 GB/s of log. Transfer threads took a connection only for what its socket could move at once, and about half of the socket and
cipher work fell back to the loop. The loop also checksummed each object, copied it into the log's buffer, and verified each read.
One process served 5 GB/s of cached gets. Removing any single cost had gained 10 to 30%.

## Design

| Part | Choice | Rejected, and why |
|---|---|---|
| Threads | One pool for each loop, with one epoll set and one fair queue. Any thread runs any step, and a thread starts when a step finds all others busy. | A fixed thread for each connection: a few replication connections would not balance, and each thread would need its own fair queue. A pool for each transport: a load generator has thousands. |
| Ownership | The loop offloads each direction separately: sending until the queue is empty, and receiving until the frame is complete. | Threads that also read headers save one wakeup a frame, but would read a body before the receive budget had admitted it, and deliver requests before the backpressure of their replies is known. |
| Waiting | `SO_RCVLOWAT` of up to 512 KiB | Waking for each packet |
| Checksums of a put | The receiving thread decodes the complete frame and computes them while it is in the CPU's cache. They are attached to the buffer and found by address, so they cannot be stale. | A pass for each TLS record: blocks start at the object's data, whose offset is unknown until the message is decoded. A field in the entry: any code that replaced the data and forgot the field would corrupt every replica. |
| Log write | `writev` of the received buffer. A direct write needs the data at the same offset in a sector on disk and in memory, so `AppendEntry` has a padding field, which release 0.4 skips. It costs 0.3% of 667 kB. | Aligning at receipt: the log offset is unknown then. |
| Buffers | First fit in 256 MiB of huge pages, released when idle | One huge page for each buffer, which would multiply the memory of small frames by up to 16 |
| Uncached reads | A blocking thread reads and checksums. The loop compares the checksums, so a corrupt copy is still replaced by another holder's within the request. | Verifying during the send would save a pass, but each corrupt object would close a connection. |
| Cached reads | The sender verifies each piece just before it encrypts it. Internal callers get verified bytes. | Verifying only at insertion, which would not notice damage in memory |

## First version

`profile_load`-style closed loops on an idle 32-vCPU Zen 3 guest, with load generators on the same guest. Each cell is the median of three
alternating runs of 2 s: MiB/s, then the nodes' CPU time and their loops' time in us per MiB. Objects have 667 kB, or 1 MiB on six nodes.
This version (8180eb2) verified a cache hit on a separate thread, before the reply.

| Load | Release 0.4 | First version | With one change |
|---|---|---|---|
| Cached get, one node | 4,818; 819; 208 | 6,360; 1,264; 120 | No verification: 7,872; 1,161; 94. Verification on the loop: 5,190; 1,110; 192. |
| Cached get, six nodes | 9,518; 1,426; 321 | **8,662**; 1,583; 167 | No verification: 9,920; 1,271; 125. That, and 3 threads: 10,398; 1,206; 104. That with 16, and none in clients: 8,089; 1,007; 103. |
| Uncached get, three nodes | 2,190; 1,297; 371 | 2,599; 1,383; 224 | |
| Put on tmpfs, three nodes | 1,179; 7,540; 2,375 | 1,407; 7,050; 975 | No low watermark: 1,370; 7,640; 1,030, with 29 sleeps per MiB instead of 20 |
| Put on tmpfs, six nodes | 2,094; 9,004; 2,668 | 2,318; 7,989; 961 | |
| Put on disk, three nodes | 985; 5,044; 2,366 | 937; 4,555; 827 | |

**We expected less CPU time, and got almost none.** The copy into the log had been 4% of a put, and the handoffs took back most of what
the passes saved: in this guest a sleep and its wakeup cost about 35 us, and the woken thread starts with cold caches.

On 60 nodes of 4-core virtual machines, with independent clients at 4,000 uncached `video-real` operations a second, that version lowered
the loops' time from 0.385 to 0.285 s a second, but not the nodes' CPU time (59 and 56% of a core against 56 and 54%), and the
read p50 rose by 1 ms. An operation there took 1.7 sends and 0.73 handshakes.

Four changes followed:

| Change | Evidence |
|---|---|
| A cache hit is verified by its sender | The separate pass made six nodes slower than release 0.4. "No verification" above bounds the gain. |
| A write that waits for its segment also requests the next one | With idle loops, puts on tmpfs gained only 19%. Allocating a segment took longer than filling half of one. Not measured alone. |
| A read whose data is omitted does not read its header | A client that asks by datagram or on a busy connection caused two disk reads for each large get. Not measured alone. |
| A frame that is alone is sent on the loop | At 400 uncached gets a second on a busy Zen 4 guest: 1,038 and 1,111 us per MiB against 1,185 and 1,188, and 7.8 sleeps against 10. Release 0.4 took 1,027 and 1,040. |

## Result

Commit eed03ff has all four changes. Cells are medians (ranges) of three alternating runs of 2 s, and the host took CPU time away during the third.

| Load | MiB/s, 0.4 | MiB/s | CPU us per MiB, 0.4 / now | Of that on event loops |
|---|---|---|---|---|
| Cached get, one node, 12 connections | 4,575 (4,310-4,648) | 8,875 (4,833-8,890) | 859 / 1,313 | 218 / 96 |
| Cached get of 1 MiB, six nodes | 9,502 (6,355-9,817) | 9,878 (8,102-11,038) | 1,370 / 1,301 | 305 / 128 |
| Put on tmpfs, three nodes | 1,097 (1,068-1,192) | 1,481 (1,481-1,504) | 7,926 / 7,279 | 2,465 / 1,031 |

| 1 MiB on tmpfs, ops/s, in the same runs | Encrypted Ceph | Reckon | Ratio |
|---|---|---|---|
| Cached get | 8,828 (8,462-9,126) | 9,068 (6,961-10,260) | 1.03 |
| Put | 1,772 (1,714-1,980) | 2,370 (1,102-2,443) | 1.34 |

The loops' time fell to 0.4 to 0.6 times
that of release 0.4, and one process serves 1.9 times the cached gets. The other targets were missed:

| Measure | Target | Measured |
|---|---|---|
| CPU time of an uncached get / a put on disk, over release 0.4 | 0.6 | 0.98 / 0.90 |
| Replicated puts of one process on tmpfs, over release 0.4 | 2 | 1.35, with the loops half idle. The next limit is not identified; one log write and one segment allocation run at a time. |
| Cached get / put over encrypted Ceph | 1.5 / 2 | 1.03 / 1.34, with most of the guest's cores busy in the gets |

One node's cached get costs half as much CPU time again as before. With twice the rate, more of the guest's hardware threads share a core, but we did not
separate that from the handoffs.

`reckon put` now hashes on a second thread, which gained 27% for 1 GiB. A larger chunk window was not tried again.

## Handoffs only from a busy loop

At the rate of a real node, the loop is idle and a handoff buys nothing. Four variants ran at the same time on a busy Zen 5 guest, at fixed rates.
Cells are the nodes' CPU time in us per MiB, in two runs.

| Load | Release 0.4 | Threads | With a low watermark on the loop | Also no handoff below 50% utilization |
|---|---|---|---|---|
| 800 uncached gets a second | 1,231, 1,137 | 1,106, 1,008 | 1,065, 981 | 1,033, 986 |
| 150 puts a second | 6,156, 5,007 | 5,361, 4,650 | 5,657, 4,361 | 4,716, 3,944 |
| 1,000 cached gets a second | 667, 571 | 679, 571 | 677, 552 | 586, 524 |

**A threshold alone was wrong at saturation.** Handoffs lower the utilization, so the loop settled at the threshold. On the idle Zen 3 guest, one stream's put fell from
796 (778-846) to 535 (523-564) MiB/s, and uncached gets from 2,403 to 2,179 MiB/s. A threshold of 25% gave 728 and 2,228. A loop therefore stays busy for 200 ms. With that
rule, 60 puts a second took 0.87, 0.89 and 0.97 of the CPU time without it, and 46 sleeps per MiB instead of 58. A step that only sends also no longer tries to receive.

Commit fee25185 then alternated with release 0.4 on a Zen 3 guest whose host was busy. Cells are medians (ranges) of three runs, and **no difference exceeds the ranges.**

| Load, us per MiB | Release 0.4 | fee25185 | Ratio |
|---|---|---|---|
| Uncached get, closed loop | 1,559 (1,234-2,085) | 1,527 (1,517-1,726) | 0.98 |
| The same, 800 a second | 1,815 (1,166-1,939) | 1,598 (1,332-1,857) | 0.88 |
| Put on disk, closed loop | 6,045 (5,140-6,158) | 6,309 (5,159-8,351) | 1.04 |
| The same, 150 a second | 7,132 (5,750-13,640) | 7,273 (5,299-7,552) | 1.02 |
| Cached get, closed loop, at 3,973 and 5,511 MiB/s | 993 (809-1,481) | 1,218 (1,171-1,566) | 1.23 |
| The same, 4,000 a second | 1,182 (903-1,271) | 1,036 (975-1,232) | 0.88 |

At equal rates a cached get costs no more than in release 0.4, so its higher cost in a closed loop comes with the higher rate.

## One stream

[performance.md](../docs/performance.md#large-objects) has each interface. The largest gap was Python's get, which copied the result and took its page faults on one thread.
Up to eight threads now share that. A put did not gain from a window of 16 or 32 chunks, or from 16 MiB in execution at the primary. By the costs below, one connection's
cipher and socket work take about 1 ms for each MiB, and a stream has one connection on each hop.

The S3 get is the slowest get, at 1,088 MiB/s against 1,861 for Python, and its limit is the client. In three gets of 512 MiB on a busy machine, curl took 908, 806 and 895 us of
CPU time for each MiB on its one thread, which allows about 1,150 MiB/s. The gateway's busiest thread took 652, 605 and 617.

A window of 32 raised a streaming get from 1,729 (1,459-1,773) to 2,290 (2,130-2,299) MiB/s. It stays at 8: it bounds a stream's memory, and the time for which a chunk may wait behind others on a link that becomes slow.

## What stands in the way

The target was 0.6 times the CPU time of release 0.4. These are the first version's profiles on the Zen 3 guest, in us per MiB:

| Load | Cipher | TCP, with its copies | tmpfs | Handoffs | Copies and checksums | Rest | Total |
|---|---|---|---|---|---|---|---|
| Replicated put on tmpfs | 1,880 | 1,720 | 2,000 | 710 | 480 | 790 | 7,580 |
| Cached get, without verification | 390 | 520 | | 90 | 190 | 120 | 1,310 |

The cipher, TCP and the file system take 5,600 of the put, which is 0.74 times release 0.4's total, and no change in this design reduces them.
intel-ipsec-mb 1.3 has no AES-GCM with 256-bit VAES, and kTLS and `MSG_ZEROCOPY` need a real network card. What remains is the
handoffs, at 13 sleeps for a put, and the cold caches that they cause.

Bare loops of the necessary passes ran once beside the runs of fee25185, with no disk, protocol or handoff. Checksum and encryption in one pass took 356 us per MiB, a TCP send 528,
its receiver 272, and decryption with the checksum 393. That is 883 for a get and 3,757 for a put, or **0.57 and 0.62 times the medians of release 0.4 before any disk work.**
The target is out of reach on this guest. In a Zen 5 profile of an uncached get, `send` was 27%, the read 13%, sleeps and wakeups about 14%, the cipher 8%, the copy before it 7% and the
checksum 7%. No function of ours reached 1%.

Submitting large reads from the loop would save two of a get's four sleeps, but `io_uring_enter` can wait for the device. In the bare loops, OpenSSL's AES-GCM took 253 us against
intel-ipsec-mb's 353 on Zen 3. If that repeats, it would save a put 500 us per MiB.

## Reusing segments was not built

Overwriting a removed segment's file would save the zero fill of small batches, and the allocation of new blocks. Replay would be
safe, because a record's checksum covers its segment number. Two things stand in the way:

- `node extract` takes zeros after the last record as proof that the end of a log is not damaged. The old records of a reused file
  look like damage. A zero sector after each write would cost what reuse saves, so the extractor would have to verify the remainder
  under the file's former number.
- A store that grows with large objects frees no segment, so the loads above would not change.
