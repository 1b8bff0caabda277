# Client retries, hedging and map polling

## Problem

A paused node must stall a read for under 0.1 s, long before the monitors mark it down. The same
client must not multiply the load on a cluster that is merely slow. To a production client, with 20
requests a second over 600 nodes, the two look the same: one late reply from a node that it has not
heard from recently.

## Decisions

[sender-policy.md](sender-policy.md) has since replaced the two budgets by one.

**Every hedge is budgeted.** A read is hedged after 25 ms, within 5% of reads plus one a second.
Unused credit halves each second. These alternatives were rejected on paper:

| Option | Why not |
|---|---|
| Free hedges when the node is silent | To a quiet client every late node is silent, so overload triples. |
| A token bucket of fixed size | A busy process needs hundreds of tokens in the first 25 ms of a pause. A quiet client would spend as many on a minute of duplicates. |
| One budget | Slow replies would use it up before a node stops. There is one for slow and one for silent nodes. |

**A silent node is avoided**, apart from one probe each 500 ms. In simulation at 1,000 reads a
second with one of six nodes paused, p99 stays under 5 ms and the maximum under 100 ms.

**Retry delays follow the operation's age**: they double from 4 ms, but to at most a quarter of the
age, between 80 ms and 1 s. Plain doubling would be asleep for up to 0.5 s when a 0.7 s failover ends.
There is no delay if the refused send took 80 ms or more. A primary holds a write for 250 ms while
its pg peers, so the client used to be asleep for up to four fifths of a long stall. One write took
4.4 s although every pg had peered after 2.6 s. Subtracting the time in flight from the delay was
tried first: it put a send just before the deadline, which turned `Unavailable` into `OutcomeUnknown`.

**`Unavailable` or `OutcomeUnknown`** is one counter: sends less definite refusals. The request id
gets a new creation time only while it is zero. The client extrapolates the cluster time with its
monotonic clock; otherwise a client idle for 59 s would have one second for its retries.

## Wrong guesses

- A late read that had no hedge credit polled for a newer map instead. With every node 200 ms slow,
  1,000 reads of a quiet client became 3,166 requests: the polls undid the budget. A read now polls
  only after 500 ms, and the test holds the total under 1,250.
- The 200 ms pause between bootstrap attempts also delayed the first poll after the map had arrived.
- One monitor's `AccessDenied` was final. The simulator restarted a monitor with an empty disk, which
  knows no client keys. It now takes a majority, or a storage node.
- That majority could consist of monitors that were empty at different times, because a denial
  counted until the monitor was asked again. The rule existed in three copies, and only the node's
  had been corrected. `KeyDenialTracker` replaces all three: each monitor of a majority must deny the
  key before and after one instant. It compares send times, so unlike the node's rule it does not
  take a delayed reply for a repetition. A wrong key now costs five handshakes with three monitors.
- A saturated `reckon bench` sent 188,000 bootstrap requests in 4 s, because each logical client saw
  its own polls go unanswered for 1 s. The wait is now 5 s while the shared connections deliver any
  reply. Clients also kept their monitor connections open for good, and now close them.

## Limits

With one of six real nodes paused, the slowest read of a read-only load took 44, 26 and 25 ms in
three runs. Under writes, two kinds of read miss 0.1 s, and no hedge can help either:

- A key whose write was in flight at the paused primary is undecided on the other members until the
  failover: 0.6 to 0.8 s.
- Reads that began at the time of the failover took up to 0.18 s on a machine whose disk was busy
  with builds. The probable cause is the wait for peering, which syncs to disk; the simulator does
  not show it.

A client spreads a key over its replicas only if the key is hot in its own process. A key that
20,000 processes read once each goes to one member, until hedges and refusals move some of it.

## CPU cost

`client_core_benchmark`: 4 KiB, 600 nodes, 32,768 pgs, including encoding, decoding and the
messenger, but no transport. The machine was busy with builds, so the figures are indicative.

| Cache of target sets | get, ns (three alternating runs) | put, ns |
|---|---|---|
| Hash table by pg | 1,923, 1,856, 1,536 | 1,919, 2,012, 1,687 |
| Array of 12 bytes per pg (chosen) | 1,338, 1,574, 1,489 | 1,533, 1,724, 1,616 |

The goal was 1,000 ns. The hash table had been 14% of the profile and reading the clock is 9%; the
rest is flat. The cache holds target sets, not replica sets, because up and down changes leave them
valid: a flapping rack would otherwise empty it several times a second.
