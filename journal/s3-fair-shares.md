# Slow transfers and rights in the S3 gateway

## Problem

An upload reserved 10 MiB when its headers arrived, so 210 uploads of one byte used all 2 GiB, and every
user's large requests got `SlowDown`. Stalled downloads could do the same with real memory, and either
could occupy all 10,000 connections.

## Options

| Option | Result |
|---|---|
| Charge an upload only for what has arrived | Done, but alone it only raises 210 to 2,048. |
| A higher minimum rate | Cuts off mobile viewers, and a user with more connections still takes everything. |
| A fixed limit per key | Too low for a gateway with one user, or too high for one with many. |
| A key may hold 3/4 of what the others leave (chosen) | No setting and no preemption. One key that stalls leaves 25%, and two leave 6%. A gateway with one user loses a quarter of its capacity. |

The same class limits the requests in progress. A connection without one belongs to no user, so at the
limit the oldest such connection is evicted.

Objects that readers share have an account of their own. Charging the reader who loaded one would let
another reader keep it in memory at the first one's expense. When that account is full, readers stream.

## Rights

Each operation was compared with what its key can do through the native protocol.

- Publishing a bucket gives others a right, which only an admin can do natively.
- `If-Match` on a write told a write-only key whether it had guessed the content's MD5.
- A slow upload could commit days after its key was revoked. Each piece of a body now checks the key.
- A write-only key can still list the parts of an upload whose id it has, which clients need to resume one.

## The loop was still one queue

With fair queues in front of the cluster, another key's get of 667 kB still took 81 ms in the median. HTTP bodies were
served by connection, without a bound in each loop iteration, while all transfers from the nodes got 100 us of it.
`BodyScheduler` now gives the bodies one slice of each iteration, by key. `benchmarks.data_path.fairness` on an idle
machine, 5 s for each run; the other key's median and p99 in ms:

| Gateway | Runs | 667 kB: read | Write | Saturating ops/s | 4 KiB: read | Write | Saturating ops/s |
|---|---|---|---|---|---|---|---|
| Before | 1 | 81, 177 | 137, 967 | 8,800 | 17, 54 | 33, 79 | 45,000 |
| Bodies take turns | 1 | 21, 82 | 73, 267 | 7,000 | 17, 58 | 32, 80 | 45,000 |
| Smallest window of 1 MiB, not 2 | 1 | 22, 75 | 70, 220 | 7,800 | 11, 52 | 27, 70 | 46,000 |
| 512 KiB | 1 | 16, 139 | 61, 372 | 5,100 | 9, 52 | 25, 72 | 44,000 |
| Read target of 3 ms, not 5 | 1 | 17, 211 | 64, 989 | 7,000 | 6, 31 | 17, 49 | 46,000 |
| Chosen: also the two changes below, and 1 MiB for large puts; on a second machine | 3 | 13-17, 73-102 | 44-56, 155-194 | 3,400-4,200 | 6, 26-37 | 18-20, 44-53 | 35,000-44,000 |

In the third row the nodes' targets were 10 ms, and in the next two all targets were at most 5 ms.

- A trace showed puts that waited 160 ms in the gateway's queue. The saturating key's uploads end in bursts. Between
  them the other key was alone, so it spent its credit and the saturating key gained some. Spare capacity is now
  free, on nodes too, and the longest wait was 8 and 31 ms in two runs.
- A key below its share passes without waiting for the next iteration, which a put of 667 kB did ten times.

The saturating key's rate at 667 kB may have halved. On a loaded machine the chosen version gave 5,800 to 9,200 a second, so
that is not settled. A smallest window of 2 MiB with 256 KiB for each stat gave 5,500 to 6,200 there, and no lower latency.

Real sizes still miss the SLO. In the trace, the time is spent after a request leaves the gateway's queue. Dozens of busy
threads share six vCPUs, so the kernel's run queue is the likely cause; that was not shown.
