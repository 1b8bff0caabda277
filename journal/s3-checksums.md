# An MD5 for objects of the native clients

## Problem

rclone ignores an ETag that is not an MD5, looks for the metadata `md5chksum` with a HEAD request, and
otherwise compares only sizes. `sync --checksum` therefore kept an old copy of an object that `reckon put`
or a library had overwritten with as many bytes. The options were compared by reasoning.

| Option | Result |
|---|---|
| A version-derived ETag in the form of an MD5 | Clients verify downloads against it, and would report corruption. |
| Every client computes the MD5 | Puts a serial hash on the main path for the sake of one tool, and leaves existing objects wrong. |
| `reckon put` computes it (chosen) | Covers the command, at MD5's speed for one file. |
| The gateway computes it for a HEAD from rclone (release 0.2) | Covers the libraries, existing objects and other tools' multipart uploads. Only rclone pays, with a read of the object. Anonymous users cannot trigger it. But `rclone lsl` then read every multipart object in full, and another User-Agent got the stale backup again. |
| The same for every client, below 8 MiB and not for multipart uploads (chosen) | Bounds the cost of a HEAD. Larger objects behave as S3's multipart objects do. |

The gateway does not store the result, because a read would then change the object's version and fail a
writer's `if_version`.

## Checksums of parts

A part's tag has 64 bytes: the MD5 in hexadecimal, then the checksum in base64. A SHA-256 did not fit, and
0.1 truncated it. Both together in base64 are exactly 64 bytes, so listing the parts still reads only the
index.

## The speed of the CRCs

Current AWS SDKs add a CRC to every upload by default. Our load generator sends none, so no profile had shown that
Boost's CRC, with one table lookup after another, cost more than the MD5. CPU time for 667 kB in us, the range of
three runs on Zen 5:

| Option | CRC-32 | CRC-64/NVME |
|---|---|---|
| Boost | 1,413-1,433 | 1,428-1,433 |
| Slicing by 16, one template for all three CRCs (chosen) | 169-172 | 171-176 |
| zlib, which has only CRC-32 | 105-112 | |

CRC-32 and CRC-32C now come from ISA-L, which uses carry-less multiplication, and run on the event loop. Their gain was not measured. CRC-64/NVME
keeps the tables, because Debian's ISA-L lacks it.

## Multi-buffer MD5

MD5 was 40 to 47% of the gateway's CPU samples for puts of 667 kB. We looked for a library first:

| Library | Why not |
|---|---|
| ISA-L's crypto part | Neither Debian 12 nor conda-forge has it. |
| intel-ipsec-mb 1.3 | Its interface has only HMAC-MD5, and one plain block at a time. The multi-buffer kernels are internal assembly routines. |
| OpenSSL 3.0 | One input at a time. |

So `s3/md5.cc` is our own: one template of the 64 steps, for an integer and for a vector of 16, which the compiler lowers to each instruction set.
The tests compare every variant with OpenSSL. The best of 36 runs on a busy Zen 5 guest, in us for each MiB:

| OpenSSL | One input | 16 lanes, SSE2 | AVX2 | AVX-512 |
|---|---|---|---|---|
| 1,412 | 1,306 | 342 | 230 | 193 |

With AVX2, a transposition by four perfect shuffles took 297 us, and one by in-lane shuffles 239 before prefetching. These are from clang; g++ 12 needs over twice as long without AVX-512.

A pass over 16 lanes takes two to three times as long as one input, however many lanes are used. The first version batched only the uploads that
happened to hash at the same moment. At 300 to 900 puts a second that is about one, and three alternating runs on a busy machine gave 2,160, 1,758 and 1,758 us
of gateway CPU for a put, against 2,408, 2,032 and 2,032. It was not used.

`Md5Pool` therefore lets an upload wait for others, by three rules:

- At most a quarter of the uploads in progress wait, so below 16 uploads none does.
- The wait is at most 10 ms, and only for an upload's first piece. A long upload keeps its rate.
- Fewer than four inputs get a thread each, at the speed of one input. From four on, each runs at a third to a half of that.

[s3-cpu-cost.md](s3-cpu-cost.md) has the result. SHA-256 stays with OpenSSL, which uses the CPU's SHA instructions.
