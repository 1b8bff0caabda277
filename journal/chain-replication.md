# Fan-out against chain replication

With fan-out, the primary sends a large object twice. Commit e0c8130 builds the alternative for
objects of 128 KiB and more: each member forwards the append to the next while it writes its own
copy, and its reply covers the rest of the chain. Commit a14b2ec removes it. The chain was
benchmarked with verified replies but not run under faults.

1 MiB puts on 6 nodes, three alternating runs on an idle 32-core machine:

| | Fan-out | Chain |
|---|---|---|
| One in flight, p50 in ms | 6.46, 6.40, 5.89 | 7.42, 6.66, 6.66 |
| 96 in flight, MiB/s | 610, 500, 598 | 560, 505, 554 |
| 96 in flight, node CPU in ms per put | 6.2, 6.2, 5.7 | 6.3, 6.2, 6.0 |

Fan-out stays. Every node is the primary of some pgs, so a chain moves the second send to another
node and saves nothing in total. It adds a hop to the latency, and a primary can no longer tell
which member is slow or full, which the peer reports need.

A chain could still win for a single stream on a saturated network link, because all chunks of an
object share a primary. Loopback cannot show that, and it was not measured.
