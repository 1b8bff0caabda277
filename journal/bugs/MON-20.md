# MON-20: a leftover monitor of 0.3 stopped finalized nodes

**Found by** a model tester of the operator's tools, by reading, and reproduced in the simulator. A monitor that had been removed before the upgrade
still ran at an address in the nodes' configuration. Each node that started before the quorum had formed exited.

**Cause.** The fix of [MON-1](MON-1.md) took one monitor that did not know message 710 as proof that the monitors run 0.3 on outdated directories.

**Fix.** The node asks every member of its map, and exits only if a majority does not know the message. Otherwise it turns to a member that does.
It still admits no stamp without the check.

**Tests.** `MonitorOfRelease03.*`.
