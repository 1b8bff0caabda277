# OPS-60: `monitor recover` reinstated a cancelled drain

**Found by** a model tester of the operator's tools, by reading, and reproduced in the simulator. The survivor was from the time of a drain. After the
rebuild the node was drained again, which can leave too few hosts for writes if others have been removed since.

**Cause.** The flag of a drain came from the survivor alone, even if a later map showed the node in. Nodes also saved no map for a cancellation.

**Fix.** A node that is in, in a map after the survivor's, is not drained. A node saves each map in which a node comes in.

**Not chosen.** Restoring a later drain in the same way. A map does not tell it from a node that was marked out for another reason, and after a loss of
nodes the drained ones may be needed.

**Cost.** One more write of the map file on each node, when a node that was out returns.

**Tests.** `Rebuild.KeepsTheCancellationOfADrainThatTheSurvivorHas` and `Rebuild.KeepsADrainThatTheSurvivorHas`.
