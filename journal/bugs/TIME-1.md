# TIME-1: a step of the cluster time deleted uploads and receipts

Found by the model tester of deletion. A monitor that had missed an outage returned, and open
streams, acknowledged parts and receipts were deleted.

## Cause

The collector compared a time from the client with the cluster time, which is the highest value that
any process reports.

## Fix

Deletions use the expiry clock, which only the monitor leader runs. Each monitor counts from the
last committed value, and a new leader commits its own count before it gives out a time. So the
clock may go back, but never steps forward, and any reading plus the time since its request is an
upper bound, which the primary stores with a write. A member uses a reading for an age only if it
had seen the version's commit before it asked, so a reading from before a backward step cannot age a
later write. Markers carry a duration.

The clock needs feature level 4. Before that, without monitors, and for stamps of 0.3, the time
since the node itself saw the commit also proves an age. That bound can be half of the true one, and
a restart resets it.

Not chosen: a clock for each store, whose ages would not survive a copy to another node; and a list
of steps, which cannot tell whether a write preceded the backward step or followed it.

The cost is one small Paxos commit every 5 s, and that existing lifetimes count from `cluster
finalize`. A restarted node takes writes only after one heartbeat has reached the leader.

A second model tester found that those commits used up the space of idle monitors on full disks, which
then left the quorum. A leader with less than 8 MiB free now makes only its first one
(`FullMonitorDisks.*`). A follower whose disk alone is full still leaves the quorum.

## Test

`Outage.ReturningMonitorExpiresNoUploadOrReceipt`
