# Goodput under overload

Goal: at twice the sustainable load, goodput stays above 80% of the peak and no healthy node is
marked down.

[sender-policy.md](sender-policy.md) has since replaced the client's windows and throttles.

All figures are single runs on a 32-core machine that was also compiling (load average 20 to 127),
so they show collapse or no collapse and nothing finer. Six nodes were pinned to one core, so that
`reckon bench` (1,000 clients, workload `video`, 5,000 cached objects) could offer twice the
closed-loop peak. "36" and "3,000" are client connections in total. Goodput can exceed that peak,
because deeper queues batch better.

## Wrong guess: limits on requests in flight are enough

The node first had only what it still has: separate limits, by count and bytes, on reads, on
mutations and on requests that wait for a map. They bound its memory. They do almost nothing for CPU
overload, because a cached read completes inside the call that receives it. The queue is in the
socket buffers, where the node cannot count it.

| Change | Connections | Run, timeout | Peak ops/s | Goodput at 2x | Last seconds | Marked down |
|---|---|---|---|---|---|---|
| Limits only | 36 | 15 s, 3 s | 26,700 | 7,200 | 0 | no |
| Limits only | 3,000 | 15 s, 3 s | 11,800 | 9,200 | 8,000 | yes |
| + replication first | 36 | 15 s, 3 s | 25,900 | 4,500 | 0 | no |
| + replication first | 3,000 | 15 s, 3 s | 9,000 | 17,600 | 16,000 | no |
| + send window, first version | 36 | 60 s, 10 s | 28,800 | 34,500 | 30,000 | no |
| + send window, first version | 3,000 | 60 s, 10 s | 18,400 | 4,600 | 2,000 | yes |
| + send window, final | 3,000 | 60 s, 10 s | 10,000 | 14,200 | 15,000 | no |

There were two separate failures.

1. **The queue outlives the timeout.** Once a request waits longer than the client does, the node
   works at full speed for nobody, and each timeout adds a retry.
2. **Replication queues behind clients.** With 500 ready client sockets, an append waited for a
   whole round of them. Appends timed out, pgs peered again, and the monitors marked a node down.

## Replication first

Data connections between nodes are served before client connections. They finish work that has
already been admitted, and a node that falls behind reads fewer new requests as a result. This fixed
the second failure and did nothing for the first.

## A send window in the client

Refusing requests by queueing delay on the node was considered and not built. If a refusal costs a
fraction r of an operation, and each excess operation is refused k times, goodput g at twice the load
satisfies g + rk(2 - g) = 1. For g = 0.8, rk must be below 0.17. But a refusal needs the same system
calls and TLS records as a cached read. The excess has to stay in the client.

`SendWindow` has no limit until a reply is 200 ms slower than the fastest seen. It then scales the
number of requests queued at that node to give a 200 ms delay. The first version had three faults
that 15 s runs did not show:

- The limit lasted 1 s after a late reply, and timeouts did not renew it. When the delay once passed
  the 2 s send timeout, no reply was seen, every window opened, and the cluster never recovered. A
  read timeout now counts as a late reply. A mutation timeout does not, because two writes to a pg
  that waits for a quorum would then hold up the node's intact pgs.
- Each late request made its client poll for a newer map, outside the window. Those polls now spend
  hedge credit while the window is limited.
- In a closed loop each reply starts a new operation, which took the free slot. With 6,000 puts in
  flight, 1,464 starved until their 3 s timeout. An operation older than 1 s may now exceed the limit
  by half; with a 10 s timeout none failed, and p99 was 3.1 s at a mean of about 1.2 s.

Those runs were not a real overload: a closed loop on 3,000 connections reached 10,900 to 23,600 ops/s
where an open loop was served 40,600. `benchmarks/scale` now raises the rate until goodput stops
rising. An operation that was never sent fails after a third of its timeout, which bounds the backlog.

## A true overload

Six nodes on one core, 3,000 connections, single runs of 11 to 18 s. The offered rate rose as the
peak did, which other changes also raised meanwhile. Each row adds to those above; changes in one row
were not measured separately. Rows marked * ran on a busy machine.

