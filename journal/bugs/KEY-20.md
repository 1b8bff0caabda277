# KEY-20: a server that lacked a new key denied it

**Found by** a model tester of the operator's tools; release 0.3 has it too. After `key create` had exited 0, a node that was cut off from the
monitors answered `access_denied`, which clients take as final. Reading found the same for a widened right, for a name that was revoked and
created again, in a monitor outside the quorum, and in a gateway during its lease of 5 s, there also for a bucket that had become public.

**Cause.** Each server decided from its own copy, however old.

**Fix.** The leader acknowledges such a change 400 ms after its commit. A copy that a leader confirmed less than 400 ms ago therefore has every
acknowledged change, and only such a copy justifies a denial.

| Server | Without a confirmation |
|---|---|
| Node | The handshake fails as for a recovering monitor, and a missing right gives `unavailable`. A monitor passes on the leader's answer only once it has the leader's keys. |
| Monitor | The same handshake, unless it hears a leader and has the commits that the leader has announced. |
| Gateway | It waits for a poll, and answers 503 instead of 403 unless that confirms its copy. |

A request whose key was changed during its wait for a poll got 403 even if the key kept the right. It now gets 503.

**Found in the fix,** by a second model tester: with round trips of 200 ms no confirmation was recent enough, so a missing right was never denied.
A node now holds such a refusal until a confirmation covers the request's arrival.

That left the handshake, so on such links a running client whose key was revoked got `unavailable`: 3 of 3 gets on real processes behind
a proxy with round trips of 500 ms. The transport now holds its alert too, and denies the key if a confirmation covers the
handshake and the keys have not changed meanwhile. The wait has no fixed timeout: it lasts while confirmations arrive, within their last latency
and 400 ms of each other. A node that is cut off from the monitors therefore still answers at once.

A gateway waited 2 s for a poll that began after its denial, and still answered 2 of 24 requests with 503 at round trips of 360 ms. It now waits for
a confirmation that covers the request's start, until its last one is 5 s old. From 400 ms on, the simulated monitors keep no leader.

Remembering the name of a refused key, and denying its next handshake, would need no wait. It is wrong, because the key may have been created in between.

**Elsewhere.** `pool_not_found` and `NoSuchBucket` already need a confirmed map or directory.

**Rejected.** Making `key create` wait for every node would fail whenever one is down, and leave the denial wrong.

**Cost.** During a monitor outage, a request with a wrong key or without the right ends in `unavailable` at its timeout, or in 503 after 2 s (up to 5 s at the outage's start).

**Tests.** `test_new_keys.py`, `Revocation.*Denies*`, `Revocation.RunningClientOnSlowLinksLearnsOfItsRevocation` and `TlsTransportTest.*UndecidedKey*`.
