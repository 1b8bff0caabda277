# Pacing repair and encoding

## Problem

After any client request, recovery kept 8 pages of 128 KiB in flight and slept for half of the time. On fast links that was a third of the idle rate, although no client noticed the copying. On slow links
it still filled the queues, and the write p99 reached 1.8 s. A rack that stayed down was never repaired at all.

## The pacer

A node has one window for all background work, in bytes. It compares the latencies of its reads, writes, heartbeats and own steps with their 90th percentile without such work. That baseline also
follows while the window is at its minimum, so a higher client load cannot stop a repair. A step that is larger than the window is followed by a pause, of at most 500 ms, or 250 ms for encoding.

**The first version failed on 45 machines.** It counted steps, halved after an interval with a tenth of late samples, and otherwise grew by a quarter. While a pool was encoded, the write p99 rose from 213 to 1,835 ms:

| Cause | Change |
|---|---|
| A batch of 1 MiB counted like a page of 64 KiB | The window counts bytes |
| It reached its maximum in 2 s, with three puts a second as feedback | Work that restores no redundancy doubles in 5 s, and allows less delay |
| The queues were at the shard holders | The duration of a step is a sample too |
| With two samples in an interval, one outlier halves the window, so slow growth would never win | The window changes in proportion to the share of late samples |

`reckon_flap_simulator --fault encode --separate --nodes 24 --racks 12 --pgs 512 --rate 430 --clients 20 --objects 4000 --object-kib 256 --link-mbit 300 --warmup 6 --duration 30`,
one seed each. The write p99 is about 50 ms before.

| Variant | Write p99, ms | Worst sampled second | Encoded after, s |
|---|---|---|---|
| Fast growth, and no delay counts as late | 458 | 1,148 | 4 |
| Steady at a late share of 0.25 | 76 | 98 | 18 |
| The same without step samples | 78 | 90 | 18 |
| 0.15 | 74 | 117 | 20 |
| 0.1 | 73 | 87 | 26 |
| **0.15, with pauses of at most 250 ms instead of 2 s (c3d152a1)** | 75 | 105 | 18 |

Step samples gain nothing here, where every node has clients that see the queues. They stay for nodes that have few. The short pause lets a node encode
its inflow even at the smallest window.

## Repair of a rack

`reckon_flap_simulator --fault destroy --separate --nodes 30 --racks 10 --pgs 1024 --rate 750 --clients 20 --objects 60000 --object-kib 8 --link-mbit 20 --warmup 2 --duration 15`.
The mean share of a node takes 2.27 s on its link, or 2.5 s beside the clients' bytes, which is the least time. The largest share takes 3.8 s.

| Variant | Half, s | 90%, s | Last, s | Worst second's write p99, ms |
|---|---|---|---|---|
| **c3d152a1,** three seeds | 5.35, 4.75, 5.20 | 6.90, 7.00, 6.80 | 7.80, 7.95, 7.75 | 457, 426, 430 |
| The first version | 4.95 | 8.05 | 8.95 | 464 |
| The first version, with no sample late | 4.70 | 5.90 | 6.95 | 2,490 |
| The first version, without clients | 4.80 | 5.75 | 6.25 | |
| Twice the late share, and steps of up to 250 ms | 4.50 | 6.65 | 8.00 | 583 |
| Each pg prefers its faster source | 4.95 | 7.05 | 7.75 | 409 |

**That is 3.1 times the least time, and the aim was 2.** Pacing is the smaller part, since the repair takes 2.5 times the least without any client:

- The last node receives 1.7 times the mean, because each gets about 11 pgs by a hash.
- A node begins at its next maintenance pass, up to 1 s after the epoch.
- Pages of 64 KiB take two round trips, through queues at both ends, so the links are about half used until the first nodes finish.

Preferring the faster source gained nothing, and was removed. **The targets were not balanced.** A weight correction that takes 5 of a node's 20 new pgs away also moves a quarter of its 150 old ones. It needs
exceptions for single pgs in the map, or more pgs; the excess falls with the square root of their number.

### Smaller pages

A window of two 64 KiB pages leaves a link idle whenever both wait at their sources. It is now divided into pages of 16 KiB or more, and a node starts to copy in the epoch that marks a node out.

| Variant, one seed unless three are listed | Half, s | 90%, s | Last, s | Worst second's write p99, ms |
|---|---|---|---|---|
| Before | 4.90 | 7.50 | 7.60 | 384 |
| Maintenance every 100 ms | 4.30 | 5.80 | 7.50 | 546 |
| That, and pages of 16 KiB | 3.30 | 4.70 | 5.75 | 451 |
| Pages of 8 KiB instead | 3.35 | 5.00 | 5.45 | 449 |
| 16 KiB, and twice the gain | 3.10 | 4.85 | 5.60 | 624 |
| **Kept** | 3.40, 3.40, 3.20 | 4.65, 5.15, 5.35 | 6.35, 5.75, 6.15 | 265, 327, 446 |

That is 2.3 to 2.5 times the least time, so the aim of 2 is still missed. The largest share alone takes 1.65 times the least. The real runs below precede this change.

### More pgs

