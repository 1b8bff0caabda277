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

For a request of several segments the kernel has no earlier time (`SO_TIMESTAMP` keeps the latest when it merges them). In release 0.4, such a
closed upload was cancelled if its key was written earlier in the same pause.

Without a pause, the promised 20 ms hold. Of 100 closed uploads of 40 kB at each delay after an acknowledged put, 98 were
cancelled at 5 ms, 4 at 15 ms, and none at 20 or 25 ms.

## Second fix

This entry once argued that a paused gateway cannot know when the first byte arrived. That was wrong: epoll's ready list is in the order of
each descriptor's first event, and the kernel appends to it while the process is stopped. `PollClock` keeps 40 timerfds armed, 250 ms apart.
A socket that follows a timer in that list had no input at its deadline.

Cost: in each thread that has a connection, 200 eventfd and 4 timer events a second, and 40 descriptors. A low descriptor limit shortens the series.

## Open

The upload is still cancelled by a write up to 250 ms before it, by one after the first 10 s of the pause, or if it is pipelined behind another request
of the same pause. More timers would only move the first two limits.

The last has no fix. In one execution, a client sends requests A and B together, closes, and puts B's key elsewhere, and the end of B is delayed
in the network. In another, it sends A, puts the key, and sends B. The kernel has one position in the ready list and one last arrival time for the socket,
and both are equal in the two executions. The gateway must cancel B in the first, so it cancels both. Neither was acknowledged.

## Test

`test_s3_connections.py`: `test_pause_cancels_no_upload_of_an_unchanged_key`, `test_upload_dates_from_its_first_byte_in_a_pause` and
`test_pipelined_upload_does_not_date_from_the_data_behind_it`. The expected failure is `test_pause_cancels_no_pipelined_upload_of_an_unchanged_key`.

**Independent review.** By reading, the fix holds: a timer's deadline never follows its position in the ready list. The argument holds for a pipelined upload; the 250 ms and the 10 s are chosen limits.

**Second review.** Both executions were run against a socket that did not read, with `SO_TIMESTAMP`. They gave the same segment count, the same time of the last data, and
the later timestamp for every byte, also of A. So Linux keeps nothing that separates them.
