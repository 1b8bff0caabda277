# S3-4: behind a proxy, an abandoned write replaced a later one

Found by the model tester of the gateway. HAProxy keeps its connection open after the client's close, and an
abandoned copy replaced the client's next put.

## Cause

After a conflict, the fence read the new version and tried again for as long as the connection was open.

## Fix

Each write reads its key at the primary when the request starts. The time of that read, minus the request's age,
is its start time on the primary's clock. It may replace only a version whose write has an earlier start time, by a
table of the primary's last 64 keys, or whose age puts it before the arrival. A replica remembers when it appended
its pending entries, so an age survives a failover.

The read also reserves the key, so that later writes wait for this one and need not make it fail
([S3-10](S3-10.md)).

Refusing every other write would fail concurrent puts. So a plain put or delete succeeds without effect if an
unconditional write provably followed its first read: a library put with a higher sequence number that also began later ([S3-50](S3-50.md)), or an S3
write whose own first read the same node process answered later. The rest get 503.

| Rejected | Why |
|---|---|
| Any unconditional write after the first read counts | It can be the abandoned one, which would then win over the client's next put. |
| A completion counts as overwritten | A reader could see the later object while the upload is still open. |
| Ages alone | The arrival is known to about 20 ms, so a client's second put could not be told from one that preceded its first. |
| Ages with a tolerance of 0.5 s, or 10 s after a peering | Built first. A write within the tolerance was lost. |

The first version had several bugs. It identified a node's clock by its boot id, which recurs on other nodes;
the simulator's linearizability check found lost puts in 4 of about 900 seeds. A tester found that a write
within the tolerance hid a later one that it replaced or overwrote from a closed upload, and that pipelined
puts were refused because of their own predecessors. A write's age also left out its wait for a failover, so
the put after it got 503 in 3 of 6 runs with a paused node.

Cost: 503 for a write of over 0.5 s that a conditional write, an edit or a streaming upload overtakes, or whose key has
left the table. First reads go to the primary for 100 ms, also if it is slow. The messages gain optional fields. Nodes
of 0.3 ignore them and prove nothing, so overlapping writes get 503 until the nodes are upgraded.

## Open

If a proxy hides the close, a write can replace one that began before its first read reached the primary, and at most
100 ms after its arrival. It can also replace one that began while the proxy still held it.

No gateway can remove the interval. In one execution, a client sends put A, abandons it and sends B, which is
acknowledged while the proxy still holds A. In another, it sends B, gets the acknowledgment and sends A, which the
proxy forwards at once. The gateways get the same bytes at the same times. A must not be applied in the first, and must
in the second.

The 100 ms cannot be removed either. Suppose that a write W arrives at time 0, and the reply to its first read comes
after 30 ms and shows a version of age 0.

| Execution | The 30 ms | That version | W |
|---|---|---|---|
| 1 | Delay the reply | Was acknowledged to W's client directly before it sent W | Must be applied |
| 2 | Delay the read | Was written after W's client had abandoned W | Must not be applied |

The gateway sees the same in both. Further reads could measure the age to within their round trip, and so separate these
two. But the same pair exists for any delay below that round trip plus the 20 ms to which the kernel dates an arrival. So
an interval of 0 would refuse a single client's consecutive puts, with no fault.

A smaller interval is possible, and was rejected. It would refuse such puts wherever a round trip or a busy gateway
exceeds it, and no client could rely on it: a delay before the first read has the same effect as a longer one in the proxy, which has no bound.

## Test

`OverlappingWrites.*`, in which `PutWhoseFirstReadIsOvertakenDoesNotReplaceALaterOne` is the expected failure, and
the S3 workload of the random simulation. `RandomPipelines.*` checks the 100 ms on random histories.
