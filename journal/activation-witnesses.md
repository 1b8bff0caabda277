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
