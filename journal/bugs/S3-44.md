# S3-44: puts through a gateway of 0.3 starved beside one of 0.4

Found by a model tester of the operator's tools, as a regression of [S3-10](S3-10.md). Beside four writers with bodies of 20 ms,
nearly each put of their key through the old gateway got 500 after 10 s.

## Cause

That gateway sends a put as a compare-and-swap. It waited for the reservations, whose commits failed its condition. Only a single
wait of over 50 ms gave the priority of [S3-32](S3-32.md). Any other compare-and-swap loop starved in the same way.

## Fix

The failed waits of a key add up, until a conditional write is applied.

Cost: the overtaken writes get 503, so overlapping puts through gateways of both releases can. The primary cannot tell the old
gateway's put from a conditional one, before which no write can count as overwritten.

## Test

`OverlappingWrites.ShortWaitsOfAConditionalPutAddUp`
