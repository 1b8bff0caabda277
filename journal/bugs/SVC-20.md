# SVC-20: a doubling timeout overflowed

Found by `reckon_simulator --deployment-faults --seed 29` under UBSan.

**Cause.** Each round of a listing that timed out doubled the time for which the next awaited a silent node. Rounds to an unreachable
node end after 500 ms whatever that time is, so it overflowed in the 35th. It then was negative or zero, and the listing abandoned every
scan that outlasted the reply timeout. An operation doubled its send timeout for each datagram that timed out, also without a limit.

**Fix.** `RetrySchedule::double_timeout()` limits both to the timeout of the operation. Every other doubling already had a limit.

**Tests.** `RetrySchedule.DoubledTimeoutIsLimitedToThatOfTheOperation` and `ServiceDelay.ListingAwaitsASlowScanAfterALongOutage`.
