# CLIENT-41: an I/O thread crashed the application after a failed allocation

**Found by** `test_calls_report_a_failed_allocation_truthfully[asynchronous]`, as a segmentation fault in `IoThreadPool::find_socket()`. It needs
a second offloaded socket, and four series of runs on a busy machine each reproduced it.

**Cause.** An Abseil hash map is corrupt after an insertion has thrown. The client abandons such a loop ([CLIENT-2](CLIENT-2.md)), but its I/O
threads kept reading the map of sockets. Likewise, the other threads kept using the queue of steps after an allocation had failed in one.

**Fix.** The sockets are in a `std::map`. A failed allocation on one I/O thread stops all threads of the pool.

**Test.** `IoThreadAllocation.FailureInAddSocketLeavesTheOtherSocketsUsable`
