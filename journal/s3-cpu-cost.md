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

## Result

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

## Not built

| Option | Why not |
|---|---|
| `sendfile` from the cache | A loopback probe gave 477 us for each MiB against 470, and more than doubled the receiver's time. A hit is now little but its `send`. |
| intel-ipsec-mb for HTTPS | It would save about 230 us for each MiB, but OpenSSL takes a foreign cipher only as a provider, which we would have to write and keep correct. |
