# CLIENT-50: a client with many operations takes faults and long paths for overload

Found by the simulator, once splits gave a pool 16 to 64 pgs, for each of which one client checked P9 at the same time.

**Symptom.** An operation fails with "the request was not sent, because the cluster or this client is overloaded", or is not repeated for seconds, although its
pg serves. With one client for all pgs, 8 of 2,500 seeds of `--splits --lasting-faults 1` missed P9.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Any latency above 250 ms counted as a queue, so a round trip of 600 ms allowed one attempt at a time. | Three consecutive latencies within a sixteenth of the lowest so far become the base latency, up to 750 ms. | `LongRoundTripIsNotTakenForOverload` |
| A silence of 500 ms shrank the window, even where a reply takes longer without a queue. | It must also exceed the base latency plus the target. | `ManyGetsOfOneClient*` |
| Coded reads through relays took 200 to 700 ms, and the bulk window took the difference for a queue. | Up to eight bulk attempts may always be in flight if they total under 1 MiB. | `LowestLimitAllowsSeveral*` |
| A primary holds a put while another member fails over. The client took its datagram for lost, and the primary's next reply for proof that the link works, and so assumed congestion for 5 s. | Only the reply to a repeated mutation proves such a loss, and a late reply to the first datagram refutes it. | `PutsDuringFailover.*` |
| In congestion the budget allows two transmissions a second. Each of 25 refused puts spent its turn on a poll, and then queued again. | While operations wait for the budget in congestion, a map that was confirmed in the last second needs no poll. | `RefusedPutsOfACongestedClient*` |

Seed 4416 at commit 6eb2db85 had the last two causes; its window held nothing back.

## What failed

| Variant | Result |
|---|---|
| The base latency may rise to the lowest latency so far | Clients that start on a saturated core never see a lower one. `ClientsWithTooLittleCpu*` fell from 914 to 722 operations a second. |
| The same, if one latency is near that minimum | 728, since each new minimum is. |
| The bulk window starts at a base latency of 750 ms | It failed no test of large objects, but each generation of short-lived clients would add its target to a lasting queue. Not kept. |
| The check keeps one rate for each pg after splits | The smallest simulated stores then completed about six puts a second, each in up to 2 s. That is a real overload, so the check keeps its total rate. |

## What remains

A new client needs about four round trips to recognize a long path. A path above 400 ms whose latency varies by more than a sixteenth still gets a window of one attempt, or of 1 MiB.
