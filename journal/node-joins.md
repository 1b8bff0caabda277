# Joins: few epochs, and a cheaper map file

## Problem

While 540 nodes joined a loaded cluster of 60, the write p99 of a second was 1.7 to 5.9 s ([results](results-growth.md)). Each registration
made an epoch of its own. The suspects were the copying, the repeated peering of each pg, and the map file, which every node saves for each such epoch.

## Cause

`JoinLoad` in `load_test` grows 32 nodes to 150 on one disk, with a new process every 50 ms and 1,250 operations a second. The times are simulated, for one seed.

| Variant | Epochs | Until all have joined, s | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| Before | 118 | 5 | 268 | 1,279 |
| The same without any write of the map, which is unsafe | 118 | 5 | 1 | 42 |
| Only: the map is overwritten in place | 118 | 5 | 1 | 449 |
| Only: batches | 14 | 26 | 1 | 353 |
| **Both** | 14 | 26 | 1 | 236 |
| Batches without any write of the map | 14 | 26 | 1 | 165 |

So the map file was the cost, and neither copying nor peering. A node starts its next write as soon as the last has ended, so a stream of epochs keeps one write
for each node in the disk's queue. A seal, a stage and a swap each wait for the latest one, since `monitor recover` needs the members of every activation.

## Design

**Batches.** The leader holds the first registration of a node for up to 500 ms, and then lets a batch share one epoch. The others get the reply that already meant
"repeat the request", so no message changed. A batch has at most an eighth of the cluster, which leaves most moved pgs two of their members. The next follows after 2 s, or after up to 10 s while
the [latency that paces splits](autoscaling.md#pacing-by-latency) is high. Restarts never wait, and nothing does below 32 nodes or without client traffic.

**The map file.** A node had a spare file for a full disk, and read the newer of the two. It now overwrites them alternately. On ext4 without a journal and with `discard`, on a machine that was also compiling,
600 threads replaced a file of 20 kB each in 301, 343 and 231 ms, with one discard for each. They overwrote it in 102, 81 and 107 ms. Each batch of splits gains the same.

| Not built | Why |
|---|---|
| Registering a node at once, but `out` | The registration changes the topology, so every node would write twice |
| Waiting until a batch's data has moved | That takes hours on full disks, and each object would move several times |
| Saving the map only when a pg of the node peers | A batch involves about half of the nodes, and the rest would write during the next failover |
| No write for a split cursor | A seal needs no write, so only the map file shows the split after a power loss |
