# Flaps on a contended host

## Problem

On one machine with steal, a paused rack among 1,000 nodes missed the read SLO, and three ten-minute flaps had writes that
stalled for up to 10 s ([rack-peering.md](rack-peering.md#a-contended-host)). The suspects were the CPU, the disk that all nodes
share, and the first purge, which falls in the tenth minute.

## Simulated

`reckon_flap_simulator` separates them. Each row is one seed. At full size and the default costs (`--nodes 1000 --racks 25
--rate 30000 --steal 0.2 --duration 10`), the cores were 8% busy, and 19% in the second of the rack's return. Read p99 was 1 ms.
So steal alone explains nothing; the cores must also be slow or busy. The other runs are smaller, with slower cores.

A paused rack: `--nodes 100 --racks 25 --pgs 4096 --rate 3000 --cores 4 --steal 0.2 --duration 9`.

| `--slowdown` | `--idle-peering-ms` | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 3 | 10, which scales the default to this size | 6 | 61 |
| 6 | 10 | 12 | 66 |
| 9 | 10 | 33 | 179 |
| 9, without a fault | | 10 | 39 |
| 6 | 1 | 46 | 296 |
| 6, with steal for up to 200 ms at a time | 1 | 76 | 444 |

Peering and its handshakes double the use of the cores for a second or two, and reads queue behind them if that saturates the
cores. The last two rows and the full-size run precede the [shorter peering](rack-peering.md#fewer-round-trips-for-a-waiting-write).

A killed rack: `--fault kill --nodes 60 --pgs 2048 --rate 1000 --cores 3 --steal 0.3 --slowdown 6 --idle-peering-ms 10 --duration 29`.

| Change | Read p99, ms | Write p99, ms | Failed |
|---|---|---|---|
| None | 23 | 162 | 0 |
| `--purge-interval 20` | 23 | 158 | 0 |
| `--sync-ms 100` | 31 | 743 | 0 |
| `--sync-ms 300` | 28 | Timeouts | 1,995 |

**Only a slow disk reproduces the ten-minute misses:** writes stall up to their timeout, while reads meet the SLO. That fits the
real runs, whose disk wrote up to half less in their worst minutes. **Wrong guess:** the purge.

## Real processes

Three alternating runs on an otherwise idle machine with 32 cores and one disk. The candidate is the commit that added the emulation.

```sh
python3 benchmarks/scale/emulate_steal.py --percent 20 -- \
    benchmarks/scale/run.sh flap pause --nodes 1000 --rate 30000 --duration 20 --damping off
```

| Version | Read p50, ms | Read p99, ms | Failed, of 600,000 | Of unknown outcome | CPU of a node | Disk writes/s |
|---|---|---|---|---|---|---|
| Release 0.2 | 145, 332, 62 | Timeouts | 66,216, 66,895, 63,069 | 50,987, 56,713, 56,347 | 1.7% | 3,827, 2,938, 3,800 |
| Candidate | 0.6, 0.8, 0.6 | 60, 79, 61 | 50,581, 53,021, 48,795 | 143, 13, 49 | 0.8% | 9,530, 9,109, 9,890 |

Reads now meet the SLO. **Most writes time out in both versions.** 3,000 writes a second need 9,000 syncs, and such a disk did
24,000 writes a second in flaps without steal. The emulation probably delays the kernel's disk threads more than steal does.

## Slow syncs are no queue

The writes timed out because of feedback in the client. If 1,000 nodes share a disk that completes 3,500 syncs a second, a sync
takes 290 ms. Group commit can still carry 9,000 appends a second, at 2.6 in each sync. But the client took that latency for a
queue and shrank its window, until each sync had one append and the disk carried a third of the load or less.

| Option | Problem |
|---|---|
| A higher limit on the base latency | The base is a minimum, and a write takes between one and two syncs. Every real queue would also have that much more room. |
| Subtract all the time that the request spent on the node | Nothing would bound the queues of replication. |
| Replies carry the node's sync latency, and the window subtracts three times that, at most 1.5 s (chosen) | One more field. A log write has at most 8 MiB, so a lack of bandwidth still shows as a queue. |

The first two were not built. The node samples the age of its running log write at each heartbeat, which suffices for syncs
of this length. One seed each of `--nodes 100 --racks 25 --pgs 2048 --rate 3000 --duration 14`, a tenth of the real run, with
about 4,200 writes:

| Options | Failed before | Failed after | Write p99 after, ms |
|---|---|---|---|
| `--sync-rate 350` | 3,150 | 0 | 1,841 |
| `--sync-rate 350 --fault none` | 1,807 | 0 | 848 |
| `--sync-rate 600` | 0, with a p99 of 4,919 ms | 0 | 578 |
| `--sync-ms 300 --fault none` | 3,552 | 0 | 691 |

Subtracting only two syncs also ended the failures, but the window grew slowly, and the first row had a p99 of 6.9 s.

The first row matches the real runs: reads meet the SLO, and three quarters of the writes fail. Those runs recorded no sync
latency and were not repeated, so their 3,500 syncs a second are an estimate from the disk's write rate.

**Limit:** with `--sync-rate 150 --fault none`, a sync takes 670 ms, longer than an append's timeout, and 3,945 writes still fail.
