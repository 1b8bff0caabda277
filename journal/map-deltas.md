# Merged deltas from a change index, not from a window

## Problem

A client idle for 5,000 epochs must get a delta, from any storage node, including one that restarted
a moment ago because its rack flaps.

## Options

1. Keep over 5,000 deltas on each node, merge them on demand, and send them to each restarted node.
   Not built. At 123 bytes per rack delta that is 600 kB for each of 40 nodes at every flap, and
   one merge reads 200,000 entries.
2. Make deltas carry absolute values, and record for each node the epoch of its last change. The
   merged delta from epoch E is the current value of whatever changed after E. Chosen.

## Consequences

- The index has two integers per node, and a restarted node receives it with its map. Clients have
  no window: any epoch gets a delta, unless the full map is smaller.
- A delta also applies to any epoch between its ends, so overlapping replies need no special case.
- A removal is sent as the list of surviving ids, so no tombstones accumulate.
- Storage nodes must see every epoch, so a window of 1,024 unmerged deltas remains for them. A
  snapshot carries the newest 64. Without them a restarted node would answer a slightly older peer
  with a full map, and that peer would skip an epoch and seal all its pgs.
- A hash older than that window cannot be compared. The cluster id in each delta still can.
- An epoch jump after a monitor cold start is simply a full map. It marks everything as changed,
  so the merged delta from an abandoned epoch replaces all of that map.

## Sizes

From `map_benchmark`, with node ids assigned to racks in rotation and equal boot ids.

| Nodes | Full map | Rack of 40, packed | Packed, then zstd |
|---|---|---|---|
| 300 | 5.8 kB | 128 B | 63 B |
| 600 | 11.6 kB | 123 B | 64 B |
| 1,000 | 19.2 kB | 162 B | 64 B |
| 10,000 | 196 kB | 162 B | 64 B |

The guess that packing alone would do was wrong at 1,000 nodes, where an id gap takes a second byte:
7 epochs a second need 1.1 kB/s, over the 1 kB/s target. Compression raises the time to apply the
delta from 7 to 19 us (shared machine), which a client pays at most once per epoch.

## Every node compressed the full map in every epoch

Killing a whole rack among 1,000 nodes missed the SLO. We suspected handshakes and heartbeat timeouts.
The profile showed zstd and the traversal of `std::map` instead. To send the smaller of a merged delta
and the full map, a node encoded both whenever the delta had a setting or a node. That benchmark adds
epochs by toggling a setting, but adding a server had the same cost.

A delta that omits most nodes is always smaller, so the comparison is now skipped. `map_benchmark
--benchmark_filter=make_client_update/1000`, three alternating runs:

| Version | First update of an epoch, us |
|---|---|
| Before | 311, 336, 333 |
| No comparison | 12.9, 14.6, 14.2 |
| The index in a B-tree as well | 10.5, 13.1, 12.9 |

Both together, in `flap kill --nodes 1000 --damping off --min-epoch-rate 310 --duration 20`. The host was
contended, so the runs are sorted by CPU steal. Three pairs alternated; the two at 4% were profiled.

| Version | Steal | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Before | 0, 4, 13, 22% | 40, 44, 86, 299 | 203, 291, 455, 10,070 (2,099 failures) |
| After | 4, 6, 20, 22% | 8, 7, 22, 20 | 66, 96, 623, 1,081 |

Writes still miss the SLO at 20% steal. The monitor leader needs 60 to 80% of its core in this flap, so
it probably saturates first. Its profile is mostly the kernel's loopback delivery and wake-ups; no
function of ours reaches 1% of the monitors' cores.
