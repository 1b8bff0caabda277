# Performance of releases 0.1 to 0.3

With encryption on, Reckon serves just under 5 times Ceph's 4 KiB gets while they fit in its object
cache, 2.1 times beyond it, and 2.1 times Ceph's durable 4 KiB puts. That misses the targets of 5 and
4 times, and Reckon is slower than Ceph for puts and cached gets of [1 MiB](#large-objects). [early-scale.md](early-scale.md) covers large clusters.

These figures are for release 0.1, with clients that share connections.
Unless a section says otherwise, they are from commit aea0bb6, on an otherwise idle guest with 32
vCPUs (AMD EPYC, Zen 5), 125 GiB of memory and one virtio disk. Its host is shared, so its speed
drifts. Servers and clients share it over loopback. Reckon has its defaults, 6 nodes, 256 pgs and 3
replicas, and `reckon bench` verifies every reply. No request failed. A figure with a range is the
median of three runs; any other is one run.

```sh
make build-tests && scripts/install-packages.sh benchmark && make build-tests
run() { /usr/bin/python3 -m "benchmarks.data_path.$1" "${@:2}"; }   # data goes under TMPDIR
run compare      # Ceph and Reckon alternately: 9 minutes, 35 GiB of disk
run compare --systems reckon --loads get-page-cached
run limits       # fio and bare TCP
run plot         # redraws the figures from benchmarks/data_path/results
```

## Against Ceph

![Median and individual runs of each system](images/ceph-comparison.svg)

| Measure | Ceph | Reckon | Ratio | Target | Met |
|---|---|---|---|---|---|
| Cached 4 KiB get, 1,000/s | 317 (268-363) | 1,572 (1,343-1,787) | 4.97 | 5 | no, narrowly |
| Its node CPU, us | 47 (43-55) | 3.8 (3.4-4.5) | 1/12 | 1/8 | yes |
| The same beyond the object cache, 1,000/s | not run | 653 (651-736) | 2.1 | 5 | no |
| Its node CPU, us | not run | 9.2 (8.2-9.2) | 1/5.1 | 1/8 | no |
| 4 KiB put, 1,000/s | 30.8 (27.9-31.5) | 65.1 (62.3-75.6) | 2.1 | 4 | no |
| Its node CPU, us | 682 (669-753) | 77 (74-91) | 1/8.8 | 1/10 | no |
| Its device writes, kB | 15.6 (15.5-15.6) | 13.3 (13.3-13.3) | | 14 kB | yes |
| Depth-1 get p50, us | 608 (492-688) | 67 (47-90) | 1/9.1 | 1/3 | yes |
| Depth-1 get p99, us | 1,150 (888-1,250) | 162 (110-272) | 1/7.1 | 1/3 | yes |
| Depth-1 put p50, ms | 3.33 (2.91-4.22) | 0.74 (0.66-1.25) | 1/4.5 | 1/4 | in 2 of 3 runs |
| Depth-1 put p99, ms | 5.76 (3.94-20.7) | 1.44 (1.25-2.85) | 1/4.0 | 1/4 | borderline |
| Uncached 4 KiB get, 1,000/s | 42 (39-56) | 78 (75-89) | 1.9 | 85% of the disk | no: 58% (57-65) |
| Its disk reads | 1.00 | 1.02 (1.02-1.03) | | about 1 | yes |

- Ceph 16.2 runs without authentication or encryption, with the settings in `benchmarks/ceph`. Its
  cache has a fixed size, because the autotuned one starts too small for the cached loads. Its client
  checks only the size of a reply.
- Both systems have 6 clients, each connected to every node, with 768 requests in flight.
  Keys are uniform. Each load is timed for 2 to 4 s.
- The cached get reads 6,000 objects, which fit in Reckon's object cache of 128 MiB per node. The load
  beyond it reads 600,000, three times the six caches, and 1% of its gets reach the disk. Its ratios
  use Ceph's figures for 6,000.
- Uncached loads read data from the disk and indexes from memory. They turn Reckon's object cache off
  and evict its logs from the page cache every 20 ms.
- The 4 KiB put has a warm-up of 3 s. That excludes a node's first 256 MiB, which pass through the
  page cache at about 1.6 times the CPU time (`store.page_cache_budget`).
- The disk's rate changes by up to 2x within minutes, so a share of the disk refers to a run of fio
  directly after the load.
- The host took up to 3.3 vCPUs away during a load on Ceph and up to 1.1 during one on Reckon, which
  favors Reckon.

## Distance to the hardware limits

| Limit | Measured |
|---|---|
| Durable appends and overwrites of 8 MiB, 6 writers | 1,120 and 1,320 MiB/s |
| Random 1 MiB reads | 1,422 MiB/s |
| Random 4 KiB and 8 KiB reads | 114,000 and 109,000/s |
| Durable 4 KiB write, 3 writers | 222 us |
| TCP round trip between sleeping threads | 88 us |
| Server CPU per 4 KiB TCP reply, 16 in one send | 1.1 us |

The profiles below are those of the journal, for [small](data-path.md) and
[large](bulk-throughput.md) objects.

- **Cached get.** A node serves small requests on one event loop, and the six loops are the limit.
  Socket calls take 37% of their time, the checksum and its wait for memory 16%, and encryption 8%.
  A miss in the object cache adds an index lookup and a copy from the page cache.
- **4 KiB put.** The disk is the limit. fio's appends would allow 113,000 (86,000-117,000) puts/s,
  less than the target. Reckon reaches 65% (58-73) of that; each log has one write in flight, much
  smaller than fio's.
- **Depth-1 put.** Apart from the durable write, the time is mostly thread wake-ups: four for the two
  network round trips, and two for the handoff to the kernel's write worker and back.
- **Uncached get.** Records are not page-aligned, so each read is 8 KiB, but that explains little of
  the gap on this disk. The likely cause of the rest is the page cache, which fio bypasses.

## Large objects

These figures are for release 0.3 (commit 9847e77), on a guest with 32 vCPUs (AMD EPYC, Zen 3) and one virtio
disk. Ceph and Reckon alternated, with 96 requests of 1 MiB in flight for 20 s. The table has both runs of each,
and the ratio of their means. A third run of Ceph exceeded its time limit.

```sh
run compare --systems ceph reckon --loads get-1m-cached get-1m-uncached put-1m \
    --duration 20 --osd-size-mib 8192     # 55 GiB of disk
run compare --systems ceph-secure --loads get-1m-cached --duration 20
```

| Measure | Ceph | Reckon | Ratio | Target | Met |
|---|---|---|---|---|---|
| Cached get, MiB/s | 11,541, 10,786 | 7,776, 8,180 | 0.71 | 1.2 | no |
| The same, with Ceph's encryption on | 7,475, 8,139 | | 1.02 | 2 | no |
| Its node CPU, ms | 0.86, 0.98; encrypted 1.24, 1.20 | 1.36, 1.38 | | 1.0 ms | no |
| Uncached get, MiB/s | 2,664, 2,482 | 3,076, 2,815 | 1.14 | 95% of the disk | no: 68 and 63% |
| Its p99, ms | 244, 287 | 126, 111 | 0.45 | | |
| Put, MiB/s | 526, 460 | 413, 278 | 0.70 | 1, and 90% of the disk | no: 35 and 19% |
| Its device writes in the last 5 s, MiB/s | 2,074, 657 | 399, 448 | | | |
| Its p50, ms | 126, 113 | 110, 128 | 1.0 | | |
| Its p99, ms | 647, 745 | 1,982, 2,392 | 3.1 | twice the p50 | no |

- **Cached get.** The host took 4 to 5 vCPUs away from Reckon's runs and 0.3 to 3.3 from Ceph's. The 600 objects
  fit in the nodes' record caches. The CPU target is 1.25 times the cost of the cipher, the copy into the socket
  and the checksum in a [profile](send-size.md#what-remains). Only Reckon's client compares the content.
- **Uncached get.** The load reads each of 1,500 objects about 40 times, and some of those reads refill the
  page cache. That [explains](large-object-cache.md) at most a quarter of the gap to the disk.
- **Put.** This disk absorbs the first 8 to 18 GiB at 2,000 MiB/s or more, and then accepts about 420 MiB/s of
  new blocks, from fio as from Reckon. The mean therefore depends on when that happens
  ([journal](huge-page-buffers.md#what-limits-a-put)). Ceph overwrites files that were zeroed before
  the run, and the share of the disk refers to fio overwriting 2.3 GiB, which the host can cache. While the
  disk is slow, the 96 puts [collect at one primary](head-of-line-blocking.md), whose window stays
  small for the sake of small puts; that causes the p99.

### S3

`python3 -m benchmarks.gateway.compare --systems minio seaweedfs reckon --loads get-667k put-667k
--duration 20` uses 64 connections and objects of 667 kB; gets are cached. The table has two alternating
runs of the same build. The figures of Reckon's second get were not recorded.

| Measure | MinIO 2025-01-20 | SeaweedFS 4.18 | Reckon | Target | Met |
|---|---|---|---|---|---|
| Gets/s | 11,175, 9,904 | 6,345, 6,321 | 15,950 | 3 times both | no: 1.5 and 2.5 |
| Get p99, ms | 21, 23 | 25, 26 | 12 | | |
| Puts/s | 397, 380 | 842, 1,179 | 695, 464 | SeaweedFS's | no: 0.57 |
| Put p99, ms | 451, 819 | 160, 150 | 606, 975 | below SeaweedFS's | no |
| Disk writes per put, MB | 1.5, 1.5 | 1.0, 1.3 | 2.0, 2.0 | | |

SeaweedFS has three replicas and its fsync option, but [syncs none of them](s3-gateway-threads.md)
for an S3 put. MinIO is one process with its erasure code.

### Hard disks

`run hard_disk` gives each of six nodes an emulated disk with 8 ms for a seek or a flush and 200 MB/s.
Objects have 667 kB and are not cached. This is one run of 20 s on an overloaded Intel guest, which
adds to the emulated times; a run of 5 s under less load reached 300 gets/s and 77 puts/s.

| Load | ops/s | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|
| 96 gets in flight | 222 | 381 / 1,769 | |
| 96 puts in flight | 52 | | 1,688 / 5,571 |
| `video` at 200 ops/s | 190 | 71 / 565 | 1,262 / 8,192 |

## Against the baseline commit

Commit d2aae50 is the first that passed the acceptance tests. It alternated twice with the current
one, and the table has both runs. Reads were cached.

```sh
make build
build/reckon cluster start --dir /tmp/baseline --monitors 3 --nodes 6
for workload in get put video; do
    build/reckon bench --config /tmp/baseline/admin.toml --workload $workload \
        --objects 20000 --clients 256 --concurrency 256 --duration 3s
done
build/reckon cluster stop --dir /tmp/baseline && rm -r /tmp/baseline
```

| Measure | Baseline | Current | Ratio of the means |
|---|---|---|---|
| `get`, 1,000/s | 381, 442 | 824, 781 | 1.95 |
| Its p99, ms | 4.0, 2.1 | 0.74, 0.73 | 0.24 |
| `put`, 1,000/s | 44.6, 54.8 | 58.4, 64.8 | 1.24 |
| Its p99, ms | 13.8, 10.1 | 8.8, 8.8 | 0.74 |
| `video`, 1,000/s | 176, 219 | 234, 297 | 1.35 |
| Its read p99, ms | 4.9, 3.4 | 3.2, 2.7 | 0.70 |
| Its write p99, ms | 15.7, 10.4 | 15.4, 11.1 | 1.01 |

## Many clients

`video` with 20,000 clients on 12 nodes meets the SLO at the target of 400,000 ops/s, and at 600,000,
the highest rate tried (`run compare --systems reckon --nodes 12 --loads video-400k`). The clients
share the connections of 16 threads. Each run is timed for 10 s, on 200,000 cached objects.

| ops/s | Read p99, ms | Write p99, ms | p99.9, ms |
|---|---|---|---|
| 400,000 | 11 (10-12) | 31 (28-34) | 31 (29-34) |
| 500,000 | 14 | 38 | 38 |
| 600,000 | 19 | 43 | 43 |
| SLO | 50 | 100 | 500 |

With a connection from every client to every node, requests do not batch
(`run compare --systems reckon --loads unbatched-500 unbatched-2000`). Reckon polls before it sleeps,
which saves wake-ups; the bare TCP program does not.

| Connections | Cached 4 KiB gets, 1,000/s | Node CPU, us | Bare TCP, 6 threads |
|---|---|---|---|
| 3,000 | 321 (265-331) | 19 (18-22) | 344,000/s at 17 us |
| 12,000 | 205 (200-224) | 29 (26-30) | 290,000/s at 20 us, with 9,000 connections |

## Compaction

`run lifecycle overwrite` runs uniform 4 KiB gets and overwrites, half each. `--mixed` uses Zipf keys,
sizes from 1 KiB to 1 MiB, and deletes. The first row overwrites the data 10.2 times, and meets the
target of at most 1.5 times the data on disk within the SLO. The second overwrites it 5.2 times. The
last two are from shortly before commit 9ecd32c, and include the time before compaction starts.

| Options | ops/s | Read and write p99, ms | Peak disk use over data | Device bytes per write |
|---|---|---|---|---|
| `--rate 30000 --duration 68` | 30,000 | 3 and 20 | 1.43 | 39 kB |
| `--objects 200000 --duration 40` (saturated) | 51,800 | 7 and 127 | 1.43 | 35 kB |
| `--size 1048576 --objects 400 --rate 120 --duration 10` | 120 | 6 and 18 | 1.41 | 4.1 MB |
| `--mixed --objects 12000 --rate 4000 --duration 10` | 4,000 | 2 and 11 | 1.41 | 162 kB |

![Each second of an open-loop run and a saturated one](images/overwrites.svg)

Compaction slows writers to keep the ratio [below 1.5](../docs/formats.md#space), so the saturated run misses
the write SLO.

### Short-lived objects

`build/benchmarks/store/store_benchmark churn DIR --size S --objects N --depth D --lifetime N/100` puts
objects into one store, and deletes 9 of 10 after 1% of the run. The counts are for release 0.3, one run each.

| S | N | D | Device bytes per byte put (target 1.3) |
|---|---|---|---|
| 667,000 | 5,000 | 8 | 1.10 |
| 65,536 | 40,000 | 16 | 1.12 |
| 4,096 | 400,000 | 64 | 1.38, a miss |

## Restart

`run lifecycle restart --nodes 3 --size 64 --duration 5 --objects N` fills the object cache with
120,000 further objects, saturates the cluster with uniform gets and overwrites, sends a node SIGKILL,
and times it until every pg serves with it again. The page cache stays warm. Loading takes about 20 s
per million objects.

| Objects in the node | Peak resident MiB | Restart, s | Load, 1,000 ops/s |
|---|---|---|---|
| 1.6 million | 500 (475-516) | 1.1 (0.7-1.6) | 68 (45-79) |
| 12.5 million, of which the load used 11 million | 848 (693-850) | 1.3 (0.9-1.7) | 21 (19-27) |
| 15.1 million; commit 50c5d50, on another idle guest of the same size | 1,014 (1,010-1,054) | 1.5 (1.2-1.7) | 34 (30-37) |
| Target at 15 million | 1,536 | 5 | |

At 12.5 million, the two nodes that were never restarted peaked at 1,074 MiB. Throughput at 12.5 and
15 million is 31 and 50% of that at 1.6 million, against a target of 80%, because the index outgrows its caches.

Release 0.3 batches the lookups that miss those caches, and the cluster was not timed again. In
`store_benchmark read --size 16` on a busy machine, a read takes 15 (15-17) us of the event loop at 15 million
objects and 13 (10-17) us at 1.5 million, but 36 us against 14 over all threads.

## Rebuild

`run lifecycle rebuild --scale 0.5` wipes one node and times its copying, from the first byte to the
last, beside fio's rate of durable appends. The other nodes read from the page cache, which stands in
for disks of their own. Half of the load is overwrites.

| Measure | 4 KiB objects | Mean 667 kB |
|---|---|---|
| Data copied, MiB | 823 | 1,303 |
| Idle, MiB/s and share of the disk (target 70%) | 641, 61% | 939, 97% |
| The same, while the other nodes read from that disk too | 258, 25% | 565, 58% |
| Load, ops/s | 20,000 | 200 |
| Under load, MiB/s | 125 | 444 |
| Its read and write p99, ms | 3 and 15 | 5 and 39 |
| Data copied by an intact node after 10 s away under load, MiB | 196 | 331 |
| Its read and write p99, ms | 3 and 31 | 7 and 53 |

Small objects miss the target, because they saturate the receiving node's event loop.

## Listing

`PYTHONPATH=build/python run listing --objects 200000 --nodes N` times the first page of 1,000
entries through the Python client. Milliseconds, from commit bae9fee on a busy machine:

| Page | 6 nodes | 100 nodes |
|---|---|---|
| Keys, 10,000 objects | 3.3 (3.2-6.6) | 21 |
| Keys, 200,000 objects | 4.1 (4.1-6.4) | 23 |
| Common prefixes of 200 keys each | 17 (16-20) | 69 |
| Keys, immediately after the 199,000 before them were deleted | 12 (6-23) | 21 |

## Small requests beside large transfers

`run interference --duration 3` saturates the cluster with large objects from six clients, and times
4 KiB requests from one of them / from a seventh client.

| Large transfers | MiB/s | Get p99, ms | Put p99, ms |
|---|---|---|---|
| None | | 0.7 / 0.7 | 2.4 / 2.5 |
| 1 MiB gets | 8,625 | 12 / 5.3 | 19 / 14 |
| 64 MiB gets | 3,456 | 12 / 6.1 | 61 / 33 |
| 1 MiB puts | 320 | 2.1 / 1.9 | 112 / 96 |
| 64 MiB puts | 264 | 6.5 / 4.2 | 112 / 105 |

With release 0.3 on the Zen 3 guest, two runs of 20 s beside 243 and 250 MiB/s of 1 MiB puts gave a put
p99 of 63 / 61 and 69 / 73 ms, against a target of 25 ms. In a third, directly after an interrupted
benchmark on the same disk, a put timed out.

In the table, small puts beside large ones miss the write SLO of 100 ms. They wait for the large entries ahead of
them in the log, and six logs share the disk.

## Single operations

`run operations` prints the median of 1 to 21 calls. Milliseconds, for the C++ library / the CLI:

| Operation | 0 bytes | 4 KiB | 1 MiB | 16 MiB | 1 GiB |
|---|---|---|---|---|---|
| Put | 0.77 / 19 | 0.66 / 21 | 4.7 / 27 | 55 / 88 | 3,352 / 2,917 |
| Conditional put | 0.71 / 19 | 0.67 / 21 | 4.0 / 28 | 60 / 89 | 3,252 / 3,364 |
| Streaming put | 0.95 | 0.93 | 4.5 | 60 | 2,991 |
| First get | 0.26 / 18 | 0.25 / 20 | 2.6 / 22 | 15 / 38 | 1,113 / 699 |
| Streaming get | 0.28 | 0.31 | 2.4 | 9.2 | 577 |
| Range get of 4 KiB | 0.11 / 19 | 0.12 / 20 | 0.21 / 20 | 0.41 / 20 | 0.32 / 15 |
| Stat | 0.11 / 18 | 0.10 / 18 | 0.18 / 17 | 0.16 / 18 | 0.07 / 11 |
| Delete | 1.0 / 18 | 0.87 / 18 | 1.4 / 20 | 1.7 / 20 | 1.7 / 17 |

Listing 1,000 keys takes 1.5 / 22 ms. A command spends about 18 ms loading libraries, initializing
them and opening up to three TLS connections, so use a library for many small objects. One
stream writes about 340 MiB/s, which is near the limit of the disk that its three replicas share.

## Key fairness

`run fairness` times one access key while another saturates six nodes. The cluster, and the gateway if there is
one, have 6 vCPUs. The saturating key keeps 6,000 `video` or 1,000 `video-real` operations in flight, and the
other sends 1,000 or 200 a second. On the gateway they have 3,000 or 800 connections and two, with objects of
4 KiB or 667 kB. The figures are for release 0.3; the SLO is 50 ms for reads and 100 ms for writes.

| Sizes | Path | Saturating key, ops/s | Other key: read p99, ms | Write p99, ms |
|---|---|---|---|---|
| Small | TCP | 99,000 | 15 | 44 |
| Small | Datagrams | 91,000 | 26 | 39 |
| Real | TCP | 4,900-6,100 | 33-47 | 136-195 |
| Real | Datagrams | 6,400 | 32 | 88 |
| Small | Shared gateway | 35,000-44,000 | 26-37 | 44-53 |
| Real | Shared gateway | 3,400-4,200 | 73-102 | 155-194 |

Ranges are of three runs of 5 s, and the other rows of one. With real sizes, writes over TCP and the shared gateway miss
the SLO. Such a run has about 100 writes, so its write p99 is one of the two slowest.
