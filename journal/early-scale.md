# Scale of releases 0.1 to 0.3

Except for the simulated ones, these figures are for release 0.1, with clients that share connections.

With 600 or 1,000 nodes on one machine, a flapping rack stayed within the SLO in 12 of 12 one-minute runs
with default damping, and in 10 of 13 ten-minute runs with damping off. **On a contended host, runs
[often miss it](contended-host.md) for writes.** In the flap runs below, no history had a violation and no node outside
the rack was marked down. [many-machines.md](../docs/many-machines.md) has the results on separate machines.

```sh
make build-tests
benchmarks/scale/run.sh --help
benchmarks/scale/run.sh flap kill --independent --damping off --duration 12
```

Each scenario starts real processes in private network namespaces, checks the history, and prints
JSON. A user other than root needs `ulimit -l` of 40 KiB for each node.

The figures are from virtual machines with 32 AMD EPYC cores and one disk, with TLS, durable writes and
cached reads. A cell lists each run, so a single figure is a single run. "Steal" is the share of the time
in which the virtual cores waited for the host. The runs are of commits 0527c7c to 87ad13a. Figures marked †
are of earlier commits, and those marked * also had other load on the machine.

The defaults are 600 nodes in racks of 40 on 26 cores, 3 monitors on 3 cores, 32,768 pgs, and 20,000
clients that send 10,000 `video` operations a second over 4 connections to each node. Misses are bold.

## A flapping rack

`flap FAULT [--independent] --nodes N --damping on|off --duration SECONDS`. Each node is faulty for
half of every 10 s. Latencies are in ms; the SLO is 100 for read p99, 500 for write p99, and 2,000 for
the p99.9 of all operations. Every run that meets the first two meets the third.

### Damping off, for 10 minutes

A rack that fails together causes few epochs, so these runs have `--min-epoch-rate 310`, which adds the
rest by toggling a map setting.

| Nodes | Fault | Epochs/min | Read p99 | Write p99 | Longest read | Longest write | Steal |
|---|---|---|---|---|---|---|---|
| 1,000 | kill, together | 310 | 4 | 35 | 204 | 373 | 0% |
| 1,000 | kill, independent | 457 | 6 | 112 | 670 | 2,070 | 1% |
| 1,000 | pause, together | 310 | 4 | 102 | 377 | 486 | 0% |
| 1,000 | pause, independent | 442 | 5 | 111 | 692 | 1,451 | 0% |
| 1,000 | link, together | 310 | 6 | 116 | 192 | 1,003 | 6% |
| 1,000 | link, independent | 437 | 5 | 113 | 514 | 1,422 | 0% |
| 600 | kill, together | 299 | 11 | **999** | 5,169 | 10,025 | 4% |
| 600 | kill, independent | 464 | 4 | 67 | 103 | 550 | 1% |
| 600 | pause, together | 310 | 7 | 283 | 1,490 | 3,187 | 4% |
| 600 | pause, independent | 434 | 7 | 397 | 1,076 | 1,971 | 4% |
| 600 | link, together | 302 | 10 | **844** | 2,506 | 7,209 | 6% |
| 600 | link, together | 310 | 9 | 295 | 941 | 2,311 | 14% |
| 600 | link, independent | 386 | 19 | **1,851** | 4,267 | 10,004 | 10% |

**Operations failed in the two runs that reached the 10 s timeout: 9 and 4 of 6 million each.** Their
slowest minutes had peaks of 25 to 31% steal, in which the disk that all nodes share wrote up to half
less. The third miss had all its stalls in its last three minutes, with no record of steal by minute.

### Damping on, for 1 minute