The same command at dd961bf7, with three seeds, shows that the uneven shares are what remains. With 4,096 pgs the least time is 2.4 s.

| Pgs for each node | Largest share on its link, s | Half, s | 90%, s | Last, s | Over the least time |
|---|---|---|---|---|---|
| 34 | 3.8 | 3.30, 3.30, 3.35 | 4.85, 4.70, 4.55 | 6.45, 6.50, 5.95 | 2.4 to 2.6 |
| 137 | 2.8 | 3.30, 3.20, 3.40 | 4.00, 4.25, 4.25 | 4.45, 4.85, 4.75 | 1.85 to 2.0 |

Autoscaling gives a node 32 to 64 pgs. That was not raised, since peering and splits cost time for each pg.

### Real processes

Three alternating runs on a machine that was also compiling, so only the rows with slow links are reliable. The nodes are on tmpfs, behind `tbf` queues of 50 ms, with 16 KiB objects and the `video` mix.
Latencies are those of the whole run.

| Setup | Version | Half, s | 90%, s | Last, s | Read p99, ms | Longest write, ms |
|---|---|---|---|---|---|---|
| 3 of 30 nodes lost, 30 Mbit/s, 750 ops/s; 295 MiB, least time 3.5 s | 77e3505f | 5.6, 5.5, 5.7 | 6.6, 6.4, 7.2 | 7.4, 7.6, 7.6 | 82, 89, 85 | 632, 597, 587 |
| | c3d152a1 | 4.5, 4.7, 5.3 | 6.9, 7.2, 7.2 | 8.0, 8.9, 8.9 | 67, 71, 71 | 490, 358, 307 |
| 1 of 4 nodes lost, 20 Gbit/s, 6,000 ops/s; 780 MiB | 77e3505f | 3.3, 11.4, 3.6 | | 3.9, 13.1, 3.9 | 3, 12, 2 | 347, 353, 311 |
| | c3d152a1 | 3.7, 4.7, 3.6 | | 4.0, 4.7, 3.9 | 3, 6, 4 | 341, 303, 351 |

On slow links the pacer delays clients less, and **the last node finishes 8 to 17% later than before,** at 2.3 to 2.5 times the least time. On fast links a repair this short ended while the window was still growing.

## The start on fast links

A rebuild beside clients had fallen from 3 times the rate of release 0.4 to 1.37 times. A log of each interval isolated the cause, on a loaded guest: for 5.0 s no sample was late, the window grew from
2 to 256 units, and the rate followed it from 5 to 200 MiB/s. Half of the 612 MiB was still to be copied then.

A higher gain would overshoot on a slow link, whose feedback is late. Instead, an interval with requests and without a late sample raises the window to **the measured rate times 25 ms**, the delay that a read may have.
That rate is a lower bound for the path, so such a queue lasts at most 25 ms. At 20 Mbit/s that is less than the initial window. Encoding keeps its slow start.

The log also showed that the rebuilt node ignored its reads and writes. It had started with work, so it had no baseline for them, and a sample without one did not count. Now its whole latency counts.
Taking the first sample as the baseline was tried first, and is wrong: until that request the window is unlimited, so the sample includes the longest queue.

These are three rebuilds of 1.5 GiB beside 20,000 ops/s for each variant, in rotating order on an idle guest. These prototypes did not need requests in the interval, and the last two took the first sample as the baseline.

| Variant | MiB/s | Write p99, ms |
|---|---|---|
| 405c2df | 54, 61, 62 | 61, 117, 24 |
| The slow start | 183, 107, 141 | 65, 219, 110 |
| The rate times 25 ms | 167, 230, 229 | 240, 29, 46 |
| **That, and requests count** | 311, 265, 171 | 85, 102, 311 |
| That, with 50 ms | 219, 324, 228 | 154, 64, 112 |

The window now passes 4 MiB after about 1 s, of which half is peering; in the run with 171 MiB/s, steps took 28 ms and it needed 3 s. Where a step and its sync take over 25 ms, the start is as slow as before.
[The results](results-density.md) have the final runs. The simulator compared 862ef16a with d0312ad0, on three seeds:

| `--fault destroy` | Last, s, before | After | Worst second's write p99, ms, before | After |
|---|---|---|---|---|
| 20 Mbit/s, as above | 6.45, 6.50, 5.95 | 5.50, 5.80, 6.15 | 282, 334, 415 | 296, 262, 339 |
| 400 Mbit/s, one of 15 nodes, 12,000 objects of 64 KiB | 0.70, 0.75, 0.70 | 0.60, 0.60, 0.60 | 16, 27, 18 | 57, 39, 57 |

## Marking a rack out

A rack that is down is marked out after three times `out_timeout`, in one epoch, if the nodes that remain would stay under 80% full. A new leader has no report from the absent nodes, so it scales the
others' usage by weight. The rack has its own timer, which is not replicated. Slowing the nodes' replicated timers instead would have marked out the rest of a rack as soon as its first node booted.

## Estimating the rest

A receiver knows which sequence numbers it lacks, but not their size. Extrapolating from its pages alone is far too high when old objects have been deleted, so each page also carries the size of the holder's
replica, and the difference bounds the estimate.
