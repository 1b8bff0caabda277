# MON-11: unusual values in admin commands

**Found.** By the model tester of the monitors. A `monitor replace` that was refused for a long address had changed the
members. One node got all 65,536 pgs of a pool. `map diff` aborted on a label that is not UTF-8.

**Cause.** Only the edit of the map validated the address, after the Paxos entry. The estimate of pgs ignored hosts. The
JSON library throws on invalid UTF-8 by default.

**Fix.** Additions and replacements validate the resulting map first, and `monitor replace` refuses a wildcard address.
The estimate models the draw of racks or hosts without replacement. `map diff` replaces invalid bytes.

**Rejected.** Sampling real placements overestimates the busiest of many nodes unless the sample is large, and would run
on the leader's event loop.

**Tests.** `MonitorMembership.RefusedAddress*`, `PgLimit.*`, `test_map_diff_prints_a_label_that_is_not_utf8`.
