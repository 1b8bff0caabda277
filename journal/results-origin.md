# Results: the gateway as a video origin

The gateway of dd961bf7 alternated three times with that of release 0.4 (405c2df) and with MinIO, on an idle guest with 32 vCPUs (AMD EPYC, AVX2) and one disk. Both gateways used six nodes of dd961bf7.
Objects have 667 kB, and the loads have 64 connections over HTTP for 3 s, with defaults and every byte verified. Gets are cached. Steal was at most 245 us for each operation,
and 728 on tmpfs; the sync latency was not recorded. Cells list the runs in order, and ratios are of medians. [The manual](../docs/s3.md#benchmark) has the commands.

| Measure | Required | Measured | Compared with | Result |
|---|---|---|---|---|
| Gateway CPU for a put, us | 0.5 times | 1,312, 1,403, 1,315 | 0.4: 2,267, 2,432, 2,271 | **Missed**: 0.58 |
| Gateway CPU for a get, us | 0.6 times | 534, 535, 530 | 0.4: 777, 741, 728 | **Missed**: 0.72 |
| Gets a second | 2 times | 25,549, 22,739, 25,709 | MinIO: 10,684, 10,176, 11,299 | Met: 2.4 |
| Puts a second | 2 times | 1,520, 1,226, 1,283 | MinIO: 441, 459, 459 | Met: 2.8, but **1.15** in a series with a throttled disk |
| The same on tmpfs | | 2,459, 2,845, 3,308 | MinIO: 2,912, 3,721, 3,790 | 0.76 |
| Slow downloads of distinct objects from one address | 10,000 | 10,000 in each run | 0.4: 313, of 4 MiB objects | Met |
| Resident MiB with them | 2,048 | 1,536, 1,502, 1,510 | | Met |
| Its peak | 2,048 | 2,511, 2,369, 2,328 | | **Missed** by 16% |
| A fast download beside them, 667 kB, ms | Unaffected | 1.8, 2.3, 3.3 | Alone: 7.3, 3.2, 3.0 | Met |
| The same, 64 MiB | Unaffected | 74, 75, 81 | Alone: 97, 83, 79 | Met |
| KiB fetched for a range that is closed after 64 KiB | Far below 8,192 | 512 to 1,024 in 80 requests, on another machine | 0.4: 8 to 11 MiB | Met |

## What stands in the way

| Miss | Obstacle | Redesign |
|---|---|---|
| CPU for a put | TCP, MD5 and the cipher alone take 688 us, so a put is at 1.9 times its limit. Four threads instead of 16 saved 12%, but connections cannot move between loops. | [MD5 in vector lanes](s3-checksums.md#multi-buffer-md5), [one copy less](s3-cpu-cost.md#what-stands-in-the-way) |
| CPU for a get | The bare `send` takes 329 us, so a get is at 1.6 times its limit. `sendfile` and other send sizes gained nothing. | [The cache](s3-cpu-cost.md#what-stands-in-the-way) |
| Puts on a throttled disk | Every system, 0.4 too, then stays near 500 a second. Unthrottled, three replicas write 2.5 to 3.1 GB/s. | [The series](s3-cpu-cost.md#after-rights-and-tracing) |
| Peak memory | `gateway.memory_limit` counts object data, but not up to 128 KiB for each connection, which is 1,250 MiB for 10,000. | [Windows and the spill file](slow-downloads.md) |

## Features

Downloads that outlast their version, narrow keys, bucket policies, storage classes, pool metrics, request tracing and the publishing script are built, and have cluster tests.
**Not built:** a faster cipher for HTTPS ([why](s3-cpu-cost.md#not-built)). The gain of ISA-L's CRC-32 was not measured. MD5 is our own code, because Debian has no multi-buffer library.

| Wrong result | State |
|---|---|
| [S3-6](bugs/S3-6.md), [S3-49](bugs/S3-49.md), [REC-21](bugs/REC-21.md) | Fixed from feature level 5 |
| [REC-43](bugs/REC-43.md) | Fixed; the pool can be full early instead |
| [S3-2](bugs/S3-2.md) | Narrowed. An experiment confirms that a pipelined upload has no fix; the 250 ms and the 10 s are chosen limits. |
| [S3-25](bugs/S3-25.md) | Narrowed. A purged tombstone has no fix; the last 100 ms before a crash would need a new log format. |
| [CLIENT-13](bugs/CLIENT-13.md) | Narrowed. A tombstone that an earlier release has purged has no fix. |
