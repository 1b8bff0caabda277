# Release 0.1 on many machines, with shared connections

600 nodes serve 800,000 `video` operations a second within the SLO while the 40 nodes of a rack are
killed and restarted independently: 1,330 operations a second per storage core. At 400,000 the SLO
holds in every run: steady, and while the whole rack is killed every 4 s or paused every 2 s. **At
800,000 with the whole rack killed, one run of three misses it.** No operation in the results below failed
or got a wrong answer.

![Throughput, p99 and epoch at 800,000 operations a second](images/rack-flap.svg)

The plot is the independent flap with the highest read p99. The flap starts at second 6, and the dotted
lines are the SLO, which applies to the whole window.

## Setup

| Role | Virtual machines (AMD EPYC, 4 GiB per core) | Processes |
|---|---|---|
| Monitors | 5 with 4 cores | 1 each |
| Storage | 150 with 4 cores and one virtual disk; 10 per rack | 4 nodes each |
| Clients | 80 with 3 cores | 1 `reckon bench` each, with 250 clients on 600 shared connections |

The pool has 32,768 pgs, 3 replicas and at least 10 million objects. TLS and durable writes are on,
and the data fits in the page cache. The machines share their hosts, and their network is a
user-space tunnel that runs on their own cores, with an idle round trip of about 3 ms. Processor
speed varies between machines by up to a factor of 2.

## Results

Each cell lists every run, at commit 6229b42. Latencies are in ms, over the window that follows 6 s of
warm-up. The SLO for read p99, write p99 and overall p99.9 is 50, 100 and 500 when steady, and 100, 500
and 2,000 in a flap. A node is faulty for half of each period; in an independent flap each has its own
phase. Misses are bold.

| Ops/s | Rack fault | Period | Damping | Window | Epochs/min | Read p99 | Write p99 | p99.9 | Longest |
|---|---|---|---|---|---|---|---|---|---|
| 400,000 | none | | on | 15 s | 0, 0, 0 | 25, 19, 16 | 53, 36, 36 | 57, 42, 37 | 245, 147, 145 |
| 400,000 | kill, together | 4 s | on | 20 s | 417, 372, 270 | 24, 26, 15 | 176, 57, 39 | 178, 71, 41 | 656, 413, 426 |
| 400,000 | kill, together | 4 s | off | 20 s | 438, 345, 300 | 26, 30, 25 | 246, 240, 219 | 248, 242, 221 | 1264, 740, 596 |
| 400,000 | pause, together | 2 s | off | 20 s | 228, 207, 216 | 27, 29, 18 | 307, 303, 287 | 307, 303, 287 | 1202, 610, 684 |
| 800,000 | kill, independent | 10 s | off | 20 s | 345, 363, 321 | 59, 52, 52 | 133, 135, 131 | 164, 162, 156 | 662, 701, 814 |
| 800,000 | kill, together | 4 s | off | 20 s | 462, 348, 390 | **170**, 61, 80 | **532**, 360, 418 | 606, 365, 426 | 5112, 993, 1931 |
| 1,000,000 | kill, independent | 10 s | off | 15 s | 312 | **111** | 229 | 422 | 1648 |
| 1,200,000 | kill, together | 4 s | off | 12 s | 510 | **250** | **680** | 721 | 3675 |

- The runs shared one cluster. In the second and third with damping on, the rack had flapped before,
  and was held down from its first failure.
- 800,000 was not run steady. Before its flaps began, read p99 was about the steady SLO or above it.
- Nodes outside the rack were marked down 33 times, all for slow exchanges with peers, on four
  machines, and none in a steady run.

