# SVC-37: a burst of link delay returns an isolated node

**Found by.** The simulator, with seed 12009027 at 750e63bf: 24 nodes, 16 of them with blocked links and ports.

**Symptom.** A member to which its primary had no path was marked down 2.2 s after the fault, and up again 0.5 s later, although its peers still reported it. It was still up
when the put timed out after 5 s, which misses P9.

**Cause.** The leader ignores reports of isolation while a node has a queue, unless the isolation is already confirmed. But `FailureDetector::evaluate_links` computes that
confirmation again in each tick, from a delay that includes the node's timeout extension. The node reported a link delay that gave an extension of 900 ms, which
withdrew the confirmation. The reports were then ignored for three extensions.

**State.** Open. Keeping `is_isolation_confirmed` for as long as `isolated_since` is set fixes the test and the seed, and the other 50 tests of `LivenessTest` pass with it. It was found after the last change of
the release's failure detector. It was not run against the overload tests, where it could keep a congested node down for longer.

**Tests.** `LivenessTest.LaterBurstOfLinkDelayDoesNotReturnAnIsolatedNode`, an expected failure. It also checks that the node is marked down again.
