# CLIENT-30: a child that was forked directly after `open_writer()` hung

**Found by.** A model tester of the clients, in 18 of 40 runs of a writer beside `multiprocessing.Pool`.

**Cause.** Since CLIENT-7, a new writer asks for the map on a background thread. The child inherited the lock of a static
initializer, or of `getaddrinfo()`, from that request.

**Fix.** A `pthread_atfork` handler waits until those requests have ended, for at most 1 s.

**Rejected.** Initializing the statics early leaves the locks of the C library. A blocking `open_writer()` would stall an event loop.

**Cost.** While the cluster is unreachable, a fork within the timeout of a new writer takes 1 s.

**Test.** `test_child_that_is_forked_directly_after_open_writer_can_call`.
