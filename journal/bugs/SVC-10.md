# SVC-10: large puts time out after a firewall forgets idle connections

Found by the model tester of the clients and connectors. 4 of 8 puts of 667 kB failed after 10 s on
a healthy cluster, while small puts succeeded.

## Cause

By reading, nothing replaces a stalled bulk connection while its node answers on another path. It
lasts until its TCP timeout of 30 s.

## Fix

None has been tried. The client could close a connection that has had no acknowledgement for
`send_timeout` although its node has answered since.

## Test

`test_idle_connections.py`, an expected failure
