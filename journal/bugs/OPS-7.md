# OPS-7: drains stopped all writes or filled the other nodes

**Found by** the model testers of replication and of upgrades.

**Cause.** Only the command line checked, on a map that could be outdated. It counted hosts that were down, and ignored
data that was still moving.

**Fix.** The leader runs `check_host_count()` at the commit, for the hosts that are in and for those that are also up.
The capacity estimate includes pending data. It visits every pg, which would stall a monitor, so it stays in the command
line; the request names the placement that was checked, and after a conflict the command plans again.

**Cost.** The command line of 0.3 gets only the check of the hosts.

**Tests.** `Retirement.DrainLeaves...`, `DrainThatWasPlanned...` and `test_consecutive_drains...`.
