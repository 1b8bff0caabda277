# A fair share for each access key

## Problem

A saturated node serves its sockets in turn, so a key's share follows its count of connections, and a key
with little traffic waits as long as the key that caused the overload.

## Decision

The window for large puts became `RequestScheduler`, with one instance each for reads, small puts and large
puts. It uses self-clocked fair queuing rather than deficit round robin, because that needs no quantum for
sizes from 1 byte to 1 MiB. With only one active key, reads and small puts bypass it.

A cached read has no queue inside the node. So requests start for only a small part of each loop iteration,
and the node reads its sockets faster than it executes. In the simulator, with one key at twice the capacity:

| Slice | The other key's read p99, ms | Write p99, ms |
|---|---|---|
| 250 us, or 1/8 of the iteration | 73 | 95 |
| 125 us, or 1/16 (chosen) | 8 | 25 |

## Real processes

Six nodes shared one core of a machine that was also compiling (load average 70 to 100). One key kept 6,000
`video` operations in flight from 300 independent clients for 14 s, and another sent 300 a second. These
single runs decide nothing, and **none meets the SLO**. The client's policy also changed between rows.

| Version | Smallest window for small puts | Light key: read p50, p99, ms | Write p50, p99, ms | Heavy key: ops/s | Failures |
|---|---|---|---|---|---|
| 0.1 | | 141, 623 | 344, 1,393 | 26,500 | 0 |
| 250 us | 8 | 15, 114 | 139, 1,098 | 22,100 | 5,036 |
| 250 us | 128 | 79, 373 | 299, 598 | 23,300 | 2,015 |
| 250 us | 24 | 35, 207 | 182, 414 | 25,800 | 754 |
| 125 us (chosen) | 64 | 60, 315 | 231, 516 | 25,600 | 245 |

A small window helps the light key, but starves the heavy key's puts when syncs are slow: with 8, their
median was 1.7 s. The failures are operations that [the client](sender-policy.md) never sent.

## Real sizes and gateways

`benchmarks.data_path.fairness` gives the cluster its own six vCPUs of an idle machine. There the scheduler above
already met the SLO with small objects, so the misses in the table came from the shared core. With real sizes it
did not, for these reasons:

- Large frames took turns by connection, and replication's turns were among the clients'. They now take turns by
  key, with four for replication. Large replies on data connections join them, and at most two transfers for each
  thread wait in the thread pool, which serves in order.
- Every read cost 4 KiB, so the smallest window held 42 MB. A key now pays for the mean of its recent reads. Cache
  hits no longer adjust the window: each asked to double it, which outweighs any latency of the misses.
- The chunks of an object of 4 MiB alternated with the other key's, one window at a time. A key below its share now
  has credit with which it passes the window.
- A gateway was one key to the nodes, and one queue to its users. It now names the user, and runs the same
  scheduler. A window and connections for each user were not built: they would not share the gateway's CPU.

The changes were measured only together, in single runs of 5 s, on two machines of one type:

| Case | Before: saturating ops/s | Read, write p99, ms | After: ops/s | Read, write p99, ms |
|---|---|---|---|---|
| Small, TCP | 107,500 | 15, 36 | 98,700 | 15, 44 |
| Small, datagrams | 88,000 | 27, 56 | 91,100 | 26, 39 |
| Real, TCP | 7,240 | 104, 337 | 6,380 | 47, 114 |
| Real, datagrams | 7,020 | 66, 299 | 6,420 | 32, 88 |
| Small, gateway with the node's options | 56,900 | 124, 185 | 49,800 | 108, 145 |
| Real, gateway with the node's options | 8,930 | 556, 2,035 | 4,340 | 150, 204 |

On the gateway, the other key's median read took twice the target of 20 ms, probably because a request passes the
loop at least twice. The targets are therefore 5 and 10 ms there. A window that follows the latency alone would
shrink to one large read in front of a slow cluster, so the smallest has 32 small requests or 2 MiB. Measurements
[lowered these values](s3-fair-shares.md#the-loop-was-still-one-queue). The delay of the loop itself would be a better signal than the latency.

With real sizes over TCP, the other key's writes hardly wait in these queues: the median was at most 0.2 ms in six traced
runs, and that of their execution 12 to 79 ms. A target of 5 ms for large puts gave no clear result there, because other
work shared the disk. On an idle machine, targets of 5 ms for all classes gave a write p99 of 102 and 118 ms, against 133
and 320. That was not adopted, because its cost on slow disks is unmeasured.

Recovery, compaction and scrubbing keep their own limits; classes for them were not built.
