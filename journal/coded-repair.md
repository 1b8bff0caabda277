# Repairing and encoding beside clients

## Problem

Erasure coding required a foreground p99 of at most 1.5 times that without encoding or repair, and a rack's repair within twice its least time.
The read p99 during a conversion was 2.2 times that before it, and no rack had been repaired under load.

The figures of the next two sections are simulated, by `CodingLoad` and `RackRepairLoad` of `load_test`, on links of 6 or 12 MB/s. One shard of a 1 MiB record takes 21 ms on the slower
link, so these tests show queues that fast links hide.

## Encoding

**Wrong guess: that the encoder caused the factor of 2.2.** With the pool fully coded and encoding suspended, the read p99 was 166 ms, against 81 ms for
replicas and about 150 ms during the conversion. A member receives 7/8 of a record before it sends it, so a coded get crosses a slow link twice.

The encoder had a cost of its own, which records of 256 KiB hid. A second test converts records of 1 MiB, while clients use objects that are too small to be coded.
A step wrote all eleven shards at once, and the pacer could only pause after that burst. Now a step has only its share of the pacer's window in flight.

| Shards in flight | Read p99 over that before | Write p99 over that before | Encoded after, s |
|---|---|---|---|
| All | 3.2 | 3.7 | 18 |
| The window's share, and at least two | 1.21 | 1.94 | 17 |
| **The window's share, and at least one;** three seeds | 1.16, 1.26, 1.35 | 1.56, 1.29, 1.24 | 18, 19, 19 |

## Repair

A rack of two nodes is destroyed among 30, with 6,000 records of 256 KiB in 512 pgs, under 30 operations a second. The least time is 7.8 s: k+1 shards for
each lost one, received evenly by the other nodes. The clients take another eighth of the links, which it does not count.

| Variant | Half, s | 90%, s | Last, s | Read p99 over that before |
|---|---|---|---|---|
| Only primaries reconstruct | 9.0 | 16.5 | 26.5 | 2.4 |
| **Each holder of the pg takes the next record when it is free** | 9.0 | 15.5 | 19.5 | 2.7 |
| That, and a step fetches only its share of the pacer's window | 9.5 | 16.0 | 19.0 | 2.5 |
| That, and gets report each shard's latency to the pacer | | | 18.5, 19.0 | 3.0, 2.8 |
| Instead, the pacer's policy for encoding | | | 46 | 0.9 |
| Instead, the pacer's window fixed at 256 KiB | | | 24 | 1.2 |
| Instead, a window of shard reads that allows 25 ms of queue | | | 18.0 | 1.9 |
| **The same with 12 ms;** three seeds | | | 19, 19, 20 | 1.13, 1.77, 1.42 |

- The primary with the most affected pgs had ended last. A node holds eleven times as many slots as it leads pgs, so the holders' shares are nearly even, and a slow
  holder takes fewer records. Without clients, one node's repair fell from 1.8 to 1.4 times its least.
- A holder's write is no new step of [the protocol](shard-protocol.md): it is verified by its hash, and the model has delayed writes. After any failure the primary
  repeats the record itself, and only that path writes a placeholder.
- The pacer's window grew throughout, because a step is late only at twice its usual duration. That gained a fifth of the time for more than twice the p99, since a
  get waits for the longest of eight queues. The window of shard reads steers by the delay of one shard.
- Gets first asked the new holder of a moving slot, which lacked the shard in a fifth of them. They now prefer parity.

**Under load the repair takes 2.5 times its least, and one seed of three misses the p99;** about 400 reads decide each. The write p99 is 1.4 to 1.5 times that before.
On links with one queue the two aims conflict: the repair averages 41% of each link here, and no variant that was faster kept the p99.

### What bounds it

At dd961bf7, with a baseline of two minutes, the read p99 before the repair is 231 to 242 ms. The short baseline above had flattered the ratio. With the rack down and no repair it is 219 to 253 ms,
so decoding costs nothing. These are three seeds, and the times now count pgs.

