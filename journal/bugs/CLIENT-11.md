# CLIENT-11: transfers that never stalled timed out

Found by the model tester of the clients. 16 MiB failed at 5 Mbit/s, and an idle stream failed after
an outage had ended.

## Cause

Eight chunks shared the link while their timeouts ran together. A chunk's timeout also ran between
two calls.

## Fix

A stream starts with one chunk in flight, and then has as many as arrived last in half of the
timeout. That costs the latency of one chunk for each large object. A call repeats a chunk whose
timeout began before the call.

## Test

`SlowStream.*`, `IdleStreamTest.*`

## Still open

If the link becomes ten times slower while eight chunks are in flight, they still time out together.
A fix must give the chunks of a stream one deadline, which each completed chunk extends, and pass it
through `RequestRouter`. A model tester also found that a
short first piece of a range opened the window fully, which is fixed.
