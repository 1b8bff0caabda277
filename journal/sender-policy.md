# One policy for senders

[client-attempts.md](client-attempts.md) has since replaced the client's part.

## Problem

The windows of [overload.md](overload.md) were per node, and closed after a late reply from that node.
An independent client uses a node once in 30 s, so they never closed, and its hedges, polls and 2 s
retries multiplied any overload. Peering had no bound at all. The simulator showed none of this, because
its processes used no CPU time.

They now pay for each read, frame and handshake. The costs are estimates that add up to the measured
72 us of an operation, and scenarios multiply them by 8 to 50 to need fewer events. All figures below
are single seeds in virtual time, unless stated otherwise. They show a feedback loop or its absence, and
predict no real rate.

## Clients

One estimator, one budget, and a window for each kind of request now pool the replies of all nodes. The
difficulty is that a failed node must not close that shared window. The rule is TCP's RACK in reverse:
if a later request had a prompt reply, an earlier late one is no evidence of a queue.

| Scenario | Before: sends per success | After | Other results, before and after |
|---|---|---|---|
| 300 clients start at once | 1.51 | 1.08 | 8 and 0 failures |
| 200 clients share a core that allows 1,000 ops/s | 4.67 | 1.11 | 340 and 880 ops/s in the last 15 s |

Two further runs of the old code had 3.03 (1,500 quiet clients, 24 nodes) and 1.47 (only puts), at
offered rates other than those of [today's scenarios](early-scale.md), which have 1.05 and 1.06.

What failed on the way:

| Attempt | Result | Change |
|---|---|---|
| One window for reads and writes | Slow puts delayed reads | A window for each kind |
| Independent windows for the two kinds | Writes displaced reads: 73% goodput with quiet clients | A write passes the read window too: over 100% |
| Choosing the replica before waiting for the shared window | 63 to 74% goodput with four busy clients, probably because the choices were 3 s old | The node's window comes last, and the replica is chosen again |
| A target of 200 ms | A constant 200 ms of execution time held the limit down, and reads failed | 250 ms. The weakness remains above that: a client cannot tell such a delay from a queue. |
| Failing every operation that is unsent after a third of its timeout | 32 failures in the cold start | Not within two thirds of the timeout after a handshake or an outage |
| Letting hedges use the send that an empty budget permits | A client with a very old map hedged between two dead nodes for 10 s and never polled | While nobody answers, only polls get it |
| A relay search for each stalled link, outside the budget | Clients that were cut off for 5 s made 18.7 sends per success, and 7,898 operations failed | A client that hears no server sends no probes: 1.47, and no failure |
| Trusting the estimate after an outage | Late replies raised it to seconds, and a read to a dead node then never polled | A reply is overdue after at most the send timeout |
| Polling once a second whatever the estimate | 1.26 sends per success with too little client CPU | The estimate holds until 3 s after the last reply |
| A target of 500 ms for writes, and the same read target for every client | Real clients in a closed loop starved: 1,692 failures in 14 s even with 1 s for writes | 1 s for writes, and a longer read target for a small window: 127 |

That last run had 6,000 operations in flight from 300 clients, and six nodes on one core of a busy machine.
**Release 0.1 has no failure in that loop,** because its windows never close there. This is not solved.

A request is no longer sent again merely because 2 s have passed. An open connection loses nothing, so
that needs budget, and a silent node gets one such request in 500 ms.

Serving the newest waiter first was rejected on paper: it starves the oldest operations of a cold start.

## Peering

Every pg started its attempt at once, gave the leader 1 s, and tried again. After 5 s its other members
also declared it urgent, every second. Once the leader's queue exceeded 1 s, it worked only on requests
that had been abandoned.

An attempt now needs a permit. The windows start small, since 1,000 nodes start together, and grow with
timely attempts. A pg that waits for a silent member gives its permit back.

| Scenario | Before | After |
|---|---|---|
| 4,096 pgs on one core at 1/20 speed: creation, then a node restarts | 32.5 s; not converged after 97 s | 49 s; 32.5 s |
| 120 nodes and 4,096 pgs start on 32 cores at 1/20 speed, with 25% steal | Not converged after 120 s; 48,812 failed attempts | 26 s |
| The same at 1/12 speed | 8.5 s | 6 s |

Other changes, such as followers that forward requests, lie between the two columns, so the slower
creation is not attributed. The second row is the likely cause of the real 1,000-node start that did not
converge, but that run left no trace to confirm it.

With real processes on one core of a busy machine, 65,536 pgs were created in 59 s, and peered in 94 s after
a restart.

`PeeringPacer` stays. Even one attempt on each of 600 nodes saturates a shared disk, which no window at
one node can prevent.

## Flaps and elections under steal

120 nodes at 1/12 speed, with 25% steal:

| Fault, at 4,000 ops/s on 32 cores | Write p99 before, ms | After |
|---|---|---|
| Paused rack | 374 | 180 |
| Killed rack | 370 | 217 |
| Rack without a link | 306 | 239 |

Neither version had the 10 s stalls of [rack-peering.md](rack-peering.md), so **their cause is still
unconfirmed**. With less headroom the new code misses the SLO, but nothing fails: write p99 is 591, 655
and 1,080 ms on 12 cores with syncs of up to 20, 60 and 150 ms. The slowest seconds are mostly those in
which the rack returns. One run did have 640 failures, but only with 32 KiB log segments, which
production does not use.

**An election makes reads more expensive,** because leases lapse and each read needs confirmations. At
8,000 ops/s, nodes that had used 65% of their available CPU time saturate it.

- Monitors with their own cores restore the leases in about 1 s. Read p99 over 10 s is 201 to 484 ms,
  and nothing fails.
- Monitors that share the saturated cores get too little time for the heartbeats, so the leases stay
  lapsed and the state persists: 3,300 ops/s, with the old and the new code alike. The simulated cores
  are FIFO and Linux's are fair, but either gives a monitor only the share of one process.

Late leases have since [ended that state](read-paths.md#the-collapse-after-an-election). An overloaded machine should still
give its monitor priority. The systemd unit now does; that was not measured. The real run that collapsed had separate monitor
cores and about 40% steal; the same loop is plausible there, but was not reproduced.
