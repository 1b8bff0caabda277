# The layout of coded records, and which holders a read asks

## The problem

Three replicas store 2 PB in 6 PB. An 8+3 code needs about half of that, but most reads would then
be coded, on clusters in which a tenth of the machines are slow and a rack can be down. Two layouts
were candidates:

- **Shards per record.** Each stored record of at least 256 KiB becomes k+m shards. A shard lives
  exactly as long as its version.
- **Packed stripes.** Many records fill the k data columns of a stripe. A read needs one holder, or
  the same byte range of k others. Deletions leave holes, so stripes need their own collector.

A queueing model of 600 nodes had ranked them, and nothing had been measured.

## Method

`benchmarks/erasure/coded_read_benchmark DIRECTORY --faults --rates 800 2400` runs 30 node processes
in 15 racks on one machine with 32 vCPUs (AMD EPYC) and one virtual disk. They use the production TLS
transport, io_uring direct reads, codec and read planner, but no store and no pg. A client sends an
open-loop get to a member that is not slow, and verifies every byte. For a coded record, the member
reads the locator from its disk, fetches and verifies the shards, and replies.

The 2,000 objects have the sizes of `video-real` and equal popularity. With `--faults`, one rack is
down, and three nodes run for 4 ms and are then stopped for 8, 20 or 36 ms. Each figure is the median
and range of three runs of 4 s. There are no puts, no index lookups and no client hedges, and the
host may cache the disk.

## Layouts

Commit d82b04d7. The host withheld 7 to 250 vCPU seconds from each of these runs, so only large differences count.

| 800 gets/s | Healthy: p99, ms | Node CPU per get, ms | Faults: p99, ms | Node CPU per get, ms | Disk reads per get | Bytes sent per byte |
|---|---|---|---|---|---|---|
| 3 replicas | 8.1 (7.7-12) | 0.95 | 9.6 (7.0-16) | 1.1 | 1.6 | 1.0 |
| Shards, chosen holders | 17 (15-17) | 3.4 | 41 (27-50) | 4.3 | 7.5 | 1.9 |
| Shards, only a hedge at 30 ms | | | 47 (37-50) | 4.2 | 7.6 | 2.0 |
| Shards, only a hedge at 5 ms | | | 23 (16-27) | 3.9 | 7.8 | 2.0 |
| Packed, avoids a slow holder | 12 (12-15) | 2.2 | 33 (25-33) | 4.2 | 3.3 | 3.0 |
| Packed, only a hedge at 150 ms | | | 35 (35-38) | 3.0 | 2.6 | 2.3 |

The last two columns are with faults. The model had predicted 1.6, 7.3 and 4.5 disk reads, and 1.0, 1.9
and 3.1 bytes, for the first, second and fifth row.

| 2,400 gets/s: p99 in ms, and failed gets of 9,600 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Healthy: replicas | 14 | 12 | 30 |
| Healthy: shards | 42 | 565 | 2,130; 67 |
| Healthy: packed | 17 | 23 | 39 |
| Faults: replicas | 31 | 27 | 12 |
| Faults: shards, chosen holders | 2,196; 157 | 1,638; 18 | 49 |
| Faults: shards, only a hedge at 30 ms | 141 | 2,359; 205 | 56 |
| Faults: shards, only a hedge at 5 ms | 1,393; 4 | 836; 8 | 91 |
| Faults: packed, avoids a slow holder | timeout; 1,373 | timeout; 2,629 | 71 |
| Faults: packed, only a hedge at 150 ms | timeout; 3,943 | timeout; 4,290 | 60 |

- Packed stripes are the cheaper layout on a healthy cluster, by a third of the CPU. With faults that
  advantage is gone, unless reads wait for slow holders.
- Both collapse when the machine is saturated, because hedges add load. For shards, the bytes sent rose
  by at most a fifth. For packed stripes they rose to 6 to 62 times the bytes delivered, and 14 to 45% of
  the gets failed.

**Shards per record stay.** Their cost hardly depends on faults, a hedge can add at most m/k to it, and they
need no second collector. The measurement does not show them to be faster than packed stripes, which the
model had claimed by a factor of two.

## Which holders to ask

The model expected that choosing k fast holders would more than halve the p99. It gained almost nothing
(41 against 47 ms), and an early hedge did better. The likely reason: with a rack down and a tenth of the nodes
slow, a few percent of the records have fewer than 8 fast holders, so these reads set the p99. They
waited for one chosen slow holder, while the hedge took the first of several.

Commit d64ed5f7, with faults; the host withheld at most 3.5 vCPU seconds from a run. All coded rows choose
fast holders first. The third row is the policy that took 41 ms above, so much of that figure was the host. Hedging
without the choice was not measured again.

| p99, ms | 800 gets/s | 2,400 gets/s |
|---|---|---|
| 3 replicas | 7.7 (7.4-7.9) | 11 (11-12) |
| Hedge at 1 s | 15 (13-18) | 68 (51-83) |
| Hedge at 30 ms | 15 (15-17) | 50 (36-266) |
| **Hedge at 30 ms, and at once for a slow holder** | **13 (13-15)** | **32 (31-34)** |
| Hedge at 5 ms, for at most a tenth of the reads | 14 (13-16) | 38 (36-40) |
| The same, and at once for a slow holder | 13 (13-14) | 55 (50-56) |

`ShardReadPlanner` therefore asks every holder at once if the fast ones are too few. That sent 1% more
bytes. The budget gained nothing here, but these runs never saturated the machine. The chosen rule is not
measured under overload, where a fixed hedge delay is known to add load: the reader should lengthen the delay
with its own queue delay, or hedge from a budget.