| Variant | Half, s | 90%, s | Last, s | Read p99 during it, ms |
|---|---|---|---|---|
| **Unchanged** | 10.5, 10, 10 | 16, 16, 15.5 | 19, 18, 18 | 542, 450, 540 |
| A primary repairs 8 pgs at a time, instead of 4 | 12, 12, 11.5 | 16, 16.5, 16 | 17.5, 19, 17.5 | 437, 730, 650 |
| That, and the pacer's window grows twice as fast | 11.5, 11.5, 11.5 | 16, 16, 16 | 17.5, 17, 17 | 479, 519, 638 |
| That, and shard reads allow 6 ms of queue | 12, 12, 11.5 | 16.5, 16.5, 16 | 18, 18, 17.5 | 520, 577, 810 |

In one trace, shard reads took a quarter to a third of the links for the first 4 s, while the pacer's window grew. They then took half until 13 s, and a third while the last pgs finished.
Twice the least time needs half of each link from start to end, beside the clients' eighth, and that load already doubles the p99 of a single queue. No variant gained more than 7%, so none was kept.
Meeting both figures needs a lower priority for the repair's packets, or a code that reads fewer shards. Neither was tried; this kernel has no fair queue to test the first.

**Wrong guess:** that the simulator overstates the queues. On [real processes](../docs/performance.md#repair-on-slow-links) the read p99 rises 4 to 6 times. Why that exceeds the simulated 2.2 is not known;
the keys are skewed there, and compaction was still freeing the replicas.

### Clients yielded to the repair

`RackRepairLoad` exceeded its bound of twice the p99 for half of the seeds. **Wrong guess:** that its slowest gets met the longest queues. A log of each get showed fetches of 100 to 300 ms inside gets of 400 to 850 ms,
which came in series from one client. That client took the repair's queues for an overload, shrank its window to one request, and queued its own gets. The repair took the capacity that it left.

A member that is repairing now reports up to 150 ms of a fetch in the reply, as it does a wait for overdue holders, and clients subtract that. A longer delay still shrinks their windows.
The pacer loses those samples too, but they were one in nine of its reads, beside the holders', and could not shrink its window.

| Variant | Seeds that fail | Read p99 over that before: median (highest) | Last, s |
|---|---|---|---|
| Before | 6 of 12 | 1.87 (2.73) | 19 to 22.5 |
| At least two shard reads in flight, instead of three | 0 of 12 | 1.60 (1.94) | 19.5 to 22.5 |
| That, and 6 ms of queue | 3 of 12 | 1.57 (2.48) | 21 to 23.5 |
| That with 12 ms, and 8 pgs at a time | 1 of 10 | 1.53 (3.41) | 20.5 to 23 |
| At least one shard read | 12 of 12, by the time | 1.46 (1.84) | 24 to 27 |
| Report up to 100 ms, after the first 40 | 2 of 10 | 1.17 (2.38) | 18.5 to 24 |
| **Report up to 150 ms;** the prototype, then 896b8247 | 0 of 10, 1 of 8 | 1.33 (1.59), 1.27 (2.35) | 18 to 21 |

The bounds are 2 and 23.4 s. Four gets decide each p99, so a change of the code can still fail the test. The real processes were not measured again.

## Real processes, beside Ceph

`python3 -m benchmarks.data_path.erasure_comparison SYSTEM --objects 2000`, one run each, on a machine that was also compiling, with a load of 40 to 70 on 32 cores.
**Only the space is reliable,** and [performance.md](../docs/performance.md#erasure-coding) has later runs. Ceph's counts its data blocks, without its database; Reckon's counts every file.

| 8+3 on 26 nodes, objects of 1 MiB | Ceph 16.2 | Reckon | Reckon 3a5d03f2 |
|---|---|---|---|
| Disk bytes per byte | 1.38 | 1.55 | 1.57 |
| Node CPU for each of 4 concurrent gets from the disk, ms | 8.1 | 4.7 | 4.6 |
| Their p99, ms | 31 | 21 | 23 |
| Repair of a rack with 212 MiB, s | 28 | 3.5 | 3.5 |
| Its least time on the shared disk, s | 0.43 | 0.51 | 0.45 |

A repair this small shows no gain from the changes above. With 64 concurrent gets, the page cache served two thirds of Reckon's bytes despite the eviction, so those runs are omitted.

## The CPU time of a coded get

A second profile, of 12 nodes at 300 uncached gets of 700 kB a second, was as flat as [the first](coded-reads.md#where-the-time-goes). Context switches and wake-ups take 25%,
sends 19%, the submission of direct reads 11%, and joining the shards less than 5%. No change to one function would gain a tenth, so none was made. Fewer calls need a smaller k or another layout.
