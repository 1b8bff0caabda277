# MON-8: one full disk stops the healthy monitors

**Found.** By the model tester of the monitors. With one monitor's disk full and health `ok`, the restart of another
stopped all commits until the first was killed.

**Cause.** The monitor answered heartbeats and pre-votes from memory, so it counted as a voter and as a participant of a
cold start. Both a recovery and a cold start then waited for its sync.

**Fix.** Once a write has waited for 40 ticks (2 s), the monitor refuses pre-votes, stops campaigning, fails `/health`,
and tells the leader, which reports it as outside the quorum. The leader resigns if the monitors that can write are a
majority only together with learners, or without itself. They then cold start with witnesses.

**Rejected.** Refusing every Paxos request is simpler, but then a stall of a disk that all monitors share would end the
leases too.

**Cost.** A restart beside a stalled monitor is a cold start: the epoch jumps, and the map stays fixed for a few seconds
(under 7 s in the tests).

**Tests.** `PaxosStalledDisk.*`.
