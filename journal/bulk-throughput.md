# Throughput of 1 MiB objects and streams

Figures are from an idle 32-vCPU Zen 5 guest with one virtio disk, with six nodes and 96 requests in
flight. Each is one run of 2 to 3 s, so gains below about 15% are not established.

## Cached gets

A node's one loop spent 22% of its time in our copies, 24% reading the page cache, 8% in AES-GCM and
most of the rest in TCP. We expected the copies to be the problem. Removing them gained little,
because the cost is the first cache miss on each line, and that only moves to the next reader. Page
faults and allocation were not in the profile. The gain came from using more cores.

| Change, each on top of the previous | MiB/s | p99, ms | Node CPU, us | Client CPU, us |
|---|---|---|---|---|
| Before | 3,755 | 123 | 1,426 | 734 |
| Frames share large fields, and records are decrypted into the body; bulk connections for gets | 4,186 | 197 | 1,202 | 695 |
| 3 transfer threads | 7,940 | 110 | 1,604 | 855 |
| Page cache reads on kernel workers (`IOSQE_ASYNC`); no transfer for a frame that is alone | 10,170 and 10,190 | 26 | 1,640 | 800 |
| Ceph, with no encryption and no check of the content | 18,618 | 21 | 618 | 471 |

A transfer thread takes a whole `FrameStream` for up to 2 MiB, so the TLS state needs no lock and the
record layer is unchanged. Loops of their own for bulk connections were rejected: requests would be
delivered before the backpressure of their replies was known.

Asynchronous reads have that fault too, and uncached reads always had it: one connection could make
a node allocate 1 MiB for each of 8,192 admitted reads. Hence the limit on unanswered reads.

| Also tried | Result |
|---|---|
| A transfer for every large frame | Depth-1 get p50 of 2.0 ms against 1.7 ms, so a frame that is alone stays on the loop. |
| `TCP_NOTSENT_LOWAT` of 256 KiB | 8,412 against 7,940 MiB/s. Not kept. |
| No transfer threads in clients | 9,095 against 7,940 MiB/s with six client loops, before the previous rule. They stay, because a client has one loop by default; that case was not measured without them. |

The remaining gap is CPU per byte: nodes and clients now use 25 of the 32 cores. Ceph sends from a
cache of verified buffers. Reckon copies from the page cache (27% of a node), verifies (5% or more)
and encrypts (18%), and 13% goes to the pacing timers of this machine's BBR. A cache of verified large
objects would remove the first two, at the cost of gigabytes that duplicate the page cache.

## The comparison favored Reckon

Ceph's "cached" run read 122 kB from the disk per get and reached 7,138 MiB/s, which is 830 MiB/s of
disk reads: its autotuned cache had not grown yet. With a fixed cache it reads nothing and reaches
18,618 MiB/s. The earlier published ratio of 0.35 had the same fault.

## Puts after 18 GiB of writes

On the earlier Zen 3 host, 1 MiB puts fell from 598 to 75-185 MiB/s when they ran last. That did not
recur here, so its cause is not proven.

| Load | Device MiB/s |
|---|---|
| fio, 24 GiB of durable appends | 870, and from 727 to 1,000 in each second, with no trend |
| fio, overwriting those files | 1,014 |
| fio, 12 GiB of appends after deleting them | 822 |
| The unchanged Reckon, last in the whole comparison | 978 (326 puts/s) |
| Ceph, which overwrites zeroed files | 1,128 (376 puts/s) |

The same code with the same history therefore saturates this disk. On the earlier host Ceph also fell,
from 828 to 205-240 MiB/s, on blocks that it had already written, which points to that host's disk.
This one varies too: the same binary read 949 and, half an hour later, 1,720 MiB/s uncached. So
`compare.py` now runs fio directly after each load that the disk bounds.

One stream was thought to be limited by its primary. It writes 364 MiB/s when six streams together
write 414, so here the limit is the disk that its three replicas share.

Creating the next segment when a batch ends, not starts, in the second half of the current one broke
the bound of 1.5 on disk use in `StoreMaintenanceTest`, and was dropped without a measurement.

## Against the disk, and what the changes cost

With all changes, `compare.py` gave 11,863 MiB/s cached, 1,518 uncached (99% of fio) and 355 for puts
(93% of fio). The latency of large requests became less even, probably because each node's limit lets
a closed loop collect at the busiest node: puts have a p50 and p99 of 87 and 737 ms, against 324 and
455 ms in an earlier run without the window.

| Uncached 1 MiB get | MiB/s | p99, ms | Device requests per get |
|---|---|---|---|
| Before | 1,720 and 1,590 | 209 and 197 | 2.0 |
| 4 large reads in flight (chosen) | 1,577 and 1,456 | 295 and 303 | 2.6 |
| 8 in flight | 1,466 | 209 | 2.6 |

Both pairs lose 8%. Eight reads would also stop small reads from probing the page cache. Direct reads
would make one device request each, but need a policy for what to cache, and were not built.

## Single operations

| Operation, ms | Before | After | Change |
|---|---|---|---|
| Depth-1 put of 1 MiB, p50 and p99 | 5.6 and 12.5 | 4.7 and 5.9 | The transport changes above |
| `get` of 256 MiB, and the streaming get | 210 and 157 | 157 and 143 | Background threads take the page faults of the result |
| The same for 1 GiB | | 661 and 524 | |
| Streaming put of 1 GiB | | 2,583 | |
| S3 put of 128 MiB, median of 3 | 508 | 369 | Each checksum runs on a background thread |
| The same with SHA-256 and CRC-32 | 893 | 407 | |
| S3 get of 128 MiB, to a file with curl | 229 | 204 | |
| S3 range of 4 KiB, and of 8 MiB | 3.1 and 16 | 2.2 and 18 | |

On a busy machine, Python's put, get and streams of 1 and 64 MiB took at most 1.1 times as long as
those of C++, so the binding was left alone. For 1 GiB the CLI peaked at 27 MiB in a put and 30 MiB in
a get, and the three members at 68 MiB against 20 MiB for the other nodes.
