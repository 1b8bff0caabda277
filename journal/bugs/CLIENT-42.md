# CLIENT-42: a reported queue hid the power loss of a primary

Found by the simulator.

**Symptom.** A put timed out after 10 s, although its pg had a new primary after 1 s. The client sent nothing after the request.

**Cause.** A client waits for eight times the link delay that the last reply reported for the target, before any further attempt or poll.
That delay has no bound, and only a reply renews it. An idle client kept one of 1.3 s from a fault that had ended.

**Fix.** After 2 s of such a wait, the operation polls another server once a second, on the budget. The reply has the map and the current
delays. A shorter bound on the wait would instead repeat requests into a real queue.

**Tests.** `ClientPathTest.ReportedQueueDoesNotHideThePowerLossOfAPrimary` and `AttemptPolicy.LongQueueDelaysNoPollBeyondAnOutage`.
