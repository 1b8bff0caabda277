# A second waiter replaced the first on a `Future`

Suspected from reading the code, after it had caused one hang. `await_suspend()` overwrote the waiter, so the first task never
resumed. It now aborts the process with a message, so that the simulator reports any such use. A waiter may still follow
one that was cancelled.

**Tests.** `TaskTest.RefusesASecondWaiter`, `TaskTest.AcceptsAWaiterAfterTheFirstIsCancelled`.
