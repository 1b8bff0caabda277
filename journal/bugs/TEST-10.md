# TEST-10: the check of P6 refused a full map that was smaller than the delta

Seed 6266 failed at e49ab1e7. Every node and the settings had changed and changed back while a client was idle. A server does not have the client's map, so its delta includes reverted
changes, and had 239 bytes against 234 for the full map. P6 allows the smaller one, but the checker refused any full map for a client with the current topology. It now computes the delta from the maps that it has seen, and
requires the full map to be smaller. That is as strict as the promise: a server that always sends the full map failed 39 of 40 seeds.

**Tests.** `RevertedMapChanges.*` scripts both sides of the limit, and detects the mutation `full-map-replaces-smaller-delta`.