| At 600 nodes | 400,000 ops/s | 800,000 ops/s |
|---|---|---|
| CPU of a storage machine, of 400% | 174 to 197% | 252 to 262% |
| Of that, its four nodes | 48 to 60% | 73 to 80% |
| Round trip of a refused TCP connection under this load, p99 | 14 to 39 ms | 47 to 65 ms; 155 in the missed run |
| CPU of the busiest monitor | 12 to 25% steady, 29 to 48% in a flap | 37 to 45% |
| Map traffic per client in a flap | 56 to 157 B/s | 178 to 223 B/s |
| Client connections | 44,800 to 48,000 | 48,000 |

Running clients sent the monitors no request and fetched no full map.

## Bottlenecks

- **The network.** A bare TCP round trip accounts for most of the read p99, also in the runs that
  miss the SLO, and the nodes use under a third of their machines' busy time.
- **A whole rack.** It has a replica of 20% of the pgs. Their writes wait about 0.3 s for the rack's
  read leases to expire, while peering runs.

## Other cluster sizes

**Throughput per core at 600 nodes is at most 33% of that at 60, against a target of 80%.** The table
has the highest rate that met the SLO in an independent flap, with 4 nodes on each storage machine and
8 client machines for every 15 of those. The smaller clusters have 1 million objects and one run of 12 s,
and were not tried at a higher rate.

| Nodes | Commit | Ops/s | Per storage core | CPU per operation: nodes | The rest of their machines |
|---|---|---|---|---|---|
| 60 | 4a94d70 | 240,000 | 4,000 | 72 us | 102 us |
| 180 | ab03004 | 500,000 | 2,780 | 90 us | 155 us |
| 600 | 6229b42 | 800,000 | 1,330 | 140 us | 337 us |

The rest includes the tunnel. Both costs probably grow because each machine has more peers, so fewer
messages share a packet or a wake-up.

1,000 nodes ran on 125 storage machines at 400,000 operations a second, with damping off:

| Commit | Rack fault | Window | Read p99 | Write p99 | p99.9 | Longest |
|---|---|---|---|---|---|---|
| 1903927 | kill, independent | 30 s | 25 | 54 | 60 | 1028 |
| f80c42d | pause, together, every 2 s | 12 s | 31 | 197 | 199 | 493 |

The second window was chosen afterwards. Until shortly before it, a second load of the same rate ran by
mistake, and the whole 20 s had a read p99 of **180** ([rack-return.md](rack-return.md)).

## Real sizes

The 60 nodes ran `benchmarks/multi_machine/real-sizes.toml` (mean 667 kB, 4,000 objects) with
`--concurrency 16 --threads 2` on each of the 8 client machines, once for 10 s. They served 5,624
operations and 2,831 MiB a second, with a read p99 of 139 ms and a write p99 of 324 ms.

That is 74% of the 3,843 MiB/s that the client machines received over bare TCP, with 30 streams each.
By the workload's mix, each disk wrote about 60 MB/s; `dd bs=1M oflag=direct,dsync` reached 378 to 789.

With a quarter of the clients from 0.2, a later run of 60 nodes at 240,000 operations a second had a goodput of 171,000 or more in
each 5 s and 16% failures, and had not recovered 20 s after the load fell to 40,000.

## Independent clients, release 0.3

| Setup | Nodes | Storage, monitor and client machines | Cached objects |
|---|---|---|---|
| F | 600 in 15 racks | 150, 5, 100 | 3 million |
| A | 60 in 15 racks | 15, 3, 32 | 200,000 |

All machines are virtual, with 4 cores. The network is a user-space tunnel with a 2 to 3 ms round trip and an
MTU of 60,000, and processor speeds differ by up to a factor of 2. Steal took a mean of 9 to 18% of the storage and
client machines' cores (1 to 10% in the rows with *), and up to 60% on single machines. 20,000 clients start at once, without connections or maps, live
for a mean of 60 s and run `video`. A rack is killed every 10 s, with damping off. No reply was wrong.

