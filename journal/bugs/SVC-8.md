# SVC-8: peering resends pending large puts without end

Found by the model tester of the runtime. On links of 25 Mbit/s, pgs stayed blocked with no load.

**Cause.** Seal replies and stages carry up to 8 MiB, with fixed timeouts of 1 and 5 s. Each repetition queued another copy behind
the first, on the connection that also carries the pings.

**Fix.** `CallOptions::waits_for_transfer` restarts a call's timeout while a large frame makes progress on its connection. Seals,
stages, pages of request rows, a monitor's log fetch and relayed bulk calls use it. Stages with 128 KiB or more use the bulk connection,
as do the seals of a primary with that much pending. In one run of the script, all pgs served after 13 s and 59 MiB.

A stage still includes the entries that its receiver has. Omitting them would shorten the wait, but changes the protocol.

**Second cause.** The script still failed in 3 of 8 runs with a limit of 45 s, because a stage waited behind a long queue of duplicate
appends. A large append that timed out was followed by a probe on the other connection. The probe overtook it, its reply showed a gap, and the
primary queued all pending entries again, every 500 ms. Such a gap now causes an empty append on the bulk connection, and only its reply
causes a resend. All 8 runs then served after 6 to 11 s.

**Cost.** These calls time out later while other large frames keep their connection busy. A large append that is really lost is resent one
round trip later.

**Tests.** `ServiceDelay.PendingLargePutsAreStagedOnceOnASlowLink`, `ServiceDelay.*LargeAppend*`, `MessengerTest.TimeoutCanExcludeTheTransferOfLargeFrames`.
