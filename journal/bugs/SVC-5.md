# SVC-5: calls fail after a cut-off of 5 s

Found by a reproduction with 600 clients on a link with a queue of 20 ms ([slow-machines.md](../slow-machines.md)). The simulator shows it
as a lasting collapse:

```sh
reckon_overload_simulator --setup A --warmup 10 --overload 0 --cut-off 5 --recovery 7 \
    --normal-rate 3000 --queue-ms 20 --clients 600 --lifetime 0 --steady
```

**Cause.** A client knew congestion only by delay, and a short queue drops packets instead. It took each loss for a broken link, and added
hedges, connections and relays. All windows also doubled in each round trip as soon as the cut-off ended.

| Change, added to those above it | Failures of 66,000, by seed |
|---|---|
| None | 15,678 |
| Replies that follow a loss on the same link count as congestion | 3,637 to 6,314 |
| So does the end of a cut-off, which also clears the marks on all nodes | 43 to 94 |
| The backlog of an outage opens the window as if a round trip took 100 ms | 1 to 15 |
| 200 ms instead (kept) | 0 to 2 |

**Failed attempt.** Three seconds of assumed congestion after every outage gave 0 to 5 failures there, but up to 737 in setup F, whose
busy clients must leave that state sooner.

On real processes, one run of the script had no failure in 210,000 calls. An earlier run with 100 ms, on an overloaded machine, had 257,
against 8,452 beside it without these changes.

**The last failures** were the oldest operations. One that returned to the window went to the end of its queue, unless it was older than
every waiter. The queue is now sorted by age. Four seeds each of the command above and of setup F at twice its normal rate then had no
failure, nor had the script in 210,000 calls. In F, the p99.9 latency fell from 9.2 to 9.6 s to 7.0 to 7.8 s.

**The last excess.** Sends per success were about 1.25, against a target of 1.2. That target allows a client 18 extra sends. Its start takes 2, and the
budget that P9 needs takes 6 of credit and 10 at the floor, which leaves none for first attempts. No call fails because of it.

A count by type in that test gives 7,000 extra sends against the 5,400 that are allowed: 630 at the clients' start, 5,800 that the cut-off drops, and
the rest after it. Of those dropped, 3,000 fall in the first 2 s, in which a cut-off looks the same as the failure of a few nodes. Later the windows
are closed, and what remains are the polls at the budget's floor and the datagrams that share their turns. Each is a step of the search that P9 bounds,
so none was removed at first. These changes then met the target, in the simulator with one seed:

| Change, added to those above it | Sends per success |
|---|---|
| The [attempt policy](../attempt-policy.md), with a datagram in every 500 ms of a cut-off | 1.274 |
| Credit is suspended after three transmissions without any answer | 1.255 |
| Nodes get one transmission a second while no server answers | 1.258: more clients first heard from a monitor, and used it as their relay |
| Attempts keep their permits meanwhile | 1.218 |
| After a monitor's first answer, a datagram precedes the ping | 1.194 |

The script with real processes has not been run on a quiet machine since. At a load average of about 100, 42% of its calls failed with release 0.4, and 51% beside it with these changes.

A timeout of at least 250 ms after the cut-off gained nothing: the duplicate replies were not those of hedges.

**Cost.** For up to 3 s after a cut-off or repeated loss, a read is hedged only after 1 s.

**Tests.** `CongestionTest.CutOffBeforeAShortQueueCausesNoCollapse`, `CutOffAtTwiceTheNormalLoad.*` and
`AttemptWindowTest.ReturningOperationsKeepTheirRankByAge`. `ClientsThatAreCutOffForFiveSecondsHaveNoFailure` has the limit of 1.2.
`BusyClientsThatAreCutOff*` is the expected failure: clients that share a core meet the SLO at 2,000 operations a second, and 117 calls fail after the cut-off.
At 1,600 none does. At 930d2b00 and a load average of 20 to 45, the script had 2 failures in 210,000 calls.
