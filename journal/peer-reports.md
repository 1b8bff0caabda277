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
  and a normal median. Those windows must also hold four slow exchanges that do not overlap.

It discards any exchange that overlaps a stall of the node's own event loop, or a change in the
peer's liveness. Without the second rule, a timeout from a killed process is charged to its
successor. Reports are part of each heartbeat and lapse after 1 s, so none has to be withdrawn.

The thresholds come from reasoning and unit tests; early-scale.md has one run each with a slow disk
and a lossy link. overload.md records the false reports that were seen, and their cause.

## False reports on a noisy network

Three steady runs on 150 machines had 0, 56 and 32 epochs a minute with no fault. Their logs were not
examined, so these causes come from reading the code:

- At 400,000 operations a second, a node has about one exchange a second with each peer. "Two slow
  windows" was therefore two slow samples, or one pause across a window boundary. Hence the four
  exchanges: one pause delays only exchanges that overlap. A window with no exchange no longer resets
  the count, so a rarely used peer can still be reported.
- One timeout was reported for a full second if no later exchange refuted it, as after a seal. That
  outlasted the monitors' delay. A first failure is now reported for 500 ms, and a repeated one for 1 s.
- A node whose heartbeat was late moved to a monitor to which it had no connection, and could pass
  through four handshakes before it came back. It now keeps a connection to each monitor.

`detection_benchmark none --stalls 0.006 --pauses 1 --duration 20 --seed 1..3`, the three changes together:

| | Slow-peer reports | Healthy nodes marked down |
|---|---|---|
| Before | 34, 69, 63 | 0, 1, 0 |
| After | 2, 0, 0 | 0, 0, 0 |

The first model had only independent frame delays. It gave 3 to 8 reports and no false failure; a
false failure needed pauses that affect all links of one node.