The same commit, with faults and 1,000 objects. The rows of shards use the third and the last policy above.

| | p99, ms | Node CPU per get, ms | Disk reads per get | Bytes sent per byte |
|---|---|---|---|---|
| Ranges of 64 KiB, 2,400/s: replicas | 1.4 (1.4-1.5) | 0.26 | 1.0 | 1.0 |
| Shards | 6.7 (4.4-15) | 0.75 | 2.2 | 3.1 |
| Shards, at once for a slow holder | 3.0 (2.9-3.1) | 0.70 | 2.2 | 3.0 |
| Packed, unverified | 2.1 (2.0-2.2) | 0.47 | 1.7 | 1.9 |
| Whole objects of 7+5, 800/s | 26 (17-28) | 2.9 | 6.6 | 1.9 |
| The same, at once for a slow holder | 12 (12-13) | 3.1 | 6.8 | 2.0 |

## The cost

**A coded get takes 3.3 ms of node CPU, and a replicated one 0.93:** 3.5 times as much, for 1.9 times the bytes.
The codec is a small part. On a record in the CPU's cache, `codec_benchmark` took these times per MiB:

| 8+3 | us |
|---|---|
| Encode, hash, and decode again through the parity | 394 (359-417) |
| Verify and join the data shards | 63 (52-67) |
| The same with 1 data shard missing | 110 (84-122) |
| The same with 3 missing | 166 (145-187) |

Packed stripes send as many bytes for 2.2 ms, so five more disk reads and calls cost about 1.2 ms. That time
is not profiled. A cluster whose nodes are limited by CPU may thus serve about a third as many coded gets as replicated ones. Expect to need a cache of decoded
records on the preferred member, or a higher minimum coded size.

## In the product

`python3 -m benchmarks.data_path.erasure_coding`, commit 0edbab0f, on an idle guest with 32 vCPUs and one virtual disk that 15 nodes share.
[performance.md](../docs/performance.md#erasure-coding) has its space and its healthy 8+3 runs. **An uncached coded get takes 3.0 times the node CPU of a
replicated one,** where the prototype took 3.5. No run had an error or a wrong reply.

The host withheld CPU time from most other runs, so each run stands alone, with the stolen time for each operation.

| Load | Replicated: p99 in ms; CPU in ms; stolen ms | Coded: the same |
|---|---|---|
| 7+5, 800 uncached gets/s | 8.5; 1.0; 0 | 15; 2.9; 0 |
| | 23; 1.5; 2.3 | 508; 8.6; 23 |
| | 22; 1.5; 2.0 | 414; 8.3; 20 |
| The same with a zone killed | 21; 1.4; 1.8 | 348; 7.9; 21 |
| | 19; 1.4; 1.9 | 15; 3.0; 0 |
| | 9.9; 1.2; 0 | 236; 4.7; 7.2 |
| 8+3, `video-real` at 3,000 ops/s with all caches | 319; 1.5; 3.0 | 2,621; 1.9; 0 |
| | 9.7; 1.3; 0 | 205; 3.4; 3.0 |
| | 51; 1.3; 0 | 137; 1.8; 0 |

- In the one quiet run, a missing zone cost nothing: 15 ms and 3.0 ms, as with all zones.
- With a skewed load and its writes, the cache of decoded records brings the CPU ratio to about 1.4. The p99 of that load is poor. Its first run
  followed the conversion at once, and compaction shares the disk, but we did not confirm that cause.
- Saturated by 128 uncached gets, the cluster served 1,748 (1,204-2,117) coded gets a second and 2,809 (2,566-3,267) replicated ones.

### Where the time goes

A profile of 12 nodes on a busy machine is flat. Sends take 17%, waits and wake-ups 15%, the submission of direct reads 12%, and TLS 5%. Joining the
shards takes 3%, and all checksums 3%. We had expected to gain by moving the codec off the event loop, but the cost is that of eight calls with
one disk read each. Only the join of 512 KiB or more runs on another thread, and a shard is hashed where it arrives, in a few microseconds.

### Two changes after those runs

Both are counts from 12 nodes on a busy machine, with 128 gets in flight for 5 s over 550 MiB, and no cache of decoded records. Neither is timed on an idle one.

| Change | Before | After |
|---|---|---|
| A member avoids an overdue holder for a second, but now only while at most m of the pg's holders are overdue. Shards read for each record, with the page cache evicted continually: | 10.3, 10.4 | 8.4, 8.1 |
| A holder reads a shard through the page cache from its second read on. MiB read from the disk: | 7,700-9,000 | 1,500 |

The first was a wrong guess. We took the adaptive hedge delay for enough protection against overload. But under general load most holders are
overdue at some time, the planner then found too few fast ones, and every get asked all eleven. That probably added to the p99 under stolen CPU time above.
Before the second, the holders' free memory cached no coded data at all.

## The format

| Choice | Alternative | Reason |
|---|---|---|
| Contiguous data shards | Interleaved blocks | A range reads one or two shards, and encoding copies no full data shard. |
| The whole shard is the unit of transfer | Slices of shards | The locator's hashes verify every byte that is returned or stored. A range of 64 KiB pays 3.0 bytes per byte for that, against 1.9. |
| A reconstruction is checked against its own shard hash | The content hash | It works for a range and for a repair, and hashes each byte once. |
| Cauchy matrix | ISA-L's `gf_gen_rs_matrix` | Its header warns that some sets of k shards are not decodable for large k and m. |

The first run of `codec_benchmark` took 1,300 us to encode and 290 to join, on a busy machine. Linking jemalloc, as
`reckon` does, and selecting XXH3's vector code at run time gave 190 and 39 there. The two were not measured apart.
