# S3-2: a pipelined streaming upload replaced a later put

Found by the model tester of the gateway. With one paused node, 8 of 24 acknowledged puts were replaced.

## Cause

A request's arrival was taken from `tcpi_last_data_recv`, the time of the connection's last data. That is an
upper bound, and the rule needs a lower one.

## Fix

A socket tracks the last time at which it had no unread input. A new connection starts from its creation. A
process can be paused inside `epoll_wait`, so `PollClock` signals an eventfd every 5 ms, whose event proves
that all earlier events were dispatched. The upper bound remains for the other side of a comparison, the
writer of the current version.

The first version dated every request on a kept-alive connection from the start of a pause. A tester showed
that this cancelled uploads of unchanged keys. If exactly one segment has arrived, the kernel's time is now
used.

Open: for a request of several segments the kernel has no earlier time (`SO_TIMESTAMP` keeps the latest when
it merges them). Such a closed upload is cancelled if its key was written earlier in the same pause. Cost: 200
timer events a second in each thread that has a connection.

The gateway cannot decide that case. In one execution, a client sends an upload, closes, and puts the key elsewhere;
the upload's end arrives after that put, because it waited in the client's kernel or the network. In another, the put
comes first, and the upload arrives all at once. The paused gateway then finds the same bytes with the same time. It
must cancel the first, so it cancels both. Only a small request that arrives alone counts from its last segment.

Without a pause, the promised 20 ms hold. Of 100 closed uploads of 40 kB at each delay after an acknowledged put, 98 were
cancelled at 5 ms, 4 at 15 ms, and none at 20 or 25 ms.

## Test

`test_s3_connections.py::test_pipelined_upload_does_not_date_from_the_data_behind_it`, and
`test_pause_cancels_no_upload_of_an_unchanged_key` with the expected failure.
