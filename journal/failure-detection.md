# Failure detection and damping in the monitors

## Problem

A dead or paused node must be down within a second, and so must a slow disk or one end of a broken
link. But overload, an election or one faulty reporter produce the same symptoms in healthy nodes,
and marking those down adds peering and recovery to a cluster that is already struggling. The rules
were chosen by reasoning, and each has a case in `tests/unit/monitor/liveness_test.cc`. The
thresholds are not tuned by measurement.

## Rules, and the alternatives that were rejected

**The detector has its own clock**, which advances by at most two ticks per tick. With real time, a
leader that resumes from a pause would find every node silent.

**Reports are edges of a graph, not votes.** Counting reporters cannot resolve a single broken link,
and accepting one report lets a node with a bad interface remove all its peers. The detector takes a
greedy vertex cover instead. A node reported by many and a node that reports many both have the
highest degree, so one rule covers both cases, and a partition between two racks removes only one.
Evidence from two racks must last 200 ms, and from one rack 1 s.

**A tie goes against the reported node, once.** Both ends then lose their next tie against any other
node, so a reporter that accuses peers one at a time removes at most one. The first version renewed
that mark on both ends at every tie-break. In the second tie this marked the healthy peer too, and
the decision flipped to it while the lease ran out; a test caught it.

**Symptoms beyond one rack plus max(2, 5%) of the nodes mean overload.** Late heartbeats on that
scale quadruple the timeout. Reports on that scale are ignored for 5 s. Nodes that are already down
because of reports count, so a cascade cannot proceed one node at a time. A refused probe is never
ignored. The cost: three unrelated slow disks in a small cluster all stay up.

**Silence alone only doubles the timeout.** The quadrupled 2.8 s, an election and the search for one relay exceeded
the 5 s of P9 in about one of 4,000 random configurations. Overload delays heartbeats, whereas a fault stops them. The factor
is therefore 2 unless late heartbeats have resumed beyond one rack, or the other nodes are too few to serve.

**A busy node says so.** Each heartbeat carries the node's queue delay: the lateness of its heartbeat
timer, or the age of its handshake backlog. Reports by and about a node are ignored while that exceeds
12.5 ms, and its heartbeat timeout grows by eight times the delay. Ignoring every delayed node would keep
a starved one up for ever, so a delay above both 100 ms and eight times the median is no excuse.

**A slow node stays up if writes need its host.** Slow writes are better than none.

**The hold-down counts stable time, not time since the failure.** With the latter, a node that flaps
for ever returns once in each period. With the former it stays down once the hold-down exceeds its
time between failures, so the limit can be a minute instead of the five first planned. The first
crash and graceful restarts cost nothing. A slow disk or link counts as three failures, because it
shows no symptom while the node is idle; it keeps a 2 s hold-down even with damping off.

**A needed node is released by a scan of the pg records**, every 350 ms while any node is held down.
Using the primaries' lists of peering pgs would be cheaper, but misses an active pg that has a range
with no holder up.

## State

Suspicions are not replicated. A new leader starts every heartbeat timeout afresh, which also prevents
false failures after an election. At first nothing else was replicated either, so an election restarted
the 10 minutes before `out` and released held-down nodes. The penalty now commits with each "down", and
the time spent down every 10 s. A timestamp would be cheaper, but the timer excludes maintenance and the
failure of a whole rack. An election thus delays `out` by at most 10 s, and restarts a running hold-down.

See also [rack-failure.md](rack-failure.md) and [degraded-nodes.md](degraded-nodes.md).

## A burst of link delay hid an isolation

Two of 10,000 seeds missed P9. In one, 18 nodes reported for 4 s that nothing reached a primary, and it stayed up. One of its heartbeats had shown a queue, with a timeout extension of
562 ms, after which the leader ignored such reports for 5 s. It now ignores them for three extensions, and at most 5 s. The wrong guesses were the client's choice of a relay and its
estimate of packet loss.

In the other seed, a client with many concurrent operations did not repeat a put for 2 s after its pg served again. That was [CLIENT-50](bugs/CLIENT-50.md).
