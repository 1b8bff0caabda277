# TIME-4: the longest lifetime overflowed to 1 s

Found by the model tester of deletion. It took wall clocks that were 140 years ahead.

## Cause

The expiry time overflowed, and the negative lifetime was clamped to 1 s.

## Fix

The primary refuses such a put. A stored expiry time that has overflowed counts as the longest
lifetime.

## Test

`Outage.LifetimeBeyondTheRangeOfTheWallClockIsRefused`,
`ObjectLifetime.OverflowedExpiryTimeIsNotShort`
