# CLIENT-40: after `close()`, an asynchronous call of an open stream never completed

**Found by** a model tester of the client libraries: 6 of 6 calls had no result after 15 s, and an asyncio application could hang at its
shutdown. Release 0.3 does not have it.

**Cause.** Since [CLIENT-10](CLIENT-10.md), a closed client queues the completion of a refused call without using the loop. An open stream keeps
the only background thread waiting for events in that loop, and nothing woke it. The call of a stream whose loop was abandoned
([CLIENT-2](CLIENT-2.md)) had the same defect, beside a stream on the new loop.

**Fix.** Both now wake the loop. Every other completion becomes ready on the thread that runs it.

**Tests.** `ClientThreads.CallOfAStreamCompletesAfterClose` and `CallOfAnotherLoopCompletesBesideAStream`
