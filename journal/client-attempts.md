# One rule for a client's attempts

## Problem

One step beyond its capacity, a cluster of 0.2 collapsed and stayed down while the load lasted. Setups A and F
are those of [many-machines.md](../docs/many-machines.md). These are single runs of 24 to 36 s with a flapping rack.

| Setup | Offered | Client | Goodput | Read, write p99, ms | Failed |
|---|---|---|---|---|---|
| F | 300,000 | 0.2 | All | 96, 236 | 0 |
| F | 400,000 | 0.2 | All | 178, 311 | 20 |
| F | 400,000 | Experiment | All | 74, 215 | 5 |
| F | 600,000 | 0.2 | 87,000 | Timeouts | 6.4 million |
| F | 600,000 | Experiment | All but the failures | 1,311, 2,785 | 18,037 |
| A | 120,000 | 0.2 | 11,000 | Timeouts | 3.2 million |
| A | 120,000 | Only the link probes removed | All but the failures | 2,032, timeouts | 9,940 |
| A | 120,000 | Only the experiment's other three changes | 6,000 | Timeouts | 2.3 million |

The experiment had no link probes, read from connected members, opened no connection for an early hedge, and
used ordinary TCP backoff. It broke P9. It showed the cause, though: a client with 20 requests a second cannot
tell congestion from a broken link, so all 20,000 searched for relays just when the network was full.

## Design

Every transmission belongs to an operation ([attempt-policy.md](attempt-policy.md) has its present form). The parts in `src/client/attempts`
send nothing by themselves. They replace the client mode of `LinkProber`, `ConnectBudget`, `ConnectPacer`,
`SenderPolicy`, `RetryBudget`, the windows per node and the admission deadline.

| Value | Reason |
|---|---|
| Floor of one transmission in 500 ms | P9 with 3 of 600 nodes, 3 of 5 monitors and a stale map needs about five steps in 5 s. |
| One in 100 ms, for 2 s after a poll or ping that was answered without a queue delay | Pings that wait for their relay's own search use up the credit. With the floor alone, a client then took more than 2.4 s to reach a pg that already served, and missed P9. A cut-off or congested client gets no such answer. |
| No second backoff after a refusal | A poll that took the last credit made the retry wait up to 1 s more, although the pg already served. |
| A needed transmission pays for two | At the floor alone, 100 waiting operations would take 50 s. |
| 3% credit for a delayed success | Keeps the sends per success under 1.2 in overload. |
| Queue delay targets of 150 and 250 ms | Above the latencies of a healthy cluster, and below TCP's 1 s for a SYN. |

## Variants in the simulator

Setup A scaled to a capacity of 3,000 operations a second, at twice that load ([simulated-congestion.md](simulated-congestion.md)).

| Variant | Result |
|---|---|
| 0.2 | Goodput 0 |
| The budget refunds every transmission that succeeds | About 100. In congestion a hedge often wins, so hedges paid for more hedges. |
| Refunds only while replies show no queue | 1,500 to 2,200. The rest was the servers' own probes ([server-congestion.md](server-congestion.md)). |
| Waiters served oldest first | After an overload, the backlog delays every operation for several timeouts. |
| Newest first after a long wait | Starves closed loops. `ServiceOrder` therefore also compares the rates of starts and replies. |
| Silence counts as a queue | A busy client with three reachable nodes earned no credit from 1 ms replies, and took 7 to 9 s instead of P9's 5. Silence now only shrinks the window. |
| An operation is sent while the estimator's timeout fits | A client that was cut off sent each operation just before its deadline: 230 to 300 connections in 20 s, against 46 with that alone corrected. |

## Variants on setup A, with TCP only

Single runs, each adding to the previous row. Storage machines had 30 to 45% of a core stolen.

| Change | 120,000 offered: goodput, failed | 240,000 offered: goodput in each 5 s, thousands |
|---|---|---|
| The rule | 108,700; 203,054 | 100, 127, 103, 108, 109, 95 |
| No hedge before 1 s in congestion | 103,000; 192,249. Repeated: 96,700; 295,480 | 124, 152, 144, 119, 122, 100. Repeated: 111, 120, 127, 107, 97, 80 |
| Ordinary TCP backoff, and reads avoid slow hosts | 113,600; 34,231 | 105, 144, 154, 136, 137, 119 |
| 30 s to connect, and one SYN-ACK retransmission | Not run | 120, 156, 158, 153, 157 |

The collapse was gone, but the last three did not meet the SLO within 20 s after the load fell to 40,000. The
slowest machine's link stayed full of retransmitted SYNs, which no budget of a client controls, and of the servers'
probes. [Datagrams](datagrams.md) remove the first, since only the client repeats one.

## Large reads

The floor allowed two hedges a second of any size, so at twice the capacity for 667 kB gets, 80% of the sent bytes
were delivered. A queue target of 250 ms instead of 1 s gave 88%. With no early hedge while the budget is overdrawn
as well, 95%. These are single runs on a loaded machine.

## Setup F

The first attempt measured nothing: during the preload, one slow machine's probes kept its link full for four
minutes ([server-congestion.md](server-congestion.md)). The second is in the manual. Its counters show the next fault.
A slow machine accepted up to 1,100 connections a second, and a normal one about 30, because a client takes a late
or expired datagram as a reason to connect. The machine then spent its link on 3,000 to 8,000 SYN retransmissions a second.

## A monitor in a minority

A client whose primary was in a minority partition pinged it through a monitor of that minority, and took that monitor's map
for current, so it never asked another server. 85 of 800 new clients were still waiting after 30 s. A monitor's reply now says
whether it has a leader, as a node's says how old its map may be, and all 800 finish within 5 s.
