# OPS-21: `monitor recover` reduced the replica count of a pool of 0.1

**Found by** a later model tester of the operator's tools.

**Cause.** A pool that no map has got as many replicas as members had reported.

**Fix.** Lost nodes count too, up to three replicas, and a warning prints the result.

**Cost.** A pool with one or two replicas may get more, and one with five fewer.

**Test.** `Rebuild.DerivedPoolCountsTheLostNodesAmongItsReplicas`.
