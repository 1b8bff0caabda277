# Slow nodes leave the replica sets

## Problem

At full size, release 0.4 met the SLO at a quarter of the limit with 44% of the cores idle
([where-the-time-goes.md](where-the-time-goes.md)). A tenth of the machines ran at about half speed, and every put waits for the
slowest of three. Reads already avoided those machines ([slow-machines.md](slow-machines.md)). The only remedy for writes was to mark
a working node down.

## The flag

| Option | Result |
|---|---|
| Move only the primary role | Insufficient: at healthy primaries, 3.3 to 3.8% of the writes still took over 50 ms. |
| Drain the node | Restores the p99, but copied 150 MB in 20 s when the slow set moved. |
| Mark it down | Its data counts as absent, so some pgs block, which needed a scan for dispensable nodes. |
| A flag that placement treats as down, and everything else as up (kept) | That scan is gone. |

Placement makes no exception for a slow node that a pool needs, because clients of 0.4 must compute the same sets: on the wire the
node is down. The monitors instead clear such flags in the epoch of the change that causes the need.

## The signal

The heartbeat's median timer delay hides bursts. A timer now samples whether the loop would wait for over 5 ms. Ordinary steal comes in
shorter bursts: on virtual machines with 6 to 10% of it and spare cores, the median node reported 0%, and the marked ones 14 to 30%.

The real runs used 50 nodes on tmpfs, five on each of ten cores of an AMD EPYC, with 30,000 `video` operations a second from 2,000
clients. SIGSTOP took 10% of each core in bursts of 3 ms, and 50% of one in bursts of 25 ms. The window was 10 s, and the moving set
moved at its start. Both cases ran at once on 16 cores each, alternately for both commits. No operation failed, and no node was marked down.

| p99 over the healthy p99 | 405c2df | eed03ff4 |
|---|---|---|
| Fixed set, writes | 4.74, 5.46, 5.26 | 1.03, 1.05, 1.09 |
| Fixed set, reads | 1.42, 2.30, 2.33 | 1.02, 1.04, 1.05 |
| Moving set, writes | 7.30, 5.19, 6.44 | 2.68, 1.77, 1.48 |
| Moving set, reads | 2.19, 2.22, 2.44 | 1.85, 1.45, 1.26 |

The healthy write p99 was 18 to 21 ms. In two moving runs only the second of the move was slow, which is the time for detection. In the
first, all ten seconds were, so some node was probably not marked; the run kept no log. A simulated form is `reckon_flap_simulator --separate --nodes 50
--racks 10 --pgs 2048 --clients 200 --rate 10000 --steal 0.1 --steal-ms 6 --sync-ms 2 --fault slow`. At 22b436b8 its write p99 was 8 ms, as
without a fault, 67 ms with `--max-slow-percent 0`, and 24 ms with `--fault moving-slow`.

## Wrong guesses

