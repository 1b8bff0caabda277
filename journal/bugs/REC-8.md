# REC-8: recovery made no progress on a slow link

**Found by.** The model tester of the runtime. At 25 Mbit/s, a new node stored 2 to 8 of 93 objects in 100 s.

**Cause.** 32 pages shared the link, each had a fixed 5 s, and a late page was discarded and requested again.

**Fix.** These calls do not time out while their connection transfers data.

**Elsewhere.** The same now holds for reconciliation, disputes, and reads and listings through a holder.

**Cost.** A holder that never answers one call, but keeps transferring others, is waited for longer.

**Test.** `SlowLinkRecovery.*`.
