# The CPU time of a put and a get in the gateway

## Problem

A put of 667 kB cost the gateway 5 to 8 times its counted limit. Profiles on a busy Zen 5 guest, in us for each MiB:

| Load | MD5 | Copy in user space | Socket copy and zeroing | TCP | Hand-offs | Cipher | Rest | Total |
|---|---|---|---|---|---|---|---|---|
| Put, release 0.4 | 1,269 | 253 | 176 | 514 | 589 | 89 | 954 | 3,844 |
| Put, with the first two changes below | 305 | 79 | 142 | 320 | 201 | 41 | 525 | 1,613 |
| Get, release 0.4 | | 20 | 245 | 257 | 63 | 57 | 167 | 809 |

## Changes

| Change | What it does |
|---|---|
| [MD5 in vector lanes](s3-checksums.md#multi-buffer-md5) | About 1,000 us less for each MiB in that profile |
| A body of known size is received in its piece | 5 reads instead of 21, and one copy less. The last byte still passes through the parser's buffer, because that read tells the write ordering whether a request follows. |
| The cache takes up to half of the memory limit, and shrinks for transfers | Fewer gets reach a node. This is the whole gain for gets, and depends on the working set. |

## First result

`python3 -m benchmarks.gateway.compare --systems minio reckon --loads get-667k put-667k --duration 3` on an idle 32-vCPU Zen 3 guest, which has AVX2. It uses 64 connections
over HTTP, and gets 2,000 cached objects with Zipf 0.8. Three runs alternated with release 0.4. The program was commit 3c9436d0 before its last rebase. Steal was at most 71 us for each operation.

| Measure | MinIO | Release 0.4 | Now | Required |
|---|---|---|---|---|
| Gateway CPU for a put, us | | 2,343, 2,399, 2,401 | 1,363, 1,502, 1,452 | 0.5 times; missed at 0.61 |
| Gateway CPU for a get, us | | 776, 748, 736 | 549, 533, 531 | 0.6 times; missed at 0.71 |
| Puts/s, one disk | 539, 459, 424 | 1,640, 1,260, 1,308 | 1,528, 1,278, 1,262 | Twice MinIO's; 2.8 |
| Gets/s | 12,013, 10,943, 11,532 | 15,615, 15,620, 15,625 | 23,356, 22,877, 23,078 | Twice MinIO's; 2.0, and 1.94 in one run |

The disk limits the puts, so their rate has not changed. An earlier series, at commit 47bb550f before its rebase, had two further loads:

- With `gateway.cache_size` at the former 256 MiB, a get took 723, 722 and 744 us, against 717, 705 and 691 for release 0.4.
- On tmpfs, MinIO made 2,456, 3,455 and 3,795 puts a second, Reckon 1,547, 2,073 and 2,348, and release 0.4 687, 1,938 and 2,299. MinIO is one process there, and sends no replica over TCP.

A put still makes three passes over its bytes besides the MD5: the read, the cipher and the send.

## After rights and tracing

The same command on the same kind of guest, in three runs that alternated with release 0.4 and MinIO. The program was commit 823659dc, with a switch for each change below. Steal was at most 29 us for each operation.

| Measure | MinIO | Release 0.4 | Now | Required |
|---|---|---|---|---|
| Gateway CPU for a put, us | | 2,504, 2,388, 2,388 | 1,579, 1,650, 1,584 | 0.5 times; missed at 0.66 |
| Gateway CPU for a get, us | | 727, 700, 721 | 555, 524, 546 | 0.6 times; missed at 0.76 |
| Puts/s, one disk | 498, 238, 429 | 234, 498, 454 | 443, 493, 499 | Twice MinIO's; missed at 1.15 |
| Gets/s | 12,164, 11,742, 11,098 | 17,157, 17,167, 16,942 | 25,253, 25,465, 25,149 | Twice MinIO's; 2.15 |

This time the puts of every system stayed below 500 a second, which is the rate of [a throttled disk](huge-page-buffers.md#what-limits-a-put). On tmpfs, Reckon made 2,214 to 3,002 with the same CPU time for each, so the rate is not what makes them expensive.

Commit 6202b751 had four further changes. Each was switched off alone, with the cluster on tmpfs. The first row ran under `perf record`, so a gain of a few percent may be hidden.

| Variant | Get, us | Put, us | Decision |
|---|---|---|---|
| All four | 517, 516, 520 | 1,581, 1,704, 1,656 | |
| The head in a packet of its own, without `MSG_MORE` | 522, 527, 550 | | The change is kept: 11 packets instead of 12 |
| The loop may poll during a large body | 508, 505, 518 | 1,471, 1,491, 1,594 | Removed. The guess that polling inflates the figure on an idle machine was wrong. |
| A cache hit wakes its own loop | 505, 508, 526 | | Removed |
| Uploads in ordinary pages, not in a `BufferPool` | | 1,574, 1,551, 1,509 | Removed |
| MD5 batches wait for 25 ms, not 10 | | 1,517, 1,507, 1,665 | No gain |
| `gateway.thread_count` 4, not 16 | | 1,334, 1,363, 1,410 | See below |

## The apparent regression

The ratios had risen from 0.61 and 0.71 to 0.66 and 0.76, and we blamed the narrow rights and the tracing. That was wrong. A profile showed no function of either,
and [a third series](results-origin.md) gave 0.58 and 0.72 without any optimization. A get took 531 to 549, 524 to 555 and 530 to 535 us in the three series, and that of 0.4 varied as much.
A put is cheaper where the disk is not throttled.

The gateway hands a whole piece to one `send`, which [had cost the nodes 17%](send-size.md). Here it does not. Gateway CPU for a get in us, with the cluster on tmpfs:

| Variant | Three runs | Decision |
|---|---|---|
| None | 506, 496, 505 | |
| Sends of 65,000 bytes | 541, 520, 535 | Slower |
| The same with `MSG_MORE` | 536, 517, 525 | Slower |
| Sends of 130,000 bytes | 531, 510, 528 | Slower |
| `TCP_NOTSENT_LOWAT` of 4 MB, not 128 KiB | 503, 484, 481 | 4% does not justify 4 MB for each [stalled download](slow-downloads.md) |

## What stands in the way

`benchmarks/gateway/s3_limit` runs each pass that no gateway can omit by itself, on 16 threads. In the third series, in us for each object:

| Load | Pass | Three runs | Sum | Gateway | Required |
|---|---|---|---|---|---|
| Get | Send from the cache | 319, 367, 329 | 329 | 534 | 445 |
| Put | Receive and send | 345, 409, 362 | 688 | 1,315 | 1,135 |
| | MD5 in 16 lanes | 130, 130, 137 | | | |
| | AES-GCM | 159, 199, 189 | | | |

So neither target is below the limit. The rest would have to fall from 205 to 116 us for a get, and from 627 to 447 for a put. It has no large part: for a get it is the
revalidation at a node, the cache's misses, the wakeups and HTTP, and no function of the gateway has 1% of the samples.

| Load | Share of the gateway's samples |
|---|---|
| Get | 35 to 37% is the kernel's copy from the cache into the socket, at 3.6 GB/s for each thread. 9 to 10% is `_raw_spin_unlock_irqrestore`, where wakeups show in a guest. No other function has 3%. |
| Put | 12 to 13% is the cipher, 10 to 12% MD5, 14 to 17% the two socket copies, 5 to 6% `memmove`, and 12 to 13% context switches and wakeups. |

For puts, 4 threads take about 12% less time than 16 (against the rows without `perf`), which would still be 0.57. Packing the load onto fewer threads
needs connections to move between loops, and the write ordering depends on each loop's record of arrival times. It was not built.

## Not built

| Option | Why not |
|---|---|
| `sendfile` from the cache | A loopback probe gave 477 us for each MiB against 470, and more than doubled the receiver's time. A hit is now little but its `send`. |
| intel-ipsec-mb for HTTPS | It would save about 230 us for each MiB, but OpenSSL takes a foreign cipher only as a provider, which we would have to write and keep correct. |

## Single large requests

The commit of these figures was not recorded. On six local nodes
with one disk, one request for 128 MiB takes 0.37 s to put, 0.41 s with SHA-256 and CRC-32, and 0.20 s
to get. A range of 4 KiB takes 2.2 ms, and one of 8 MiB 18 ms
(`/usr/bin/python3 -m benchmarks.gateway.large_objects --size-mib 128`).