- **"A threshold relative to the median is safe under any load."** On 15 virtual machines with four nodes and four cores each, 15% idle, the
  first version had a read and write p99 of 262 and 557 ms, against 102 and 311 ms for 0.4 (with half the steal). Load itself stalled the nodes. A marked
  node looked recovered, its load made the next one slow, and the median rose from 7 to 28% with a fifth of the nodes marked. A slow node then needed four times
  the median, the limit shrank near saturation, and no node replaced another there. One seed of `--separate --machine-nodes 4 --machine-cores 2 --nodes 60 --racks 15
  --pgs 1024 --clients 40 --slowdown 30 --steal 0.12 --steal-ms 10 --sync-ms 5 --warmup 10 --duration 40 --fault kill` gives the table below.
  On virtual machines that correction [came too late](#bursts).

  | Read / write p99, ms | No flags | First version | That correction |
  |---|---|---|---|
  | `--rate 9500` | 116 / 929 | 117 / 802 | 108 / 840 |
  | `--rate 10500` | 154 / 1,512 | 342 / 1,026 | 136 / 1,106 |

- **"Any log write is traffic."** Peering alone then marked nodes of a starting cluster, which did not converge.
- **"A node returns after a period without one bad report."** Noise restarts that period for ever, so bad time is now subtracted. An idle cluster's
  median is also lower than a slow node's own share, because a busy loop meets more steal; 12 of 6,300 seeds never converged.
- **"A slow holder can stay for ever."** A model reviewer showed that its pgs then collect no chunks. Substitutes now copy after an hour.
- **"The reply's list can shrink to 16 nodes."** `HotKeys.MachinesThatSaturate*` then had 777 to 5,553 failures. The limit is still 128, but nodes whose
  lateness is explained by stalls are omitted.
- **"A queue on the link can set the flag too."** The rule was a link delay above 100 ms and twice the median, for 1 s, at less than the median work. In
  the closed loop of [SVC-4](bugs/SVC-4.md) it marked nodes 22 times where four were slow, and 160 calls still failed. It is not in the product.

## Bursts

On 150 virtual machines near saturation, the leader marked 75 to 145 nodes in the first 10 s of each load, at 20 to 40% stalls. The median was then 1 to 6%, and its
moving mean lower still. Once settled, the median was 7 to 11% and the upper quartile 11 to 17%, so those nodes had been no outliers. They returned at two a second,
and meanwhile a machine with 49 to 68% could not be marked.

| Option | Result |
|---|---|
| Read steal from `/proc/stat` | Not built. It misses a noisy neighbor in the same kernel, and falls with the load as the stalls do. |
| Limit by the machines' idle time | Not built. It stayed at 1.0 to 1.1 cores of four while the median latency doubled, so it says nothing near saturation. |
| Limit the rate of marking | Not built. A moving set of slow nodes needs a tenth of the nodes within a second. |
| Take the pressure from the upper quartile of the healthy nodes, without delay | [Two fifths fewer markings](where-the-time-goes.md#does-a-limit-that-follows-the-upper-quartile-stop-the-marking-in-bursts). Surplus nodes return faster in a large cluster, and are chosen by their stalls when they had load. |

The next machines were faster, and showed the opposite case. The median stayed at 0 to 2%, so there was no pressure, and bursts of steal with 17 to 30% stalls filled the limit and
then replaced each other: up to 263 markings in 45 s. The margin then grew from 20 to 32 points as the limit fills.
The simulated fixed and moving sets above kept their write p99 of 8 and 24 ms. At full size, one run then had 123 markings and 264 epochs, so the churn remained.

On real processes, the moving set then missed its target of 3. These are write p99 over the healthy one, with the first table's setup but a window of 20 s, in which the set moves every 10 s.

| Alternating with | That commit | de48d0ea |
|---|---|---|
| 405c2df | 5.95, 6.07, 5.58 | 8.76, 7.47, 4.26 |
| 77e3505f | 2.11, 6.68, 2.57 | 4.29, 6.56, 3.68 |

Nodes that are down also counted toward the limit, because a zone failure had marked 62 nodes in 3 s. With that rule no node could be marked while a zone was down. In the next two zone
failures, about 2,000 operations failed instead of none, and a machine that lost 2.6 cores kept its pgs. Those machines had more steal, so the cause is not proved, but the rule was removed.

## One threshold

**Wrong guess:** that the growing margin caused that miss. The leader's log showed the limit instead. With one group marked, the other nodes had 4 to 7% stalls, which counted as pressure and
lowered the limit to two or three nodes. In six runs, at most three of the second group's five nodes were marked, 10 s after the first, and hardly any of the third group. Those runs stayed slow throughout.

The pressure, the upper quartile, the spread, the moving means and the growing margin are gone. A node leaves at 33% stalls and four times the median. It returns after its period, or after an eighth of it
if its stalls had outlasted its load or the limit is reached. The constant separates the real bursts (17 to 30%) from the slow machines (49 to 68%), and the ratio is the feedback near saturation.

| Option | Result |
|---|---|
| A threshold of 25% | In the simulator's moving set, write p99 was 212 and 226 ms, against 250 and 183. It would mark the bursts. |
| Return early above half of the limit | 162 and 178 ms, since the second move then meets a cluster with more capacity. Not kept: real slow machines look healthy without load, and would cycle. |
| Return early if the stalls had continued without load (kept) | Has that effect on a moving set only. |
| Withhold the lease from 25% on | Not built. It saves 0.25 s, but every burst would delay its node's reads. |

Before that early return, the two real runs without hypervisor steal had write p99 ratios of 3.26 and 3.20, with every slow node marked in about 1 s. The second move was the worse one, with a median of 8 to 11%.
In the saturated simulation above, read and write p99 were 107 and 935 ms at `--rate 9500`, against 105 and 862 just before, and 197 and 1,175 ms at 10,500, against 190 and 1,460.
At full size and with little steal, two `video` runs of 4bda95b0 had 20 and 24 markings.

**Is 33% too high?** With the early return, the moving set [meets its target](../docs/slow-nodes.md#measured-effect). Nodes that are stopped for only 30% of the time
raised the write p99 by 4%, so the threshold stays.

## The cost of the samples

One get made a node sample every 10 ms for 5 s. On 300 nodes with 11 gets a second each, those wake-ups were [70% of the CPU time above idle](listing-cost.md#waking-a-node). A node now samples that often only if it is
3% busy or has had a stall within about 70 samples, so a nearly idle one detects stalls a few samples of 107 ms later. That interval was 100 ms, which could miss every stall of a cgroup's CPU quota.

With that change on 8580bb6a, `HotKeys.MachinesThatSaturate*` failed: the rack's second failure caused congestion for 6 s. No loop stalls in that test, so the change had only reordered its random draws.
Five other seeds passed, as did six without the change, and the test passed on 3db7c984. The cause of that congestion was not traced.

## Costs

A repaired disk returns after 30 s instead of 2 to 5 s. A disk with only a bandwidth limit still returns and slows the writes again, at doubling
intervals. Before `finalize`, slow disks in several racks count as overload and stay up.
