# Small requests behind large ones

## Problem

"Large transfers do not hold up small requests" rested on a separate connection for large puts and
chunks, and had been checked with one stream on an otherwise idle cluster. Under saturation it was
false. `benchmarks/data_path/interference.py` keeps 96 MiB in flight from six clients, and times
4 KiB requests from one of them and from a seventh. The figures are single runs of 2 s on a 32-vCPU
Zen 5 guest whose six nodes share one disk of about 900 MiB/s. "Before" is the same build with the
transfer threads, the repeated get and the window disabled. An idle cluster takes 0.23 / 0.44 ms for a
get and 0.9 / 1.6 ms for a put.

| Load | | MiB/s | Other client's get, p50 / p99 ms | Its put | Same client's get | Its put |
|---|---|---|---|---|---|---|
| 1 MiB get | Before | 3,828 | 1.4 / 4.4 | 6.9 / 14 | 6.9 / **85** | 30 / 75 |
| | After | 8,981 | 0.8 / 4.8 | 4.7 / 53 | 2.7 / 10 | 7.4 / 68 |
| 1 MiB put | Before | 309 | 0.5 / 4.4 | **340 / 394** | 0.5 / 6.7 | **246 / 362** |
| | After | 298 | 0.4 / 1.7 | 41 / 90 | 0.4 / 4.4 | 38 / 90 |
| 64 MiB get | After | 6,204 | 0.4 / 1.8 | 2.0 / 11 | 0.4 / 5.6 | 2.2 / 18 |
| 64 MiB put | After | 414 | 0.3 / 2.8 | 25 / 58 | 0.3 / 3.1 | 25 / 55 |

## Large replies on the data connection

A client does not know an object's size, so every get of up to 1 MiB used the data connection.

| Option | Assessment |
|---|---|
| Split frames, and let small ones overtake | Not built. Megabytes still wait in the two socket buffers, and backpressure still stops the node from reading the small request. |
| Read the first 128 KiB, then the rest | Not built. Two disk reads, a copy, and a retry if the version changes. |
| Always repeat a large get on the bulk connection | Not built. The typical production client has one request per node, and would pay a round trip and a second connection for nothing. |
| Repeat it only if the data connection has other requests (chosen) | The node answers the first request from the record's header. A small reply waits for about one large one. |

The repeated get also has the bulk hedge delay. On the data connection, a queue of large replies
passed the 25 ms delay and caused hedges that read the same megabyte twice.

## Large entries in the log

The log is written in order, so a small put waits for everything that three primaries have appended:
96 MiB times three replicas is 330 ms of this disk. Large puts also used up the admission limit
of 64 MiB that small ones shared.

A second log for large entries would not help while both share the device's queue, and entries of one
pg commit in order. So the excess waits before it gets a sequence number, in `BulkWriteWindow`. A
fixed window is too small for a fast disk or too large for a slow one; it follows the commit
latency, which includes the queues of the other members. A write that takes eight times the target
leaves the window, or two puts to a pg with a dead member would block all the primary's others.

The remaining 41 ms is the minimum window: 2 MiB from each of six primaries, three times, on one
disk. With a disk for each node the 20 ms target should apply; that was not measured.

## Limits

- Checksums and the copy into the log's buffer still run on the loop.
- The primary's window is first come, first served, so it does not share bandwidth fairly by client.
- A pg's appends change their connection only when it is idle, so a busy pg can send large entries
  on the data connection between two nodes. The window bounds them.

## A closed loop collects at one primary

96 puts of 1 MiB were in flight on six nodes that share one disk, in three alternating runs of 3 s.

| Window | Puts/s | p50 / p99, ms | Small put's p99, ms |
|---|---|---|---|
| Target of 20 ms, at least 2 MiB | 883, 643, 694 | 44 / 672, 61 / 512, 81 / 426 | 84, 65, 54 |
| 8 ms and 1/16 of the queue delay, at least 1 MiB (chosen) | 848, 704, 741 | 114 / 223, 135 / 311, 129 / 229 | 55, 36, 40 |
| The same with 1/4 | 812, 709, 723 | 114 / 229, 133 / 223, 131 / 242 | |
| 5 ms and 1/32, with segments created early | 3 to 8% below the chosen one | | 35, 38, 34 |
| At least 64 MiB | 660, 646, 683 | 133 / 348, 129 / 422, 172 / 287 | |

