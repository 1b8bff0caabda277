# Results: slow machines, hot objects and starting clients

Rows with f7fe4ca6 ran on one idle machine with 32 AMD EPYC cores and tmpfs; [slow-nodes.md](../docs/slow-nodes.md#measured-effect) and
[hot-objects.md](../docs/hot-objects.md#measured-effect) have the methods. Setup F is that of [many-machines.md](../docs/many-machines.md#results).

| Figure | Required | Measured | 0.4 | Commit | State |
|---|---|---|---|---|---|
| Uncached `video` on setup F within the flap SLO | 800,000 ops/s | 2 of 2 runs, with 3 to 4% steal | 1 of 1 | 4bda95b0 | Met |
| The same with 8 to 19% steal | | 0 of 3 | 1 of 3 | 476eca68 | **Missed**, not repeated |
| The goal's 50,000 clients, on 1,050 nodes at 800,000 ops/s | Goal | Read p99 8.5 s, 0.37% failed | 0.93% failed | 4cce3541 | **Missed** |
| Fixed slow set: write p99 over the healthy one | 2 | 1.03, 1.07, 1.00 | 5.38, 7.10 | f7fe4ca6 | Met |
| Its read p99 | 2 | 1.06, 1.01, 0.99 | 2.13, 2.39 | | Met |
| Moving slow set: write p99 | 3 | 2.03, 2.89, 1.97 | 5.64, 5.50 | | Met |
| Its read p99 | 3 | 1.42, 1.53, 1.37 | 2.15, 2.30 | | Met |
| Live segment at 120%: reads over the members' links | 110% | 124, 121, 123% | Not repeated | | Met |
| At 200% | 110% | 201, 195, 205% | | | Met |
| Bytes that the members send per byte read | 1.1 | 0.02 to 0.03, and no read was hedged or repeated | | | Met |
| Read p99 in the first 5 s of 20,000 clients on setup F, ms | 500 | 160, 123 | 1,507 | 4bda95b0 | Met |
| The same on one machine, with 60 nodes at 100,000 ops/s | | 1,442, 1,212, 1,147 | 2,228, 1,950, 1,966 | f7fe4ca6 | Above 500 |
| P9 on 4,000 unused seeds with 12 lasting faults | No miss | 1 miss in at least 2,488 seeds; the rest were not run | | ac5d380b | **Missed** |
| The seven overload reproductions | Pass | Passed, once each, on a busy machine | | ac5d380b | Met |

The third run of 0.4 with slow nodes had over 3% of real steal in its healthy phase, and gave 3.03 and 3.84. In the reproduction with large reads, the
busy machine lowered the calibration, so twice that rate was no overload.

## What stands in the way

**P9.** The seeds start at 7740000. The client's [redesign](attempt-policy.md) and [CLIENT-50](bugs/CLIENT-50.md) removed the misses that were traced to the client.

| Seed | Cause |
|---|---|
| 7741479 | A peering window of 1, and 500 ms disk writes. Scripted with 32 pgs, that window takes 7.0 s and the default 3.0 s. With 512 pgs the defaults miss too: 10.0 s ([SVC-35](bugs/SVC-35.md)). |
| 7742493 | No livelock: it exceeded the simulator's 120 s of CPU time, but [passed in 64 s](bugs/SVC-1.md#a-long-run) when repeated. |

An earlier commit, dd961bf7, also missed the bound by 40 ms in seed 41000429 of `--coded --splits`. A restart, an election and broken links coincided, and the leader
marked an isolated node down only after 3.7 s. That step is not shortened; [SVC-36](bugs/SVC-36.md) scripts a similar sequence. At ac5d380b the seed [misses differently](bugs/SVC-1.md#a-shed-put-beside-a-slow-disk).

**Steal on setup F.** The overall p99 is that of the few client machines with the most steal; the median machine had 36 and 52 ms in two of those three runs
([measurement](where-the-time-goes.md#earlier-latencies-at-full-size), [redesign](slow-nodes.md#one-threshold)).

**Starting clients on one machine.** All clients share 16 cores there, and the nodes 13. The median read took 1 to 10 ms. The tail was not profiled.

**A client thread without CPU time** ([SVC-4](bugs/SVC-4.md)). At 150,000 puts a second from one thread on a busy machine, it completed 14,200 a second against 27,800
with 0.4, in one run each. Goodput fell to almost nothing once the backlog reached its deadline, and the profile then shows mostly timers and resumed operations.

## Items that are not built

| Item | State |
|---|---|
| The list of up to 128 nodes in each reply | It remains for links with a queue; [16 were too few](slow-nodes.md#wrong-guesses). |
| A successor that is prepared before a planned change | It [peers at once instead](handover.md), and never waits for a slow member. |
| SVC-4, SVC-5 and SVC-7 | Narrowed; each keeps an expected failure. |
