# Keeping the monitors' work independent of pgs and epochs

All figures are single runs of `build/benchmarks/monitor/monitor_benchmark --dir DIR --nodes N`
(3 monitors, 32,768 pgs, TLS, one disk) on a 32-core machine with a load average of 20 to 80 from
other work. They are indicative only.

## Problem

One leader thread must handle 10,000 heartbeats a second, hundreds of epochs a minute, and three pg
record requests for each pg that each epoch affects.

## Decisions

**Pg states are computed on demand.** The leader does no per-pg work when the epoch changes. A status
scans the records in slices of 512, and takes 60 to 110 ms, during which the slowest heartbeat took
33 ms. Incremental counters would make the status cheap, but would put placement on every epoch.

**Heartbeats are relayed in 10 ms batches**, and each batch needs one confirmation round.

**Epochs are pushed, with a pause.** Waiting for the next heartbeat would add up to 100 ms to every
failover, so each node keeps a watch open. The first version answered every watch at every epoch,
and managed 19 epochs/s with 1,000 nodes. Pausing 300 us for each reply sent gave 41 to 54. The rest
was a wrong guess about the monitors: the benchmark's admin calls shared a loop with its 1,000 nodes.
On their own loop they reach the rates below.

| Nodes | Idle CPU, busiest monitor | Pg requests/s | Slowest heartbeat meanwhile | Unbatched epochs/s |
|---|---|---|---|---|
| 100 | 4% | 58,000 | 281 ms | 475 |
| 300 | 7% | 65,000 | 193 ms | 907 |
| 600 | 13% | 54,000 | 252 ms | 833 |
| 1,000 | 21% | 40,000 (an earlier run: 28,000) | 310 ms (580 ms) | 300 (202) |

## What falls short

- The goal of 70,000 pg requests/s is missed, and the leader's CPU is the limit. In a profile of the
  whole benchmark, glibc's allocator took about a fifth of the samples. With mimalloc preloaded, the
  28,000 run gave 44,000, but that is one noisy pair.
- Heartbeats queue behind pg requests, which share their connection. With all 32,768 pgs peering at
  once instead of 4,096, the slowest heartbeat took about 1 s, longer than a lease.

## Snapshots, and an error in the benchmark

A snapshot encoded every record on the loop: up to 58 ms of CPU with 32,768 pgs, by the samples of one
profile. Each record is now encoded when it changes, and a snapshot copies those bytes: at most 9 ms.
The cost is a second, encoded copy of the records in memory.

The benchmark used glibc's allocator, while the product uses jemalloc. With jemalloc and 600 nodes, one
run reached 83,000 pg requests/s with the leader at 96% of a core. Another, on an earlier commit and an
overloaded machine, reached 33,000 with the leader at 54%. Sending replies was the largest cost in that
profile. The request path was not optimized.

## Periodic work with 65,536 pgs on one core

After 20 s of pauses, 6 nodes and 3 monitors on one core of a busy machine kept marking each other down. These are
single runs, with the profile of their last 30%.

| Version | Largest costs | 57 s after the last pause |
|---|---|---|
| Release 0.2 | Listing the peering pgs for each heartbeat 15%, sorting 7%, the store's pinned segments and pending bytes 18%, maintenance 7% | 61,061 pgs unavailable; 55,297 failed operations |
| Nodes track their peering pgs, and maintenance runs in slices | The two scans of the store 28% | At least 4,206 unavailable; 285 failed |
| The store also tracks uncommitted entries and expiring request rows | | None from 21 s on; 26 failed |

Any work at a fixed rate that grows with the backlog can take a slow enough core entirely. So a heartbeat lists at
most 1,024 peering pgs, and status counts the primary's higher pgs as peering too. Maintenance visits 5,120 pgs a
second, so a node with 32,768 retries a failed copy every 7 s instead of every second. Event-driven maintenance would
avoid that, but each new cause of work would have to remember to wake its pg. The leader's own scans take at most a
tenth of its time.

A usage sample still visits every pg of the pools that have a quota, and a checkpoint saves every pg.

## An epoch that moves every pg

The script that paused those daemons still failed on a core that also compiled. With 6 nodes, one failure changes half
of all pgs. Each node applied that epoch in one loop iteration, which took 1 to 5 s on its share of the core. So it missed
its heartbeats and was marked down, which was the next epoch. A shorter iteration would only move that limit.

A node now moves 1,024 pgs to the next epoch in each iteration, and stays at the current epoch until all have moved. A pg
that has moved has sealed its activation, and starts nothing; the others continue as if the map had not arrived. Their
peering then starts in slices too, those with a waiting request first. An epoch that changes no node places no pg.

| The core also runs | Version | Epochs from the last pause on | All pgs available after |
|---|---|---|---|
| Compilers | Before, three runs | 33, 2, 0 | Not within 55 s, twice; 42 s |
| | After, three runs | 0, 0, 2 | 22 s, 31 s; 9,521 unavailable after 55 s |
| Compilers and 8 busy loops | Before | 10 | 58,153 unavailable after 43 s |
| | After | 0 | 39 s |

**Not built:** applying an epoch to each pg when a request first needs it. The pg's own tasks would then see a map that is
newer than its members, and one iteration with many requests would again do all the work.

Epochs that change pools or nodes are still applied at once, because a pg that has not moved would look for them in the
wrong map. No timeout causes such an epoch, so they feed nothing back.

## 3,840 nodes and 262,144 pgs

The benchmark now keeps the default timeouts, peers the pgs that each epoch changes, and fails the leader's zone. [docs/scale.md](../docs/scale.md) has the figures. The changes in this table left the
idle leader at 69% of a core. None of them was timed alone, and the earlier monitors were not run on the idle machine.

