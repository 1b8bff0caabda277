# A refused membership change executes later

**Found.** Suspected from reading, and reproduced in the simulator: a copy of a `monitor replace` that had been refused
succeeded once the monitor had stopped.

**Cause.** Membership changes entered the log of admin changes only when they succeeded.

**Fix.** Final refusals are logged like those of other changes. `monitor add` and `remove` repeat one request while it
is `unavailable`, so they mark their last attempt, whose refusal is logged too. A replacement now also waits for a
change in progress.

**Rejected.** Logging every `unavailable` would end the repetitions of a 0.3 command at the first one.

**Tests.** `MonitorMembership.DelayedCopy*`.
