# MON-10: an empty monitor with a new key never rejoins

**Found.** By the model tester of the monitors. During a key rotation, a monitor that started empty with the new key
stayed a learner.

**Cause.** It fetched the log only after a call from the leader, whose key it could not verify without that log.

**Fix.** A learner that hears no leader asks the members once a second (message 712). A leader whose calls to it fail
answers with its ballot, and the learner fetches the log over its own connection. That also serves an old disk, and a
monitor that is being added.

**Rejected.** The pre-vote cannot carry this, because a monitor refuses a sender that it cannot call.

**Tests.** `MonitorMembership.EmptyMonitorWithANewKeyRejoins`.
