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

If the link became ten times slower while eight chunks were in flight, they still timed out together. So did those of a
gateway's threads, which share a link but no window. The timeout of a chunk now restarts while its connection transfers data,
until an attempt fails and for at most eight timeouts. The cost is that a chunk which gets no answer on a busy connection can
take that long to fail.

A model tester also found that a short first piece of a range opened the window fully, which is fixed.

## Test

`SlowStream.*`, `SlowGet.*`, `IdleStreamTest.*`