| Change | `video`: offered, goodput | `put`: offered, goodput | Observation |
|---|---|---|---|
| Waiters in a FIFO queue instead of on timers; a window for appends | 54,000, 19,700 | 12,000, 2,900 | An expiring limit released seconds of backlog at once. A node was marked down. |
| Waiters renew the limit; a separate window counts each mutation until its reply; longer send timeouts while limited | 54,000, 34,300 | 12,000, 6,600 | Most writes of `video` timed out: with a fixed 40 ms target, every append window shrank to its minimum. |
| The append target is 4 times the lower quartile over all peers | 68,000, 20,000 | 16,000, 7,900 | Writes, with their own window, displaced reads. A node was marked down. |
| Mutations also pass the read window; a target of 500 ms, which batches better | 68,000, 51,200 | 18,000, 2,500 | Every append timed out at the onset. Two nodes were marked down. |
| A refusal halves the window; at least 64 entries for each peer* | | 16,000, 13,300; 28,000, 11,400 | Goodput was 300 for 2 s at the onset. With 2,048 mutations admitted instead of 8,192: 5,300, and a node down. |
| One client socket for each iteration while replication has a backlog* | 110,000, 48,000 | 28,000, 6,000 | No peer was reported, but replies came after the send timeout, so windows stayed open. |
| The same with 200 us of client sockets (rejected)* | | 26,000, about 200; with the next row's changes, 5,100 | Appends timed out again. |
| Timeouts of many mutations at a silent node limit the window, and a late reply never raises a limit* | | 26,000, 10,900 | No peer was reported. |

"Replication first" had been incomplete. An iteration moves at most 128 KiB on each peer connection,
about 30 entries, but 2 ms of client sockets admit more puts than that replicates.

The limit on client sockets costs no saturated throughput: 54,200, 64,200 and 72,400 puts a second
with it, against 43,400, 61,100 and 73,800 without, alternating on a busy machine.

## A whole minute

Longer runs of that last row collapsed, to 29% (`put`) and 33% (`video`) of the peak. The nodes'
counters showed that they worked at full speed for nobody: in one run of 17 s at 36,000 puts a second,
they took 314,000 puts, of which 75,000 were duplicates, while 83,000 succeeded and 186,000 ended with
an unknown outcome. TCP also aborted 1,586 connections, presumably those that stayed unread for 4 s.

| Cause | Change |
|---|---|
| A node serves its sockets in turn, and each round at the onset takes several times as long as the last. A connection got no late reply, and so no limit, until seconds of requests were queued. | A window closes once a request is 500 ms old and 16 consecutive map polls have had no reply within 100 ms. In a failover, other nodes answer polls at once, so the window stays open. |
| Each late operation polled for a map, outside the windows. | In that same state, a pool of connections sends at most ten polls a second (`PollThrottle`), and timers back off. |
| A reply after the 2 s send timeout was discarded, and the operation queued again. | The reply completes the operation. Timeouts and retries keep their timing. |
| A limit could expire while requests waited, which released all of them. | It lasts while there are waiters. |
| When all appends were slow, a peer whose replies all took over 500 ms was reported as silent. | A late reply counts as an answer if the lower quartile over all peers exceeds 40 ms. One slow disk is reported as before. |
| The generator's limit of 262,144 operations in flight was below 3.3 s of arrivals, so it kept a backlog of its own. | The limit is four times as high. |

Each run below had its own 8-core virtual machine: six nodes on one core, the monitors on one, and six
generator threads, all in one network namespace. The machines' speeds differed by up to a factor of two,
and varied within a run. A peak marked * was given with `--rate`; the others were measured just before,
in trials of 4 s. No history had a violation.

| Code | Workload | Peak | Goodput over 60 s | Worst second | Marked down | Normal after |
|---|---|---|---|---|---|---|
| Before | `put` | 13,500* | 1% | 0% | no | over 7 s |
| Before | `video` | 45,000* | 68% | 22% | no | over 7 s |
| Without the rule for appends | `put` | 13,500* | 80%, 73% | 0%, 18% | twice, no | 4, 5 s |
| Without the rule for appends | `video` | 45,000* | 113% | 59% | no | 5 s |
| After | `put` | 13,500* | 98%, 93%, 67% | 50%, 37%, 39% | no | 4, 4, 5 s |
| After | `put` | 11,900, 11,200, 8,600 | 103%, 113%, 111% | 50%, 66%, 44% | no, no, once | 5 s |
| After | `video` | 45,000* | 114%, 95% | 72%, 63% | no | 5, 4 s |
| After | `video` | 35,600, 26,400 | 125%, 130% | 55%, 81% | no | 4 s |

