# Every member witnesses the commit of its activation

## The hole

In a cold start the monitors accept an incomplete set of disks if all storage nodes but R-1 report
that they have seen no later commit. Only a pg's primary sees the reply to the compare-and-swap:

1. The swap to activation X commits, and X acknowledges a write.
2. Power fails before the other members persist a newer commit stamp from a heartbeat.
3. The primary and one monitor stay down, and another monitor returns with a disk from before X.
4. The cold start succeeds with a record that predates X.

Found by reading the code; no test had failed.

## Options

1. Each member persists the stamp when it learns that X started. That protects acknowledged writes,
   but the primary and one member can already serve reads of the staged tail while both may be the
   absent nodes.
2. Refuse a cold start while any node has an undecided stage. Safe, but a power loss during peering
   would then need an operator.
3. The primary has all members persist the stamp before anyone starts X.

## Choice

Option 3. It adds one round trip and one shared 4 KiB write per node to a failover. A later primary
can also learn of X first and pass it on in a seal, so a store that would install a stage because of
a seal or stage request first obtains a stamp from the leader itself.

## No witness is needed while every monitor is up

The witness writes turned out to be half of all syncs in a rack failure, on a disk that the syncs
saturated ([rack-peering.md](rack-peering.md)). But the hole needs a monitor that lacks X. If all
monitors have X on disk, a cold start reads it from a majority of disks, of which only a minority can
be old. That is also the rule for [admin changes](admin-change-durability.md).

So the leader holds a reply for up to 50 ms until its commit is on every monitor, and says whether it
is. If so, the node syncs nothing and calls no member. After a timeout the leader stops waiting until
the slow monitor has caught up, so a monitor that is down costs one wait, and option 3 applies.

| For each pg that peers | Before | All monitors up |
|---|---|---|
| Syncs on nodes | 6, and 1 for each record read or holder update | 3 |
| Syncs in sequence, with the monitors' | 4 or 5 | 2 |
| Calls for witnessing | 2 | 0 |

The alternative was to have R nodes witness each Paxos batch. It would also help with a monitor down,
but puts a storage node's disk on the path of every pg. It was not built.

The cost: if a majority of the monitors return on old disks, which the fault model excludes, the nodes
used to detect the loss of any activation. They now miss those of the last 2 s before a power loss.