Latencies are in ms from second 15, and failures count from second 0. Each row is one run, and misses are
bold. The commit is 3260ca8, or 7996ac1 in the rows with *. [hot-keys.md](hot-keys.md#on-real-machines) has the runs of F before that.

| Setup | Offered ops/s | Goodput from second 15 | Read p99 | Write p99 | Failed | Healthy nodes marked down |
|---|---|---|---|---|---|---|
| F | 400,000 for 60 s | All | 36 | 180 | 0 | 0 |
| F | The same for 24 s, cut off for 5 s | SLO met 3 s after it | | | 0 | 0 |
| F | 1,000,000 for 30 s | All | 79 | 303 | 0 | **2** |
| F | 1,200,000 for 30 s | 1,190,000 or more in each 5 s | **207** | **541** | **0.3%** | **7** |
| A | 40,000 for 25 s | All | 19 | 88 | 0 | 0 |
| A | The same for 35 s with no flap and no replaced client, cut off for 5 s | Steady SLO met 2 s after it | | | 0 | 0 |
| A | 120,000 for 28 s, cut off for 5 s | SLO met 3 s after it | | | 0 | 0 |
| A | 240,000 for 30 s | All | 65 | 209 | 0 | 0 |
| A | 500,000 for 25 s | 455,000 or more in each 5 s | **Timeouts** | **Timeouts** | **7%** | 0 |
| A* | 40,000 for 25 s, `--datagrams off` | All | 44 | 100 | 0 | 0 |
| A* | The same, UDP blocked | All | 45 | 96 | 0 | 0 |
| A* | 120,000 for 25 s, `--datagrams off` | All | 99 | 311 | 0 | 0 |
| A* | 240,000 for 25 s, `--datagrams off` | 185,000 | **Timeouts** | **Timeouts** | **16%** | **1** |

- **F meets the flap SLO at 1,000,000,** which is 1,670 operations a second for each storage core. Its first 5 s, while
  all clients start, have a read p99 of 0.9 to 1.4 s at any rate.
- **At 1,200,000 it misses the SLO, but does not collapse.** It met the SLO in the first second after the load had fallen to 400,000.
  The failures coincide with 17 s in which one client machine had 75 to 85% steal, and sent a third of its usual packets.
- **The nodes of a slow machine are marked down** on their peers' reports. In each run they shared one machine, which at 1,200,000 had 55% steal.
- **A recovers from an overload** 3 s after it falls to 40,000, or 6 s with `--datagrams off`.
- **A cut-off costs sends:** 1.18 to 1.41 for each success over those runs, against 1.02 to 1.10 in the other runs without *.

### Datagrams against TCP

Six storage and six client machines with 2 cores each ran commit c6af7a2's client policy with no fault, alternating `--datagrams on` and `off`.
Steal took a mean of 7 to 16% of the storage machines' cores. Clients live for a mean of 60 s, and no operation failed. Each cell has three
windows of 10 s; CPU is that of a storage machine, in percent of one core.

| Case | Datagrams | Read p99, ms | Write p99, ms | CPU |
|---|---|---|---|---|
| `video`, 24 nodes, 2,400 clients, 20,000 ops/s, page cache dropped every second | On | 23, 12, 15 | 51, 24, 32 | 123, 128, 128 |
| | Off | 34, 27, 29 | 109, 58, 67 | 132, 138, 138 |
| The same from the cache at 8,000 ops/s, MTU 1,500 and 1% loss; the worse 5 s | On | 31, 30, 29 | 242, 283, 244 | |
| | Off | 77, 54, 60 | 307, 274, 295 | |
| That at 40,000 ops/s | On | 1,008, 1,016, 215 | 1,163, 1,212, 1,081 | |
| | Off | 2,392, 2,687, 1,655 | 3,277, 3,178, 2,589 | |
| `video-real` from the cache, 6 nodes, 216 clients, 600 ops/s | On | 50, 68, 55 | 162, 283, 215 | 49, 49, 49 |
| | Off | 60, 77, 58 | 238, 203, 225 | 47, 49, 44 |
