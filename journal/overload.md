# Goodput under overload

Goal: at twice the sustainable load, goodput stays above 80% of the peak and no healthy node is
marked down.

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

## What remains

- **The target is missed.** Two longer runs of the last row, side by side on a quiet machine, collapsed.
  `put` at 27,000 ops/s marked nodes down within seconds, served under 150 ops/s for 22 s,
  and recovered to about 11,000 in the last 11 of 60 s. `video` at 110,000 fell from 49,000 to a mean of
  18,300, while the nodes still answered about 60,000 reads a second; its generator was saturated too.
- Both runs made 1,000 to 2,600 monitor requests a second, each of which follows six unanswered map
  polls. Polls bypass the windows, and each of the 20,000 logical clients sends its own. The next
  steps are to back off unanswered polls, and to accept a reply that arrives after its send timeout.
- A lasting replication backlog starves a node's client sockets, for over 10 s in the `put` run. The
  limit costs no saturated throughput: 54,200, 64,200 and 72,400 puts a second with it, against 43,400,
  61,100 and 73,800 without, alternating on a busy machine.
- Windows have no limit before the first late reply, so a sudden write overload first
  fills the sockets.
- Windows share a saturated node by connection, not by demand. While 19,000 light clients saturated
  one node, a client that sent 1,000 operations a second on one connection was held to its minimum
  window, and most of its operations failed.
