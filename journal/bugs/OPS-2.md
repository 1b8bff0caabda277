# OPS-2: `monitor recover` omitted nodes and pools that arrived while the disks were full

**Found by** the model tester of upgrades and the operator's tools: 0 of 50 objects with health `ok`, or a deleted pool
in place of its successor.

**Cause.** A map that did not fit on the disk counted as saved until the next epoch. A pg without any reported replica
was accepted if the store of a recorded member had reported.

**Fix.** A node preallocates `cluster-map-spare`, and writes it in place on a full disk. A write that still fails is
repeated each second. A pg is incomplete if no store has the survivor's activation or a later one.

**Not chosen.** Keeping released pgs until the map is saved would block the drain of a full disk, and would only make
the rebuild serve older data.

**Failed attempt.** A tester of the first fix lost the data again after an upgrade from 0.3, which leaves no spare file,
with a pool that the backup lacked. The file is now also created at start-up, and the command refuses any pg that no
store reports.

**Cost.** A file of at least 8 KiB on each node. A pool that has never served needs `--accept-data-loss`.

**Limit.** If no saved map lists a new node, as after 0.1, and the former holders of all its pgs still have older
replicas, nothing shows that it exists.

**Tests.** `Rebuild.WaitsForANodeThatJoined...` and `RefusesAPgThat...`.
