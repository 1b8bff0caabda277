# The machines of a hot key

## Problem

At 1,200,000 operations a second on setup F, three of 150 machines saturated and stayed so, and they had the same
indexes in two clusters. With a Zipf exponent of 0.8 over 3 million keys, the first key gets 1.06% of the reads, which is 1.6 times
the mean of a machine. The simulator had only uniform keys, and recovered from every overload.

With skewed keys it shows the fault, at a load that needs 60% of the links:

```sh
reckon_overload_simulator --setup F --machines 75 --clients 280 --lifetime 60 --capacity 9000 \
    --client-link-factor 2 --zipf-exponent 0.8 --warmup 0 --overload 18 --recovery 0 --load 1.9
```

A client's budget is refilled by the prompt replies of all other nodes, so it does not limit what the client sends for one key. Each
late read went to all three members, polled for the map, and after 2 s found a relay, whose TCP connection then retransmitted into
the full queue. Sends per success rose to 1.7, and all links were 97% busy.

## Steps

Each row adds to the rows above it. Cells are failures of about 350,000 operations, one for each seed; near the limit the system is
bistable, so single cells decide little.

| Change | Load 1.9 | 2.2 | 2.3 |
|---|---|---|---|
| Before | 3,699 | | |
| If every target is slow, the next attempt or poll waits 1 s | 0 | 4,580 | |
| The list of slow nodes carries their link delays, and no connection is opened while those explain the silence | | | 4,340 |
| The wait is eight times the link delay | | | 355 |
| Among slow members a read prefers the shorter queue, at random; a listed delay falls by an eighth every 250 ms | | | 1,088, 124 |
| No ping through a relay while the delay explains the silence | | | 0, 1,063 |
| A congested member that is silent ranks like one that answers (kept) | | | 22, 10, 36, 9 |

From the third row on, the clients' table of hot keys has 2,048 slots instead of 256, which was not measured by itself. In the last row every
run has a read p99 of 29 to 112 ms from second 15.

## Wrong guesses

- **"Large reads should prefer the shorter queue too."** All clients moved to the links that had no queue at the last heartbeat, and filled them
  before the next. At twice the capacity, simulated goodput fell from 83% to 65%. Link delays now rank the members only for small reads.
- **"Spreading the key is enough."** With every read at a random member and no other change, 4,335 operations failed at a load of 1.9.
  Together with the wait it was the best variant, with no failure at 2.2, but it caches each object three times.
- **"Clients must detect a hot key sooner."** Two votes instead of eight gave 146 and 4 failures at 2.3, against 22 and 10.
- **"A longer timeout for the first attempt is the same as the wait."** Polls continued after it: 8,394 failures at 2.2.
- **"A write should also wait if any member is slow."** It gained nothing: 6,228 failures at 2.2, against 5,861.
- **"With the later steps, the wait is no longer needed."** Without it, three seeds at 2.3 had 29 to 1,910 failures, and none recovered.

## An isolation must last for two round trips

In `HotKeys.MachinesThatSaturateWhileTheClientsStartRecover` at fee56149, a link filled at about 1.3 s, and the leader changed at 1.9 s. One node
reported round trips of 400 to 730 ms from then on, but no link delay until 4.0 s, because its last eight replies still included one from before the
queue. Peers reported it as isolated from 3.1 s, and it was marked down at 3.8 s. The leader now waits for two of the node's own round trips, up to
1.4 s. That changes nothing below a round trip of 200 ms. Dropping old samples from the link delay was not tried: after a partition, a few
retransmitted replies would look like a queue, which excuses isolation for 5 s.

## A much slower machine can be marked down

These runs precede that rule. With `--load 1.6 --slow-link-factor 0.4`, the start of the clients overloads one machine, and its nodes are marked down as isolated for about
2 s. A link delay needs eight heartbeat replies, so the node with the longest queue reports it last, here after 3 s. Confirming an isolation only
after the cluster's highest timeout extension reduced the nodes marked down in three seeds from 4, 4 and 2 to 0, 2 and 0. But failures rose from none
to 3, 1 and 14, because substitutes no longer took the machine's writes. It was not kept.

## On real machines

These runs of F are from ed6ba80, before the steps above, with a mean steal of 1 to 10%.

| Offered | Read p99, ms | Write p99, ms | Failed | Healthy nodes marked down |
|---|---|---|---|---|
| 400,000 for 60 s | 26 | 182 | 0 | 0 |
| 800,000 for 35 s, two machines with 48% steal | 57 | 430; p99.9 2,261 | 433 | 3 |
| 1,000,000 for 35 s | 65, 89, 77 | 256, 393, 240 | 0, 0, 0 | 0, 1, 2 |
| 1,200,000 for 30 s | 4,325 in the worst 5 s | Timeouts | 0.4%, until over 10 s after the load fell | 1 |

At 1,200,000, the three machines retransmitted 1,800 to 3,300 packets a second. After the steps, no machine exceeded 110, and the worst
5 s after the start had a read p99 of 291 ms. That was on other machines with about twice the steal, and with other changes.
