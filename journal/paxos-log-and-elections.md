# Paxos: log, elections, recovery and replacement

The problem: Multi-Paxos whose acceptors can come back with an old or empty disk without knowing
it. The alternatives below were compared by reasoning; only the chosen design was built.

## Whole logs instead of independent slots

With independent slots, a new leader can revive an old leader's command 6 without its command 5. The
monitor computes each map delta from the previous one, so it needs a prefix. An entry therefore keeps
the ballot in which it was first proposed, and phase 1 adopts the log with the highest last position
among a majority (as in Sequence Paxos and Viewstamped Replication). One position then identifies a
whole history, which also reduces the witness check of a cold start to one comparison.

Raft's rule, that a lagging monitor cannot win, was rejected: if only one monitor reaches a majority
and its log lags, there is never a leader. Here the winner fetches the log.

## Followers fetch what they miss

The leader sends each entry once and never rewinds. A follower with a gap, a restarted learner, a
monitor with a diverged log and a new leader all use `fetch_log`, which falls back to the snapshot in
512 KiB parts. The leader needs no per-follower repair state. The cost is that the acknowledgement
after a fetch waits for the next heartbeat (50 ms).

## Timeouts count ticks

A monitor that was not scheduled for 2 s has seen one tick, not 2 s of silence, so a stall of the
whole machine starts no election. The timeout does not run while a monitor's own promise waits for
its disk; otherwise candidates would preempt each other whenever a sync takes longer than the timeout.
In 100 simulated leader power losses, a new leader was ready within 600 ms each time.

## Replacement is recovery

`monitor replace` keeps the id and commits a new address. The new process recovers like any monitor
with an empty disk, and its incarnation invalidates the old process's votes. Quorums never change, so
there is no joint consensus. The cost: the number of monitors is fixed when the cluster is created.

## What went wrong

- A restarted learner's first pre-vote waited 500 ms for an unreachable monitor, although a voting
  majority had already answered. The test of [rule S1](../docs/guarantees.md#safety-rules) exposed the delay.
- A monitor with an empty disk started voting when it saw the cold start commit, before its snapshot
  was on disk. No quorum depended on it, but it reported itself recovered, so the fault test erased
  another disk; a crash then left a majority empty. 300 seeds passed; five of six longer runs failed,
  each after 800 to 4,000 seeds (first: 12754). It now waits for its disk.

## Measured

`paxos_benchmark` (three replicas on one thread and one disk, TLS, 100-byte commands), three runs at a
load average of 47 on 32 cores, so only indicative:

| Commands in flight | Time until all commit | Commands per second |
|---|---|---|
| 1 | 1.7 to 2.1 ms, of which 0.3 ms is CPU | 480 to 600 |
| 100 | 3.0 to 3.2 ms | 31,000 to 33,000 |
| 30,000 | 93 to 104 ms | 288,000 to 322,000 |

Seeds 10000 to 59999 of the fault test pass. The first 10,000 of them contain 96,000 elections,
73,000 cold starts (8,000 fenced witnesses), 67,000 recoveries and 37,000 snapshot installations. The
default 300 seeds do not catch the removal of the incarnation check, the epoch jump or the learner's
catch-up; deterministic tests and the model do.
