# MON-13: a monitor with a stalled disk counts as healthy

**Found.** By the model tester of the core, with `fsfreeze`. Health stayed `ok`, and the restart of another monitor
stopped all commits.

**Cause and fix.** Those of [MON-8](MON-8.md), whose rule measures how long a write has waited, whatever the reason.

**Tests.** `PaxosStalledDisk.OthersCommitBesideAFrozenDisk`.
