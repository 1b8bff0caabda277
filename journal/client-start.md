# Many clients that start at once

## Problem

20,000 clients that started together had a read p99 of 1.4 to 1.8 s. Each needs a key exchange, a ticket and a full map from one of five
monitors, and a monitor has one thread. On one machine that costs it 115 to 330 us for each client, with a map of only 30 nodes. At 4,000 clients a
monitor, that is 0.5 to 1.3 s before the cost of a virtual network. The parts were not measured separately; a key exchange is about half
([resumed-connections.md](resumed-connections.md)), and the full map is encoded once.

## Options

| Option | Assessment |
|---|---|
| Handshakes on the monitor's other cores | At most four times the rate, and the packets remain. Not built. |
| The ticket in a datagram under the access key | No key exchange, but all traffic would lose forward secrecy. Not built. |
| Every client first asks for nodes by datagram | One more round trip for every start, and a delay where UDP is blocked. Not built. |
| The same, only when its connection is late | Chosen. A start without a backlog is unchanged. |

A client without a connection after 50 ms sends its monitor one `SeedRequest`. A monitor with waiting handshakes answers with three nodes.
The client closes the connection, whose handshake the monitor then skips, and gets its ticket and map from a node.

## Results

`benchmarks/scale/run.sh client-startup --nodes 30 --pgs 512 --clients 4000 --rate 8000` ran with three monitors, on a machine with a load average of
60 to 90. Its latencies, of 1.5 to 4.5 s, are those of the contended cores, and decide nothing.

| Version | Monitors' handshakes | Monitors' CPU for each client, us |
|---|---|---|
| Release 0.4, three runs | 4,138, 4,173, 4,256 | 197, 115, 328 |
| With seeds, two runs | 1,651, 1,485 | 145, 160 |

The target, a read p99 of 500 ms for 20,000 clients, has not been measured.

## What failed

| Variant | Result |
|---|---|
| The request is repeated after 100 and 200 ms | 1,200 simulated clients took 1,137 ms instead of 769: the repetitions queued before the others' first requests. |
| Every monitor answers, and a client asks whatever delays its handshake | Clients that were short of CPU time made two key exchanges, and 461 calls failed in `ShortLivedClientsRecover*`. |