| Nodes | Fault | Epochs/min | Read p99 | Write p99 | Longest read | Longest write | Steal |
|---|---|---|---|---|---|---|---|
| 1,000 | kill, together | 108 | 7 | 135 | 143 | 539 | 14% |
| 1,000 | kill, independent | 520 | 4 | 36 | 104 | 462 | 1% |
| 1,000 | pause, together | 26 | 4 | 97 | 173 | 1,291 | 2% |
| 1,000 | pause, independent | 340 | 6 | 110 | 55 | 1,117 | 3% |
| 1,000 | link, together | 37 | 3 | 102 | 157 | 1,293 | 1% |
| 1,000 | link, independent | 328 | 6 | 106 | 537 | 868 | 4% |
| 600 | kill, together | 107 | 6 | 96 | 441 | 491 | 11% |
| 600 | kill, independent | 514 | 4 | 41 | 58 | 516 | 1% |
| 600 | pause, together | 27 | 6 | 110 | 99 | 543 | 3% |
| 600 | pause, independent | 340 | 6 | 150 | 86 | 874 | 4% |
| 600 | link, together | 38 | 5 | 106 | 155 | 1,297 | 3% |
| 600 | link, independent | 338 | 5 | 152 | 94 | 1,134 | 3% |

Damping holds such a node down from its fifth failure, so these runs mostly precede its effect
([the comparison](rack-peering.md#damping)).

A rack has a replica of 12 to 20% of the pgs. Their writes wait about 0.3 s for the rack's leases, or
0.7 s for the detection of a single silent node, and then about 10 ms for peering. In an independent
flap the substitute can be the next node to fail, and a write then waits for two detections.

## Other targets

| Measure | Target | Result | Arguments |
|---|---|---|---|
| Start 1,000 nodes | 30 s | 11.0 s | `startup` |
| Idle node | 20 MiB, 8 threads, 0.3% CPU | 19.4, 19.4 and 19.5 MiB resident, or 4.6 MiB with [shared code](process-footprint.md) apportioned; 5 threads; 0.19 to 0.22% | `idle --nodes 1000` |
| Uncached placement, 600 nodes† | 500 ns | 260, 232 and 233 ns | `build/benchmarks/map/map_benchmark --benchmark_filter=place_pg/600` |
| Map traffic per client in a flap | 1 kB/s, no full map | At most 50 B/s at 0.5 operations a second; no full map | `flap` |
| Client idle for 11,669 epochs | One round trip | One round trip, 109 bytes. Any epoch gets a delta, so there is no window. | `churn --nodes 120 --pgs 1024 --clients 2000 --period 1.6` |
| Epochs 3,916 to 11,728 with a node down | Flat | Monitor: 27.1 MiB of memory and 5 MiB of disk at both. Node: 19.4 to 19.9 MiB, while objects are added. | The same |
| Monitor requests from running clients† | None | None; 47% CPU in total with 2,000 clients, 52% with 20,000 | `steady --clients N --duration 5` |
| Longest write / read, SIGKILL | 0.6 / 0.1 s | 0.34 / 0.012 s | `stall kill --duration 12` |
| The same, SIGSTOP | 1.2 / 0.1 s | 0.73 / 0.026 s | `stall pause --duration 12` |
| Longest write, node and leader paused | 2.5 s | 1.8 s (read: 1.0 s) | `stall pause --leader --duration 12` |
| Longest write, rolling restart | 0.1 s, no failure | 0.039 s†; 0.061, 0.075 and 0.093 s† with 12 nodes and 512 pgs; no failure | `rolling-restart --duration 15` |
| Two elections at 30,000 ops/s | No storm | Read p99 11, 1, 1 and 1 ms; longest operation 77, 8, 10 and 52 ms. About 11,000 confirmation rounds; no node down, no failure. **One further run had 9,022 errors**, probably from a contended host. | `election pause --rate 30000 --duration 12` |
| One hot key, 12 nodes† | All replicas serve | 424,000 gets/s, a third from each | `hot-key` |
| 20,000 clients start at once† | | 1.2 s on shared connections; 3.1 s on their own, with 100 nodes and one full map each | `steady`, `client-startup` |
| Read p50 on a cold connection | | 2.2 ms against 0.5 ms; about 1 ms more CPU in the client | `cold-connection --duration 6` |
| 19,000 clients of one node reconnect at once, at 4,000 ops/s | Keeps serving | 99% are back in 11.5, 11.8 and 9.2 s, with no failure. A connected client's read p99 is at most 9 ms in every second. | `reconnect` |
| The same at 19,000 ops/s, which alone saturates the node | | 16.8 s. The node stays up, but **a connected client at 1,000 ops/s has failures for 10 s**. | `reconnect --rate 19000` |
| 23,000 clients of one node reconnect | Eviction, no failure | 92 MiB, 30,795 evictions, no failure; a connected client's read p99 is at most 15 ms | `reconnect --clients 23000` |
| Twice the peak for 60 s, 6 nodes on one core | 80% goodput; no node down; normal in 5 s | Goodput is 164, 88, 124, 119 and 112% of the peak for `video`, and **74**, 82, 115, 88 and 121% for `put`; **the worst second has 49 to 83%**. No node down; normal after 4 to 5 s. | `overload`, `overload --workload put` |
| One of 24 disks takes 600 ms a write | A few seconds outside the SLO | 2 of 60 s* | `degraded-node slow-disk --duration 60 --rate 3000 --clients 2000 --objects 3000` |
| One of 24 nodes loses 50% of its packets | The same | 2 of 60 s* | The same, with `packet-loss` |

The stall rows have two failures each. **A read of a key whose write is in flight when its primary fails
waits like a write**, as [linearizability requires](reads-during-peering.md). The 10-minute
flaps have about 2,400 node failures each, so their longest reads exceed 0.1 s.

The peak of `overload` is the best of several 4 s trials, and the speed of one virtual core varies by a
factor of two from second to second ([overload.md](overload.md)).

## Independent clients, simulated

`build/tests/simulation/load/load_test` prints these. They are single seeds in virtual time, on nodes
whose CPUs run at 1/50 speed. No node is marked down in any.

| Scenario | Sends per success | Result |
|---|---|---|
| 300 clients start at once on 12 nodes | 1.09 | No failure; steady SLO after 15 s |
| They are cut off for 5 s | **1.48** | No failure; steady SLO 10 s after the end |
| 200 clients share a core that allows 1,000 ops/s | 1.11 | 945 ops/s after 35 s |
| Twice the closed-loop rate: 4 clients, 750 clients, only puts | 1.02, 1.05, 1.06 | At least 80% goodput; steady SLO 5 s after the end |
| Ten times that rate | 1.05 | The same |
| One key offers twice the rate, at 1/10 speed | 1.17 | Another key's p99 is 7 ms for reads and 23 ms for writes. **[Real processes](node-scheduler.md) missed the SLO.** |

## Cost by cluster size

From `idle --nodes N` and `build/benchmarks/monitor/monitor_benchmark --dir DIR --nodes N`.
Every size has 32,768 pgs, so a node of a smaller cluster has more of them. At 1,000 nodes, the figures
of `idle` are medians of three runs.

| Nodes | 100 | 300 | 600 | 1,000 | Target |
|---|---|---|---|---|---|
| Full map, bytes | 2,055 | 5,750 | 10,891 | 17,877 | 24,000 at 600 |
| Delta for one node down, bytes | 35 | 35 | 38 | 38 | 64 |
| Idle node, resident MiB | **24.1** | **21.8** | **20.3** | [above](#other-targets) | 20 |
| Idle node, CPU | **0.44%** | **0.33%** | 0.25% | [above](#other-targets) | 0.3% |
| Idle CPU of the three monitors together | 20% | 35% | 48% | 68% | |
| Epochs committed per second* | 885 | 826 | 716 | 690 | 500 |
| Pg record requests per second* | 72,000 | 55,000 | 42,000 | 30,000 | |