We then capped the target at 20 ms, to protect small puts. That removed the effect on a slow disk: over
20 s, at 300 puts/s, the p50 was 100 to 160 ms and the p99 about 2,100 ms. A window that is at least a
fraction of the queued bytes restores it. Two alternating runs of 5 to 6 s on a Zen 3 guest:

| Fraction | Puts/s | p50 / p99, ms | Small put beside them, p50 / p99, ms |
|---|---|---|---|
| None | 436, 433 | 135 / 1,753, 139 / 1,147 | 19 / 61, 18 / 66 |
| 1/16 | 433, 748 | 154 / 901, 143 / 438 | 19 / 94, 22 / 104 |
| 1/8 | 431, 442 | 166 / 811, 141 / 770 | 20 / 120, 21 / 131 |

The two goals conflict, and the small put has an SLO. We built a variant that uses 1/8 only while one key
is active and the primary has had no small write for 10 s. It is not in release 0.3. Small puts that reach
only some primaries could still see the last row, because the others do not know of them.

Beside six fio writers of 1 MiB, a durable 4 KiB write took 1.7 ms at the median and 15 ms at p99. The
minimum window puts three times as many bytes on the shared disk, so a p99 of 25 ms needs small entries
to overtake large ones in the log and between the nodes. That was not built.

Letting them overtake in the log alone would not lower the p99. With 12 large puts in flight on 256 pgs, about 5% of the small puts follow
one in their own pg, and commit after it. The large data would have to reach every member's disk before its entry gets a sequence number.
Even then, a put waits for the slowest of three writes whose p99 is 15 ms.

## The window on a disk with slow syncs

The target latency is at least twice the lowest latency. Group commit alone nearly doubles the latency, so on a disk
with slow syncs the window stays near its minimum, and the batches stay small. In a model of six logs with syncs of
10 ms and 1 GB/s, a factor of 2, 3, 4 and 6 used 16, 32, 47 and 62% of the bandwidth. With syncs of 0.1 and 2 ms, a
factor of 4 changed nothing.

The factor stays at 2. On the shared disk, whose lowest latency is mostly transfer time, a factor of 4 gained no
throughput, and raised the p99 of small puts from 45 and 54 ms to 95 and 154 ms on a busy machine. A rule that serves
both needs the fixed cost of a write, which only the store can measure. It was not built.

## Pauses between large puts

A trace of the log writes showed why small puts still took 19 to 23 ms at the median. Six logs on one disk were writing 95 to 97% of the time, in batches of 3 MB that took 8 ms, and
a small put waits for about two. The window cannot fall below one put, and usually allowed two. Single runs of 2 s on a busy Zen 5 guest, with one put in flight for each primary:

| Pause after a put, over its latency | MiB/s | Log write p50, ms | Small put p50 / p99, ms |
|---|---|---|---|
| The adaptive window | 612 | 8.5 | 23 / 69 |
| 0 | 508 | 3.7 | 8.8 / 32 |
| 0.5 | 462 | 2.4 | 5.3 / 15 |
| 1 | 330 | 2.1 | 5.0 / 24 |
| 2 | 247 | 1.6 | 3.5 / 18 |

A pause costs a quarter of the throughput or more, so it needs evidence that large puts delay small ones. The latency of small puts is no such evidence: steal and slow peers raise it too.
A primary therefore counts the small writes that arrive while large ones are queued, and find a log write that has lasted over 4 ms and longer than its fastest large put. Each adds 0.25 to the pause,
up to 1, with a half-life of 2 s. A half-life of 1 s left the p50 at 17 ms in one of two runs.

Three runs of 3 s on an idle Zen 3 guest gave a p50 of 4.7, 4.5 and 4.5 ms and a **p99 of 13, 21 and 30 ms**, at 567, 502 and 487 MiB/s. The target of 20 ms is met in one of three. The rule needs a few slow writes to
keep its pause, and a small put waits for the slowest of three writes whose own p99 was 6 to 14 ms on Zen 5. No run without pauses was made on that guest. A primary that gets no small writes does not pause.

In runs of 5 s, dd961bf7 had a p99 of 37, 36 and 14 ms at 512, 526 and 421 MiB/s, against 72, 91 and 78 ms for release 0.4. The run that met the target was the one whose large puts were
slowed by steal. The others wrote about 8 GiB, which may have filled [the host's write cache](huge-page-buffers.md#what-limits-a-put); that was not verified.
