# SVC-9: unanswered host names block all other lookups

Found by the model tester of the runtime. When the names of a dead rack got no answer, puts to other nodes failed.

**Cause.** Two threads served one queue of lookups, and each connection attempt added one.

**Fix.** Each address has at most one lookup in progress, on its own thread, and its callers share the result. A connection that
waits for its lookup counts as stalled, so a relay can carry its calls. At a thread limit the lookup fails, and the destructor no longer
starts a thread. There is no cache, which would delay a change of address.

**Cost.** One thread for each name that is being resolved.

**Test.** `ResolverTest.UnansweredNamesDelayNoOtherNameAndHaveOneLookupEach`.
