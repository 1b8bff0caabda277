# SVC-11: 32 idle connections block `/health`

Found by the model tester of the clients and connectors. Every probe of a healthy daemon failed
until they timed out after 10 s.

## Cause

The metrics server drops a new connection at its limit, and evicts none.

## Fix

None has been tried. It could close its oldest idle connection, as the gateway does.

## Test

`test_idle_connections.py`, an expected failure