| Cost | Change |
|---|---|
| A snapshot copied every record three times on the loop | The loop shares the encoded records, and a background thread writes the snapshot and any replacement of the log |
| Thousands of registrations, each of which visits every node, ran in one batch | A batch of edits ends after 50 ms |
| Ticks took 19% of the idle leader's samples, mostly in tree lookups | Per-node state is in arrays, and from 2,000 nodes on the tick interval grows by 10 us a node |
| After an election, nearly all nodes stayed on the new leader: 15% against 2.6% of a core with 720 nodes | Nodes move on to a preferred monitor: 11% against 9%, on a busy machine |

On a busy machine, the idle leader used 62% and each follower 37%, so the leader now gets half of a share. The idle machine then showed 66% for a follower, or
41 us for each heartbeat, against 29 us on the busy machine. The cause was the event loop's polling: at 16,000 messages a second nearly every wait is below
its limit of 250 us. A profile at 1,500 nodes does not show it, since the waits are longer there. Polling gains a monitor nothing, because a heartbeat waits for its batch of 10 ms anyway, so monitors no longer poll.
In three alternating runs, the busiest then used 41 to 44% instead of 60 to 68%. What remains is mostly one TCP read and write for each heartbeat, 47% of the leader's samples at 1,500 nodes.

Monitors that lack CPU time do not degrade gradually. Three times on the busy machine, heartbeats took 3 s and 90% or more of the leases were late for 20 s or longer.

## 10,000 nodes

Three monitors did not bring 10,000 nodes up within 70 s. [docs/scale.md](../docs/scale.md#the-monitors-at-3840-and-10000-nodes) has the final figures. These runs had an idle machine with 32 Zen 3 cores, and a limit of 20,000 descriptors for each process.

**The largest cost was the write of each heartbeat's reply.** In a profile of the monitors with 3,840 nodes on a busy machine, `send` took 43%, `recv` and `epoll_wait` 6% each, and the leader's ticks 5%. At 24 us for each heartbeat,
a follower of 10,000 nodes needs its whole loop.

| Option | Result |
|---|---|
| A longer heartbeat interval and lease in large clusters | Not built. The bounds on failover, key revocation and a new leader's wait all derive from them. |
| Replies as datagrams, or one heartbeat for each rack | Not built: both change the protocol |
| The I/O threads | Not built. They take a lock and an epoll registration for each socket, which suits large frames. |
| Up to three threads share the writes of one iteration, and the loop waits for them (chosen) | No stream ever has two users. An idle follower's loop takes 62 to 68% of a core with 10,000 nodes, of the process's 104 to 114%. |

That was not enough. Each row is one run, and adds to the previous one.

| Build | Registration | Pool creation | Zone failure |
|---|---|---|---|
| The benchmark's nodes answer requests for witnesses; ticks no longer scan all nodes for each rack (faedf722) | 7,923 nodes after 24 s, with four elections | | |
| Parallel writes (e439418a) | 24 s, no election | Unfinished after 100 s | |
| Peers before nodes, evictable connections (9d2796a1), and a fallback monitor (c5617ec0), not timed alone | 53 s, one election | 43 s | Passed |

- **The leader ran out of connections.** By its counters, while a follower lagged it connected to every node for a witness. Those Control connections could not be evicted, and with the nodes' own they filled its limit of 19,104. It then had none left for the
  followers' forwarded requests, and evicted up to 7,400 a second. A monitor's connections to nodes are now evictable once they are established. An opening one is not, because a probe takes a failed connection for an exit.
- **Paxos and the relayed heartbeats shared a priority with 10,000 nodes,** which a poll serves 256 at a time. A saturated leader therefore delays the heartbeats of all monitors, and every node rotates through them, which gives the leader a third instead of a sixth. We inferred that from the code and the monitors' byte counts.
  Nodes now have a lower priority than monitors and the disk, so the leader delays only its own nodes. Its first version opened the additional epoll set on first use, and a monitor without a free descriptor exited.
- **The nodes of a failed leader stayed on its successor,** which answers first. They now divide themselves between the remaining monitors.
- **The benchmark measured its operator.** It read the map through an admin connection, and reported 10.5 s for a detection that the leader's own map showed far earlier. It now uses the nodes' maps.

What remains:

- **Heartbeats.** In the idle loops, `send` still takes 21%, `epoll_wait` 14% and `recv` 9%, and the ticks 4%. The goal of half a core needs fewer heartbeats.
- **Registration.** A node that lags gets the missing epochs with every heartbeat and watch. In the run of 53 s the monitors sent about 20 GB, about ten times the map for each node, and marked nodes down over 5,000 times.
- **Witnesses.** When a zone returns with its monitor, the leader still connects to every node if three have not answered within 167 ms, and its handshakes then delay the peering. The return took 13 s with 3,840 nodes at the second row, and was
  unfinished after 26 s with 10,000 at the third. A cap on the calls in flight is not built.

## Checkpoints

Iterations of 0.4 to 0.8 s remained on that core, about every 10 s. In the third run above, one got a node marked down after
33 s, and half of the peering was repeated. A profile by time showed that they were checkpoints, which capture every pg:
50 and 87 ms of CPU time for 32,768 pgs, on a core that ten processes share. No other step took more than 19 ms.

Most of that was allocation. Each pg copied a `std::deque`, which allocates even when empty, the codec constructed another in
each of its passes, and the pgs went into a `std::map`. With vectors, eight checkpoints took 19 to 31 ms. The work is still in
proportion to the pgs, of which a node has at most 40,000.

**Not built:** saving only the changed pgs. During the peering that matters, most pgs change between two checkpoints.
