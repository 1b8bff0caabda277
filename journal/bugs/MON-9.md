# MON-9: one pool's replica count disables the failover of others

**Found.** By the model tester of the monitors. With a pool of five replicas on five hosts, a node with a blocked port
stayed up. With a pool of one replica, a cold start waited for every node.

**Cause.** The failure detector kept a node up if any pool needed it. A cold start tolerated the lowest replica count
less one.

**Fix.** A node that completes no write, because it is isolated, silent or has a stalled disk, is marked down if any
pool stays writable. From feature level 4, a cold start tolerates n-1 absent nodes, where n is the lowest replica count,
but 2 if a pool with one replica is beside larger ones. Activations with fewer members get further witnesses (MON-5).

**Rejected.** Using the lowest replica count for every fault would let a pool with one replica make the others read-only
because of a slow node. So a node that is only slow stays up while any pool needs it to write.

**Failed.** The first version used n = 3. A second model tester showed that a pool with two replicas then stopped
writing when a rack with three of five nodes and a monitor failed. The two cannot both be had: a cold start that
tolerates two absent nodes loses an activation that only two nodes witnessed.

That tester also saw the stalled node return after each failover, because a pool without enough hosts released every
held-down node. It now releases only nodes with a working disk, and only if they make a pool writable or none is.

**Cost.** While a monitor is down, a pool with one replica beside a larger one needs two nodes, or half of all, to start
an activation, and waits 50 ms longer for it.

**Tests.** `MixedReplicaCounts.*`, `ColdStartWitnesses.*OneReplica*`, `ColdStartWitnesses.PoolWithTwoReplicas*`.
