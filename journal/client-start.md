# Many clients that start at once

## Problem

20,000 clients that started together on setup F had a read p99 of 1.4 to 1.8 s in their first 5 s. Each needs a key exchange, a ticket and a
full map, and got them from one of five monitors.

**The first guess was the monitor's CPU,** which needs 115 to 330 us for each client. A client whose connection was 50 ms late therefore asked
for storage nodes by datagram, and closed the connection. That saved 60% of the monitors' handshakes, but the p99 on F stayed at 0.9 to 1.8 s.

**The limit is the packet rate of the monitors' machines.** The [probe](where-the-time-goes.md) saturates such a machine at about 15,000 exchanges a
second. Its 4,000 clients had each opened a connection before they were referred, and the leader also gets 6,000 heartbeats a second.
`ClientBurst` in `tests/simulation/load` divides clients, nodes and packet rate by 20, and gives the CPUs no cost. It shows the same delay.

## Options

Each cell has three seeds. The p99 is that of the first 1.5 s, and so above that of 5 s. Packets are those on the monitors' links, in both
directions and without heartbeats, until the last operation has finished.

| Variant | Read p99, ms | Packets for each client |
|---|---|---|
| The connection first, and a datagram after 50 ms | 2,105, 2,101, 2,113 | About 18 |
| The datagram first, and the connection after 50 ms | 580, 555, 541 | 6.6 |
| After 100 ms | 516, 496, 521 | 6.0 |
| After 200 ms | 356, 286, 292 | 4.2 |
| Also a datagram to a second monitor after 50 ms (kept) | 441, 422, 435 | Not counted |
| With `contact_nodes` (kept), one seed | 7 | 0 |

The second monitor costs a burst 130 ms. Without it, every third or fifth start would wait 200 ms while one monitor is down, because no reset answers a
datagram.

A monitor names seeds only above 160 requests a second, or with waiting handshakes. Otherwise it answers with none, and the client connects to it:
a monitor that has just answered is a better source than a random node, which the client may not reach. For the same reason a client uses seeds once.

A contact node answers the same datagram, and only if its map is current. So the file needs no node ids, a few addresses spread the handshakes over all
nodes, and a removed or isolated node costs at most 50 ms. `reckon key create` does not write the key, since release 0.4 would reject that file.

| Not built | Reason |
|---|---|
| Handshakes on the monitor's other cores | The packets remain. |
| The ticket in a datagram under the access key | All traffic would lose forward secrecy. |
| A file in which the clients of a machine save node addresses | A new machine has none, and a library should write no file unasked. |

## Cold clients behind a full link

1,200 cold clients offer 7,500 gets a second to a link that carries 10,000 packets. With the connection first, they got
[20% fewer in their first 5 s](attempt-policy.md#on-an-idle-machine) than with release 0.4. The three versions alternated twice, at a load average of about 25.

| Version | Gets a second in the first 5 s | Handshakes in 15 s |
|---|---|---|
| Release 0.4 | 5,774, 5,910 | 4,285, 4,022 |
| The connection first | 2,083, 4,571 | 7,413, 6,921 |
| The datagram first | 4,722, 5,519 | 5,004, 4,639 |

So most of the loss came with the additional handshakes. Clients still hedge and repeat more than those of 0.4, and get 7 to 18% less; that was not examined.

## Cost

A start takes one more round trip. The ticket comes with the monitor's map, so that a start still has two requests; with three, short-lived clients sent 1.68 for each success instead of 1.49. Where UDP is blocked, or the monitors run release 0.4, it takes 200 ms longer.

## What failed

| Variant | Result |
|---|---|
| The request is repeated to the same monitor after 100 and 200 ms | 1,200 simulated clients took 1,137 ms instead of 769: the repetitions queued before the others' first requests. |
| With the connection first, every monitor refers its clients | Clients that were short of CPU time made two key exchanges, and 461 calls failed in `ShortLivedClientsRecover*`. |
