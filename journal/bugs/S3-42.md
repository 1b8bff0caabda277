# S3-42: writes of a busy key hung after a failover to a host with a lower uptime

Found by a model tester of the clients, as a regression of [S3-10](S3-10.md). The primary restarted in a time namespace
with an uptime of 60 s, and 10 of 16 writers of one key got no response until the load ended.

## Cause

The gateway's queue compared start times from the clocks of different nodes. Those of the former primary seemed later than
each new one. The nodes of a test on one machine share a clock.

## Fix

A write waits only for earlier start times of its own clock. Safety does not depend on the queue.

Ordering the clocks by their first appearance was rejected: a slow write from the former primary could enter last, and starve too.

## Test

`CommitQueueTest.OrdersOnlyTheStartTimesOfOneClock`
