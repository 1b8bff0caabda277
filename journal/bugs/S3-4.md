# S3-4: behind a proxy, an abandoned write replaced a later one

Found by the model tester of the gateway. HAProxy keeps its connection open after the client's close, and an
abandoned copy replaced the client's next put.

## Cause

After a conflict, the fence read the new version and tried again for as long as the connection was open.

## Fix

Each write reads its key when the request starts. It may replace only a version whose write began at most 0.5
s after its own arrival. A failed fence returns a `FenceConflict` with that age, from a table of the primary's
last 64 keys. If the pg has peered since, no age is known, and the bound is 10 s, so that a failover refuses
no ordinary overwrite.

Refusing every other write would fail concurrent puts. So a plain put or delete succeeds without effect if an
unconditional write provably followed its first read: a library put with a higher sequence number, or an S3
write whose own first read the same node process answered later. The rest get 503.

| Rejected | Why |
|---|---|
| Any unconditional write after the first read counts | It can be the abandoned one, which would then win over the client's next put. |
| A completion counts as overwritten | A reader could see the later object while the upload is still open. |
| No tolerance | The arrival is known to about 20 ms, so a client's second put could not be told from one that preceded its first. |

The first version had several bugs. It identified a node's clock by its boot id, which recurs on other nodes;
the simulator's linearizability check found lost puts in 4 of about 900 seeds. A tester found that a write
within the tolerance hid a later one that it replaced or overwrote from a closed upload, and that pipelined
puts were refused because of their own predecessors. A write's age also left out its wait for a failover, so
the put after it got 503 in 3 of 6 runs with a paused node.

Open: behind a proxy that hides the close, a write that begins within those bounds can still be replaced.
Cost: 503 for a slow write that a conditional write, an edit or a streaming upload overtakes, or whose key has
left the table. The messages gain optional fields. Nodes of 0.3 ignore them and prove nothing, so overlapping
slow writes get 503 until the nodes are upgraded.

## Test

`OverlappingWrites.*`, in which `PutThatWaitedOnlyBrieflyDoesNotReplaceALaterOne` is the expected failure, and
the S3 workload of the random simulation.
