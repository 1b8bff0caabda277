# Congestion in the simulator

## Problem

On real machines, the client of 0.2 collapsed one step beyond the network's capacity, and no simulated test
showed it. The simulator delivered whole frames over links with no limit, and `is_stalled` was true only
on a blocked link. The collapse needs the opposite: a link that works but makes TCP retransmit.

## Design

`TcpEndpoint` models Linux's TCP with the production socket options, and `SimulatedLink` a drop-tail queue
in each direction. Packets carry sizes only. A request takes 7 packets on a new connection, plus the reset
that closes it, and 3 on an idle one. The transport probe measured 10, with an orderly close, and 3.2.

The frame model stays as the default. It needs one event for a frame, and the existing scenarios force their
interleavings on its timing.

Not modelled: flow control, a retransmitted SYN-ACK, keepalive, CUBIC's growth function, the descriptor limit
and the first key exchange of a client.

## Scaling down

A full-size run has tens of millions of operations, so the load and the links are both scaled to 3,000
operations a second. Four first attempts were wrong.

| Attempt | Result with the client of 0.2 | Correction |
|---|---|---|
| Links in force from the cluster's creation | A did not finish in 120 s of real time. F's nodes did not join in a virtual minute. | The servers get their links after the first peering. |
| Only `Channel::Control` scaled down with the load | Heartbeats were right, but peering and the nodes' probes still had 30 or more times their real share. | Every packet between servers is weighted, except replication and relayed calls. |
| A capacity of 4 packets per operation, the mix of new and open connections | A collapsed at its capacity, and after a cut-off at its normal rate. | 6 packets: the real capacities were measured on new connections. |
| A monitor's link at its scaled rate, 120 packets a second in F | Each packet took 8 ms on an idle link. | A burst of 100 ms |

## The client of 0.2

Seed 1 at commit 5dccf53, with a rack killed every 10 s. Overloads follow 5 s at the normal rate.

| Setup | Load | Goodput | Other results |
|---|---|---|---|
| A | 1,000/s, the normal rate | All | Read p99 17 to 40 ms from the third second |
| A | The same, cut off for 5 s | All | 1.52 sends per success |
| A | 3,000/s | All | Read p99 25 to 51 ms |
| A | 4,500/s for 15 s | 772/s in the first 5 s, then 0 | 63,688 of 72,616 operations fail. Healthy nodes are marked down 145 times. |
| A | 6,000/s for 7 s, then 1,000/s for 14 s | 0 from the fourth second to the end | 800 to 2,400 requests a second to the monitors. The links stay at 116 to 149% of their rate. |
| A | 6,000/s for 6 s, without the client's link probes | Under 100/s | The probes are not the only cause at this load. |
| F | 3,000/s for 15 s | All | Read p99 145 to 181 ms |
| F | 3,750/s for 7 s | All | The real F collapsed at three quarters of its capacity. |
| F | 9,000/s for 4 s, then none | 134/s from its third second | 30,451 of 42,028 operations fail. The links are still full 8 s after the load has ended. |

Both collapse for good, but at higher loads than the real setups: the real A collapsed at its capacity, where
removing the probes was enough. The tests therefore use two and three times the capacity.

A run without a collapse takes 5 to 10 s of CPU time. A collapsed A takes about 2 s for each virtual second,
much of it in the timers of the link probes.

## Large replies

`LargeReadsAtTwiceTheCapacity*` first had 72% goodput against its limit of 80%. The simulated transport never reported
that a frame was arriving, so its clients hedged transfers that real ones await. It passes since `TcpEndpoint` reports that.

## Open: a closed loop over many clients

`ClosedLoop.*` fails with setup A and 12,000 operations in flight: 1,351 time out, although the links are 99% busy and the mean
latency is 1.4 s. Each new operation goes to a random client, so for one client the loop is open. The backlog probably
collects in the clients whose windows are smallest.

A trace of real processes confirms that: 300 clients, 6,000 operations in flight, and six nodes on one core, beside a build on other cores. The
clients without a backlog keep the shared queue at 100 to 150 ms, just below the target, where a window grows by only half an operation per round
trip. A few replies of over 1 s had closed some windows to 1 or 2, and up to 600 operations then waited behind each.

| Target delay | Failures of about 550,000 |
|---|---|
| 150 ms (kept) | 671, 1,397 |
| Plus an eighth of the oldest waiter's age, up to 250 ms | 914, 664 |
| The same, up to 450 ms | 0, 88 |

The last row is not in the product yet. After a cut-off every client has an old backlog, so it would triple the network's queues just then,
and it has not run on setup A or F.
