# CLIENT-20: a silent first address of a name blocks its other addresses

Found by a model tester of the clients. With dual-stack server names and a firewall that dropped IPv6,
every call failed, also with a timeout of 100 s. Release 0.3 did the same.

## Cause

Each address had the whole connect timeout of 30 s. Long before that, the client replaced the stalled
connection, and the new one began at the first address again.

## Fix

As in RFC 8305, the next address starts after 250 ms, the second has the other family, and the first
connection wins. The resolver then lists that address first, also for datagrams.

## Test

`ConnectorTest.*`. The tester's three commands failed before, and now take 0.3 to 0.6 s.
