# Results: Ceph, MinIO and SeaweedFS

Commit 37ef734d, before its last rebase, alternated three times with each system on a guest with 32 vCPUs (Zen 3) and one virtio disk. Every run had a new cluster, and no request failed.
The loads are those of `benchmarks.data_path.compare` and `benchmarks.gateway.compare`, without the runs of fio between them; [the manual](../docs/performance.md#against-ceph) has the method.
Cells list operations per second in the order of the runs. A star marks a run from which the host withheld more than 2 vCPUs. Sync latency was not recorded.

## Ceph 16.2

| Load | Ceph | Reckon | Ratio of medians | For 405c2df, on another guest | Required |
|---|---|---|---|---|---|
| **Disk; Ceph unencrypted** | | | | | |
| 4 KiB cached get | 324,460, 248,388\*, 243,512\* | 823,516, 875,422, 775,177 | 3.3 | 2.5 | 4: **missed** |
| 4 KiB put | 20,672\*, 28,274, 24,859\* | 55,752, 70,519, 78,314 | 2.8 | 1.8 | 3: **missed** |
| 1 MiB cached get | 9,390\*, 11,321, 12,266 | 11,001, 10,629, 9,987 | 0.94 | 0.77 | |
| 1 MiB uncached get | 3,071, 2,874, 2,610 | 2,574, 3,177, 3,186 | 1.11 | 1.16 | |
| 1 MiB put | 769, 690, 668 | 562, 152, 599 | 0.81 | 0.20 | |
| **tmpfs; Ceph encrypted** | | | | | |
| 4 KiB cached get | 221,594\*, 266,015, 250,856 | 944,510, 961,387, 879,779 | 3.8 | | |
| 4 KiB put | 22,004\*, 36,430, 35,174 | 92,268, 91,235, 84,369 | 2.6 | | |
| 1 MiB cached get | 6,405\*, 8,733, 8,772 | 10,902, 10,940, 10,765 | 1.25 | 1.16 | 1.5: **missed** |
| 1 MiB put | 1,528\*, 1,724, 1,788 | 2,210, 2,394, 2,516 | 1.39 | 1.20 | 2: **missed** |

Steal hurts Ceph more, because it uses more cores. Against its best run the first two ratios are 2.5, and commit 44a1aa93 had 2.6 for both.
**So these runs show no gain for 4 KiB.** The 0.81 is probably none either: one run had the rate of a throttled disk, instead of all three. [Real sizes](results-real-sizes.md) explains the misses for 1 MiB.

## What stands in the way for 4 KiB

Six event loops serve these loads, while Ceph spreads over the guest.

| Medians, on the disk | Get, Ceph | Get, Reckon | Put, Ceph | Put, Reckon |
|---|---|---|---|---|
| CPU time of the servers, us | 52 | 7.3 | 734 | 98 |
| Of the load generator, us | 37 | 7.3 | 90 | 23 |
| Busy vCPUs of the servers | 13 | 6.0 | 18 | 6.9 |

With twelve nodes and twice the generator's threads and requests (`get-cached-doubled`, `put-doubled`), the same guest served 1,504,602, 1,529,768 and 1,254,996 gets a second on tmpfs, and
124,822, 143,011 and 143,348 puts. That is 6.0 and 4.1 times the six encrypted OSDs. It locates the limit, and does not meet the requirement, which compares six with six.

Both profiles are flat, and mostly [waits for memory](object-cache.md#prefetching-a-hit). Overlapping the two largest of a get saved 4% of a node's time. The six generator threads are saturated too.
The largest costs of a put are all its copies, 4.6%, and the row cache's misses, 4%. Several loops in one node were [not built](loop-threads.md#what-stands-in-the-way).

## S3

| 667 kB, 64 connections, disk | MinIO 2025-01-20 | SeaweedFS 4.18 | Reckon | Ratios |
|---|---|---|---|---|
| Cached get | 9,582\*, 12,053, 12,034 | 6,674, 5,563\*, 6,002 | 18,674\*, 21,634\*, 24,983 | 1.8; 3.6 |
| Put | 371, 520, 470 | 1,448, 1,303\*, 1,394 | 518, 498, 1,033 | 1.1; **0.37** |

Two of Reckon's put runs had the rate of a throttled disk; [another series](../docs/s3.md#benchmark) had 2.4 and 2.8 times MinIO's rates. SeaweedFS does not sync: the disk received 129 to 533 kB for each of its puts, whose replicas have 2,001.

Radosgw and [Ceph's erasure coding](coded-repair.md#real-processes-beside-ceph) were not measured again. The manual has no figure of either.
