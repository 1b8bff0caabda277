# SVC-10: large puts time out after a firewall forgets idle connections

Found by the model tester of the clients and connectors. 4 of 8 puts of 667 kB failed after 10 s on
a healthy cluster, while small puts succeeded.

## Cause

Nothing replaced a stalled bulk connection before its TCP timeout of 30 s. Each reply to a small
request ended the use of a relay, and the bulk connections to the relays were dead too.

## Fix

An operation closes a bulk connection, to its target or a relay, that has had no acknowledgement for
1 s although a later request had a timely answer. A congested or cut-off client gets no such answer,
so it opens no further connection.

Small requests took a relay in time, but left the dead connection open. A second model tester had the firewall forget the
connections four times in 20 s, which used up the paths: a put took 7 s. Once a relay has served a request, the client now closes the
stalled connections of its other attempts, and that put takes 2.2 s.

With all connections of a small cluster dead, each poll and ping used one of them, so the first get waited 3.6 s for a monitor. It then found the
bulk connections dead one after another, and took 4.7 to 5.6 s in three runs. A poll now goes by datagram if its connection has stalled for 250 ms, and a prompt answer closes that connection.
A node's idle bulk connection is closed with a dead one. That get took 0.6 to 1.1 s in five runs.

## Test

`test_idle_connections.py`: only large puts, large and small ones, and chunks with every connection dead.
`ServiceDelay.ClientClosesAStalledConnectionOnce*` and `ClientWhoseConnectionsAreAllDead*` for small requests.
