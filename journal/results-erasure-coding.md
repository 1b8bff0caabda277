# Results: erasure coding

[performance.md](../docs/performance.md#erasure-coding) has the runs on one machine, and [many-machines.md](../docs/many-machines.md#results) those on setup F. 405c2df has no coding.

| Figure | Required | Measured | Commit | State |
|---|---|---|---|---|
| Live bytes per byte, 8+3 | 1.6 | 1.56, one run with 4.3% not yet coded | 0edbab0f | Met |
| The same, 7+5 over three zones | 1.9 | 1.87, one run | 0edbab0f | Met |
| Disk use of cold data over its live bytes | 1.15 | 1.12, 1.12, 1.10 | 4cce3541 | Met |
| Coded `video-real` on F while a rack flaps | 10,000 ops/s within its SLO | Read p99 127 ms, write 205 ms; one run | 4cce3541 | Met, but only 90 to 78% coded |
| Write p99 during encoding, over that before | 1.5 | 1.3, 1.2, 1.3 | 4cce3541 | Met |
| Read p99 during encoding | 1.5 | 1.6, 1.9, 1.8 | 4cce3541 | **Missed** |
| Read p99 during a repair, slow links | 1.5 | 5.6, 3.8, 6.4 | 4cce3541 | **Missed** |
| Write p99 | 1.5 | 3.5, 2.7, 5.7 | 4cce3541 | **Missed** |
| Repair of a rack over its least time, slow links | 2 | 2.1, 2.8, 3.0 | 4cce3541 | **Missed** |
| The same on F | 2 | 10 s for 6.8 GB, one run; the least time was not counted | 4cce3541 | Not shown |
| Shards moved by a rack flap | 0 | 0 in `SlotRepair.FlapsMoveAndListNoShard`; not counted on real processes | | Met in simulation |
| Encoding keeps up with the writes | | 53 to 69 MiB/s on slow links, for about 2 written; on F, the coded share fell from 90 to 78% while a rack flapped | 4cce3541 | Met without a flap |

Beside Ceph, Reckon takes a tenth more space, and repairs a rack in an eighth of the time. Its saturated rate of gets was lower in all three runs, and their p99 too.

## What stands in the way

- **Reads during encoding.** Once the pool is coded and the encoder is suspended, the read p99 is 90, 98 and 107 ms, against 98, 94 and 96 during the encoding. The rise is the cost of a coded get,
  which crosses a slow link twice. Replicated reads rise 1.2 times beside the encoder, in simulation.
- **Repair.** The two figures conflict on a link with one queue: twice the least time takes half of each link, and that load doubles the p99. After [the redesign](coded-repair.md#repair), which spread the
  work over the holders and paced single shards, [three more variants](coded-repair.md#what-bounds-it) gained at most 7%. The real p99 is worse than the simulated one, for no known reason.

## Fault checks

| Check | Result |
|---|---|
| 16,700 coded seeds, four fifths with splits and three fifths with deployment faults; a quarter of all seeds have zones | No loss, wrong answer or leak. Five refusals of `node lost`, since fixed ([OPS-82](bugs/OPS-82.md)). Three misses of P9 before [CLIENT-50](bugs/CLIENT-50.md) was fixed. |
| About 50 further seeds at 4cce3541 | `--seed 41016721 --lasting-faults 1 --coded --splits` misses P9 ([CLIENT-52](bugs/CLIENT-52.md)). |
| Eight mutations of `pg reset`, the collection and the survey | All detected |
| `test_random_faults_lose_and_leak_no_shard`, 6 seeds of 3 rounds | Passed |
| Six campaigns on 12 real nodes that destroy a coded pg's members, mostly during a split, reset it, and inject zone and random faults | Four ended with every other object intact and exactly its shards. Two stopped at a pg that cannot be reset ([OPS-83](bugs/OPS-83.md)). The script is not in the repository. |

All four steps of the work are built.
