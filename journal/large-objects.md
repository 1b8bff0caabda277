# Large objects and their collection

## Problem

A put of up to 5 GiB must be atomic and survive replica set changes, and the chunks of abandoned or
replaced objects must be deleted without ever racing with a commit. `protocol/large_object.h` has
the format.

## The marker is the fence

Chunks and the manifest are written on condition that the upload's marker is present, and a marker
is never created twice. The collector reads a chunk, then the absent marker, then the object. Each
read is linearizable, so it needs no lock and no complete local index, and two collectors are
harmless.

| Option | Result |
|---|---|
| Delete chunks older than some age | A delayed manifest commits after its chunks are gone. |
| Keep the marker, with an open or closed state, for as long as the chunks | The first design. The collector needs the object's name, and the marker had it. But listing open uploads would scan a marker for every large object. |
| Delete the marker, and put the name in each chunk's metadata (chosen) | At most 0.1% more space. |

The price is two small writes in sequence around the chunks: the marker, and the manifest together with
the deletion of the marker ([closing-an-upload.md](closing-an-upload.md)).

Expiry uses the cluster time in the marker, which the writer extends. Modification times come from
wall clocks, and idle time measured by the primary would restart at each failover.

## Finding garbage

The store reports each replaced `Manifest`. Markers have that kind too, so one hook covers
overwrites, deletions, aborts and unused parts. The grace period of 10 s starts when the collector
has found a chunk unreferenced. Starting it at the notification would give none to a version that is
replaced just before the examination. The queues are in memory, and a scan finds what a failover
dropped; see [chunk-collection.md](chunk-collection.md).

## Evidence

Each of these changes fails tests in `tests/simulation/objects`: a manifest without the marker
condition, and a collector that ignores the marker.

One run on six local nodes, with the machine busy with builds (load 22 on 32 cores), so times are
indicative:

| 5 GiB through a pipe | Time | Client peak memory |
|---|---|---|
| put | 25 s | 35 MiB |
| get, compared byte for byte | 16 s | 28 MiB |

The three members peaked at 85 MiB, and the other nodes at 25 MiB. `video` at 2,000 operations a
second during the first 8 s of the put had a read p99 of 2.6 ms and a write p99 of 31 ms.

## Limits

All chunks of an object are in one pg, so one object gets the bandwidth of three disks, and a few
huge objects fill nodes unevenly. Spreading them would need a commit across pgs.
