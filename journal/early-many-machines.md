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
