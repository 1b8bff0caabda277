# SVC-3: most puts fail when every sync takes 670 ms

Found by the model tester of histories: about 1,500 of 2,000 puts failed with no fault.

**Cause.** An append times out after 500 ms. The primary received the late reply, but ignored its durable position and
sent a probe, which waited for a sync and timed out too. The client also took the part of a sync above 500 ms for a queue.

**Fix.** A late reply advances the watermark, for up to 4 s after the timeout. The client allows for syncs of up to 2 s, where a
node reports its disk as stalled. While the typical latency of its peers explains a timeout, a primary does not report the
peer as silent; that had made `NodeWhoseAppendsTimeOutStaysUpIfAllNodesAreSlow` depend on its random draws. All 2,000 puts
then succeeded within 5 s. Stages are repeated with a timeout of 5 s, so they did not have this fault.

That typical latency needs about 70 appends to adapt, and a later change of the client got a node marked slow meanwhile. The leader therefore
ignores such reports about a node whose disk takes over 100 ms, but at most twice the median.

**Cost.** In a cluster whose appends typically take over 62 ms, a silent peer is found only by heartbeats, pings and its own
report of a stalled disk.

**Test.** `ServiceDelay.PutsSucceedIfEachSyncOutlastsTheTimeoutOfAnAppend`.
