# A few slow machines among many

## Problem

With datagrams, setup F of [many-machines.md](../docs/many-machines.md) served 2 million operations a second, but
missed the SLO at 400,000: three runs had a read p99 of 128 to 262 ms, and 12 to 6,974 failures. The counters showed a few
machines with much steal that accepted up to 1,100 connections a second, and retransmitted 3,000 to 8,000 SYNs.

A client with 20 requests a second meets one of 150 machines every 7 s, and lives for 60 s. It cannot learn
which are slow, and drew three wrong conclusions:

| Observation | Conclusion | Now |
|---|---|---|
| One read took over 75 ms | The network is congested, so no read is hedged for 1 s | A late read that a prompt one has overtaken is no sample |
| A write had no reply for 200 ms, as in every failover | UDP is blocked, so the write opens a connection | Its datagrams back off, and it connects after 500 ms, or 2 s if the node is slow |
| A datagram expired in a queue and was refused | The ticket is invalid, so all writes use connections | A refusal after more than 2 s changes nothing |

## Diverting reads

The leader knows each node's heartbeat round-trip time. `SlowNodeDetector` compares it with the median of the nodes
that use the same monitor, and each reply to a client carries the outliers. Reads are 90% of the operations and about
half of a machine's packets, so without them a slow machine can still take its writes, which nobody else can.

Each cell has seeds 1 and 2 of `reckon_overload_simulator`. The first column is `--setup A --overload 0 --warmup 25
--recovery 0 --slow-link-factor 0.15`. The second is `--setup F --load 3 --overload 12 --recovery 0`, in which all
links are equal and 94% busy.

| Variant | Failures with one slow machine | Failures, and read p99 in s, near capacity |
|---|---|---|
| Before | 122, 146 | 0, 0; 1.5, 1.4 |
| The second and third corrections above | 101, 71 | 0, 4; 1.3, 4.0 |
| All three | 72, 119 | 18, 0; 3.1, 1.5 |
| Also divert all reads of a node that is 50 ms above the median | 0, 0 | 8, 39; 3.5, 6.5 |
| Divert a share that grows by 9% and shrinks by 0.8% every 250 ms (kept) | 1, 0 | 0, 0; 1.7, 1.1 |

Only the list removes the failures. The first correction shows in the read p99 of `--setup F --slow-link-factor 0.3`:
358 and 193 ms with it, 444 and 661 ms without.

On the real F, the first run with these changes met the SLO at 400,000, 800,000 and 1,000,000 with no failure. That run
also gave the nodes IP addresses. With host names, each client had resolved each node's name on threads of its own,
which on 53 machines took 57% of a core on a client machine instead of 42%. The machines differed too, so the gain on F is
not that of one change.

## The end of a cut-off

That run still had 24 failures after a cut-off of 5 s. In the simulator they were the oldest operations: their
datagrams were lost, so they waited for the budget, while the backlog passed them as first attempts. They are now first
attempts again. With `--setup F --warmup 5 --overload 0 --cut-off 5 --recovery 6 --normal-rate 3000 --steady`, three
seeds had 145, 275 and 331 failures before, 35 to 152 with only a refund for such a repetition, and none now.

## Wrong guesses

- **"The list replaces each client's own record of slow hosts."** Without that record, four seeds near capacity had
  1,246 to 3,090 failures instead of 0 to 10. For busy clients it balances the load faster than heartbeats can.
- **"A CPU hog on two of 30 machines reproduces F."** With 65% and 45% of their time taken, the old code had a read
  p99 of 17 ms and the new one 14 ms.
- **"All clients should divert the same pgs, to cache each object once."** That moves a hot key whole to the next member.
- **"Closing the window during a cut-off saves enough sends."** Sends per success fell from 1.31 to 1.25, against
  a target of 1.2, and failures after the cut-off rose from under 50 to several hundred.

## Open

- A rack whose nodes share one link is marked down when that link's queue jumps to 300 ms, because its silence looks like a
  cut-off. The simulated F shows it in a cold start at 2,600 operations a second.
- Sends per success after a cut-off are 1.27 to 1.31 in `ClientsThatAreCutOffForFiveSecondsHaveNoFailure`, against a target of 1.2.
  Each request that the cut-off drops is a second datagram, where TCP's retransmission was not counted.

## After a cut-off

A node's round-trip samples are high for about 400 ms after a cut-off, so it is listed as slow for a few seconds, and a
datagram that a second cut-off loses waits 1 s. In 24 seeds of `RackFlap` with links as the fault, the longest operation
was 0.43 s before this list existed and 1.37 s with it. A datagram is now repeated early if its node has replied since,
and the client's reads from that host are not slow: 1.19 s. That special case is gone again: the leader now ignores
a node's samples for 1 s after it was down, so it is not listed at all.

## A cut-off before a short queue

600 clients use half of a 100 Mbit/s link with a queue of 20 ms, and are cut off for 5 s, eight times. Of 210,000
operations, 99 fail through `reckon bench` and 33 through `reckon::Client`. These are single runs on a machine with about three
runnable threads per core. The backlogs overflow the queue, but the replies that arrive show no delay. So the windows
stay open, clients with replies earn credit for more hedges, and the others lose every attempt at the budget's floor.

| Variant; none is in the product | Result |
|---|---|
| After three unanswered paid sends, one send to a node per second | Sends per success fell from 1.27 to 1.23, but 46 operations failed in `CutOffAtTwiceTheNormalLoad`. |
| Also, an operation near its deadline repeats every 100 ms | 3 to 44 failures in three cut-offs |
| Instead, any loss within 5 s of the outage halves the window | 1 or 2, against 127 beside it without a change. A rack that failed in those 5 s cost the simulated F 55 operations. |
| Only if over a fifth of the attempts are lost, and the outage's marks on nodes are cleared | 2 and 16 failures in the eight cut-offs, and 1.199 sends per success. A healthy rack was marked down in 1 of 12 seeds of F, against 0. |

The last row uses `--setup F --warmup 7 --overload 0 --cut-off 5 --recovery 2`; the seed is 1.
