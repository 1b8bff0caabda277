# SVC-11: 32 idle connections block `/health`

Found by the model tester of the clients and connectors. Every probe of a healthy daemon failed
until they timed out after 10 s.

## Cause

The metrics server dropped a new connection at its limit, and evicted none.

## Fix

A new connection replaces the oldest one that waits for its peer, before or after its request.

## Test

`test_idle_connections.py`
