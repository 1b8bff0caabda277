# KEY-6: a key without rights stalls a node and holds unbounded memory

Found by the model tester of the runtime. One mutation with 16 million empty conditions stalled a node until it was
marked down. 64 connections, each one byte short of a 16 MiB frame, held 1 GiB in a node and in the leader.

**Cause.** The codec built a whole list before `is_valid()` saw its size. The transport had no limit on the total of
incomplete frames, and no timeout for them.

**Fix.** For a key with the role `client`:

- `Messenger` decodes with `DecodeLimits`, which refuse a list of over 64 structs or 2^20 integers by its count. A limit
  in each struct was the alternative, but the next message with a list would lack it.
- `ReceiveBudget` refuses a frame above 4 MiB at its header. A key has at most 256 MiB in large incomplete frames; further
  ones are not read until there is room, and small frames pass them. Beyond 4,096 incomplete frames the connection is closed.
- A frame that does not grow for 30 s closes its connection, or for 3 s while others of its key wait.

The frame limit cannot be the 1.1 MiB of a put, because a listing names up to 2^20 pgs. Relayed requests and datagrams
pass through the same decoder with the sender's key. The other roles can already write every pool or join the cluster, and
have no such limits.

**Cost.** A client that is paused for 30 s in the middle of a frame reconnects.

**Tests.** `MessengerTest.RefusesOversizedListsOfAClient`, `ReceiveBudgetTest.*`.
