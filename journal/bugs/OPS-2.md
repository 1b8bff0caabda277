# OPS-2: `monitor recover` omitted nodes and pools that arrived while the disks were full

**Found by** the model tester of upgrades and the operator's tools: 0 of 50 objects with health `ok`, or a deleted pool
in place of its successor.

**Cause.** A map that did not fit on the disk counted as saved until the next epoch. A pg without any reported replica
was accepted if the store of a recorded member had reported.

**Fix.** A node preallocates `cluster-map-spare`, and writes it in place on a full disk. A write that still fails is
repeated each second. A pg is incomplete if no store has the survivor's activation or a later one.

**Not chosen.** Keeping released pgs until the map is saved would block the drain of a full disk, and would only make
the rebuild serve older data.

**Cost.** A file of at least 8 KiB on each node.

**Limit.** Release 0.1 saved no maps. If both a pool and all its holders are newer than the backup, and those nodes
start late, nothing shows that they exist. The same holds if the map more than doubles while every older node has no
free block until the rebuild.

**Tests.** `Rebuild.WaitsForANodeThatJoined...` and `RefusesAPgThatHasMoved...`.
