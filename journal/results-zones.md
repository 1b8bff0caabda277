# Results: zones and large repairs

[zones.md](../docs/zones.md#measurements) and [performance.md](../docs/performance.md#repair-on-slow-links) have the runs on one machine, and
[many-machines.md](../docs/many-machines.md#the-loss-of-a-zone) those on setup F.

| Figure | Required | Measured | Commit | State |
|---|---|---|---|---|
| The leader's zone is killed on F, then a node | No failure; stall 5 s; SLO after 10 s | 0; 4.3 s; 4 s, one run. An earlier commit stalled for 6.8 s. | 4cce3541 | Met |
| The same, cut off | The same | 0; 4.95 s; 3 s, one run | 4bda95b0 | Met |
| The same for 7+5 on one machine | No failed or wrong read | None in 5 runs cut off and 2 killed; the longest operation took 1.2 s | 4cce3541 | Met |
| The zone returns after 24 s: MiB copied for those written | Only what it missed | 36 for 38, 36 for 39, 37 for 38 | 4cce3541 | Met |
| Its read and write p99, ms | 100, 500 | 23, 31, 37; 141, 253, 316 | 4cce3541 | Met |
| After 10 minutes, the last 5 without a further node | The same | 310 for 187; 107 and 402 ms; one run, at a load of 130 on 32 cores | 4cce3541 | **Missed** |
| After 10 minutes, without a further failure | The same | 38 for 55; 28 and 152 ms; one run at 300 ops/s, at a load of 100 on 32 cores | 4cce3541 | Met |
| Reads that cross zones, on an idle machine | 10% | 0 in five runs, 0.11% in one | 4cce3541 | Met |
| Repair of a rack over its least time, slow links | 2; it was 2.6 to 6.5 | 2.0, 2.6, 2.5 | 4cce3541 | **Missed** |
| The same on F | 2 | 7 s against about 0.5, one run | 4cce3541 | **Missed** |

The run without a further failure was `zone-return kill --objects 100000 --rate 300 --duration 600` on 3 shared cores, with the kill and the restart of `other_node` removed from `measure_zone_return`.
The zone had 391 MiB. An object that is overwritten is copied once.

On an overloaded machine, 0 to 20% of the reads crossed zones, since clients leave a slow replica.

| Repair | Half, s | 90%, s | Last, s |
|---|---|---|---|
| A rack on slow links, by pgs; medians | 8.8 | 10.8 | 13.0 |
| A rack on F, by machines | 6 | 6 | 7 |
| The zone's return after 10 minutes, by pgs | 1.2 | 1.8 | 1.8 |
| The same after a further failure, at a higher write rate | 6.8 | 11.3 | 11.9 |

## What stands in the way

- **Slow links.** The node with the largest share needs 7.3 s on its link, against a mean of 5.3, and the pacer leaves part of each link to the clients. In simulation, four times as many pgs
  bring the repair from 2.5 to 1.9 times its least ([the pacer's redesign](repair-pacing.md#more-pgs)).
- **Setup F.** That repair had 10.6 GB, and ended about when the pacer's window has grown, which takes 5 s. The read p99 rose by about a tenth. A long repair was not measured.
- **The long absence with a further failure.** The cause of the excess is not confirmed. A pg that also loses the further node has one holder left, so its substitutes copy the history, and the absent zone's store can then be released.
  That concerns a sixth of the pgs, with 195 MiB, and the excess is 123.

## Not built

- The targets of a repair are not balanced. That needs exceptions for single pgs in the map.
- `pg reset` cannot reopen a pg that loses its history during a move ([OPS-83](bugs/OPS-83.md)).
