# Request expiry uses cluster time, not wall clocks

## Problem

The request table is bounded by refusing requests older than a floor. With wall clocks, one node
whose clock is an hour ahead hands clients creation times whose rows stay for an hour, and one that
is behind hands out times that every other node refuses. The starting design limited the rate of the floor
and replicated it per pg.

## Options

1. Wall clocks, a replicated floor per pg, and a rate limit. Each entry carries the floor, and a
   stepped clock still costs availability until it is corrected.
2. A logical clock that advances with each machine's monotonic clock and jumps to the highest value
   heard in a heartbeat.

## Choice

Option 2, by reasoning. No wall clock is read, so the rule that the floor advances no faster than
monotonic time holds by construction.

The floor need not be replicated. At-most-once needs only this, for each store by itself: it has the
row of every entry in its log whose creation time is at or above its own floor. So each store has
one floor for all its pgs, and adopts the floor of any store that it takes rows from. A request that
one primary refused as expired can in principle be executed by a successor whose floor is a second
lower. The client has reported "outcome unknown" by then, and it is still executed at most once.

## A monitor that runs through an outage

After every other process has been down, the cluster time continues from its stored value. A monitor that kept running, and that no leader reaches, is then ahead by
the length of the outage. In one of 1,500 seeds with deployment faults, a client took its time from such a monitor. Its put's first attempt got no answer, so the
request id could not change, and the put ended as `outcome_unknown`, which misses P9.

Clients now ignore the time of a monitor that knows no leader, and ask a node, through that monitor if necessary. That costs a round trip before an idle client's first write during
an election. The test is `SurvivingMonitor.WithoutALeader*`. A follower that is ahead and has a leader [passes its time on](bugs/TIME-7.md).