The 67% is from the machine with a peak of 8,600, which also ran unit tests for 13 s of that run.
Writes with an unknown outcome fell from 678,000 (`put`) and 88,000 (`video`) to none.

With one change disabled at a time, in single runs of 15 to 17 s on different machines, none collapsed,
and goodput differed by no more than the machines do. Retries show what each change saves:

| Disabled | Retries: `put` at 32,000 | `video` at 100,000 |
|---|---|---|
| Nothing | 1 | 1 |
| Late replies | 5,198 | 2,865 |
| Closing before the first reply | 1,411 | 90 |
| That and the poll throttle | 2,643 | 859 |
| The limit that lasts while requests wait (no measured gain) | 0 | 0 |

Wrong guesses: without the limit on client sockets, `put` was no better (6,700 against 7,000 ops/s).
Admitting 1,024 mutations instead of 8,192 caused up to 97,000 refusals in 13 s, and unknown outcomes.
Serving the newest waiter first was not built: a waiter is sent with two thirds of its timeout left.

## Lost requests kept a window closed

After the changes above, 5 of 90,000 simulator seeds ended with a healthy, idle node that a client
called overloaded. Timeouts during a partition had cut the window to two requests and raised the send
timeout to 8 s. Two more were lost, and nothing could be sent until they timed out. A full window now
admits one request after 2 s without a send, like TCP's persist timer, and its reply empties the
read window. Lost requests stay in the unordered mutation window until they time out.

## Why single seconds vary

Four more runs at 0527c7c, on one core of a 32-core machine, marked no node down. Their goodput was
48,500 and 57,400 ops/s for `video`, against measured peaks of 29,600 and 65,600, and 11,300 and 12,600
for `put`, against 15,200 and 15,400.

- In a profile by second, the shares of network, file system, RocksDB and other user code stayed nearly
  constant while `video`'s goodput moved between 24,000 and 57,000. That run had 4 retries.
- A fixed loop on the nodes' core took between 1.7 and 3.6 ms of CPU time, with no steal. Goodput reached
  91,000 in the seconds around the fastest samples, and was mostly 40,000 to 66,000 otherwise. The host
  probably runs other work on the core's second hardware thread.
- Offering only the peak of `put`, 15,200 a second, gave 11,300 over a minute too. So the second half of
  the load cost nothing measurable, and the best 4 s trial overstates what is sustainable.
- One dip of `put` to 6,600 was near the only seconds in which RocksDB ran. All six nodes share the core,
  and reach their first checkpoint together.

The first 8 s of `video` are slower at the same core speed, while the generator's threads are saturated.
That part is not explained.

Six runs at 87ad13a, with no steal and no change to the overload logic, all met the goal over the minute.
Goodput was 48,200, 50,400 and 72,500 ops/s for `video`, against peaks of 38,800, 42,300 and 64,900, and
13,600, 14,600 and 17,000 for `put`, against 11,900, 16,700 and 14,000. Their worst seconds had 64 to 83%.

## What remains

- **Single seconds fall below 80%**, although almost no request is repeated. The nodes' core stays
  saturated.
- **One node was marked down in ten runs**, by a heartbeat timeout on the slowest machine. Other runs
  there logged event loop stalls of 300 to 400 ms.
- Waiters are served in order, so an operation that succeeds during an overload takes up to about 4 s,
  and the backlog takes as long to drain. That leaves no slack against the 5 s target.
- A client that is cut off from every node, or more than 100 ms from all of them, cannot tell a
  failover from an overload. Its window to a silent node closes after 0.5 s instead of 2 s, and it may
  then poll only once a second.
- Windows share a saturated node by connection, not by demand. While 19,000 light clients saturated
  one node, a client that sent 1,000 operations a second on one connection was held to its minimum
  window, and most of its operations failed.
