# What a node reports about its peers

Heartbeats find a dead process. They miss a broken link between two nodes, a slow disk and a lossy
network card, each of which stalls every write to the affected pgs. The primary sees these, because
it waits for each member. The risk is the opposite error: under load everything is slow, and marking
nodes down adds load.

| Option | Problem |
|---|---|
| Report every timeout | A node that resumes after SIGSTOP finds all its calls expired, and reports every peer. One lost call among thousands of answered ones also causes a report. |
| Report latency above a fixed bound | A shared disk or general overload makes every node report every other. |
| Compare with the other peers (chosen) | Misses a fault that slows more than half of a node's peers alike. Marking those down would not help. |

`PeerHealth` reports a peer in two cases:

- An exchange went unanswered, and the peer has answered nothing since that exchange began.
- In two consecutive 1 s windows, its mean latency exceeded both 100 ms (the steady write SLO) and
  8 times the median over the node's peers. The mean is used because packet loss gives a heavy tail
  and a normal median.

It discards any exchange that overlaps a stall of the node's own event loop, or a change in the
peer's liveness. Without the second rule, a timeout from a killed process is charged to its
successor. Reports are part of each heartbeat and lapse after 1 s, so none has to be withdrawn.

The thresholds come from reasoning and unit tests; docs/scale.md has one run each with a slow disk
and a lossy link. overload.md records the false reports that were seen, and their cause.
