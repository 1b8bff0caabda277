# Packets and wake-ups of one operation

## Problem

On many machines the limit is packets per storage machine. A warm put takes 13 packets and 25 wake-ups
in the nodes, where three requests and three replies need 6 and 8.

## Method

`benchmarks/scale/run.sh operation-cost put` runs 150 operations of 4 KiB a second over TCP, on 24
nodes and 64 pgs on loopback, and subtracts the idle cluster. A pg then gets as many puts as with
`video` at 800,000 ops/s, and connections are mostly idle. The machine was compiling, so its CPU times
are only indications. The sequences of packets are from `tcpdump`.

## Packets

| Operation | Measured | Sequence | Minimum |
|---|---|---|---|
| Warm get | 3.15 | Request, reply, ACK | 2 |
| Cold get, 0.93 connections each | 7.0 | SYN, SYN-ACK, ClientHello, ServerHello with Finished, Finished with the request, reply, ACK. The close adds one reset. | 2 |
| Warm put | 12.4 to 13.4 | Three exchanges of 3, and about 2 for each follower's commit notice | 6 |

Only one packet of a cold get is a bare ACK. No ticket is sent in a resumed handshake, and keepalives
start after 300 s. The ACK of a reply has no later data to travel with, so 3 and 9 are TCP's minima
on idle connections; the last column needs datagrams, for a put [between the nodes](peer-datagrams.md) too.

A commit notice can cost three packets: itself, its delayed ACK, and an immediate ACK of the next
append, which the trace shows after each expiry of the delayed ACK timer.

A new client's first get over TCP takes 2 connections and 6 round trips, by `strace`: a connect, a
handshake and a request with a monitor, then the same with a node. It was 3 and 9.

## Wake-ups in the nodes

The totals are measured. Their parts are derived from the code.

| Operation | Measured | Parts | Minimum |
|---|---|---|---|
| Warm get | 0.9 | The request | 1 |
| Cold get | 1.9 | ClientHello, which also completes the accept, and the request | 1 |
| Put, event loops | 12.3 to 13.3 | 3 requests, 3 disk completions, 2 replies, the notice's timer, 2 notices; about 2 are unexplained | 8 |
| Put, other threads | 11.6 to 12.1 | 4 on each member, for the io_uring worker that performs the buffered durable write | 0 |

The workers could go only with direct writes, whose cost is in [disk-io.md](disk-io.md).

A cold get took 2.6 times the CPU of a warm one in the nodes and 2.9 times in the client, in one run,
so the goal of 2 is missed. In a profile of both, the kernel is 59% and GnuTLS with Nettle 11%.

## Kept

| Change | What it removed |
|---|---|
| No key share in a resumed handshake (9e69d11) | Over half of the client's handshake time |
| Polling decided from the duration of past waits (fc938b0) | Trial polls, over half of a lightly loaded node's system calls |

## Fewer commit notices (rejected)

The next append carries the watermark, and a follower asks for it when a read needs it. Both options
still sent a notice after 5 ms for large entries, and in clusters without spare hosts. Each cell has
three runs, in which the three builds ran at the same time.

| Notice for small entries | Packets of a put | Wake-ups of the loops | Node CPU, us |
|---|---|---|---|
| After 5 ms (kept) | 12.4, 13.2, 13.3 | 12.3, 13.2, 13.3 | 3,650, 2,560, 2,070 |
| Once the pg has been idle for 0.8 s | 11.4, 11.6, 11.7 | 9.8, 10.8, 10.7 | 3,370, 2,280, 1,850 |
| Never; an idle follower asks after 1 to 2 s | 10.4, 11.1, 11.3 | 9.7, 10.3, 10.4 | 3,360, 2,250, 1,790 |

We expected 9 packets and no cost. But a follower cannot serve a key whose entry is pending without its
primary, and failovers became slower. `RackFlap.StallsNoOperationForLongerThanOneFailover` failed with
the second row. Its three faults with 12 start times each showed that this was no coincidence:

| Notice | Runs of 36 with a stall over 400 ms | Over the limit of 1,200 ms | Longest, ms |
|---|---|---|---|
| After 5 ms | 1 | 0 | 608 |
| Once the pg is idle | 13 | 5 | 1,468 |

Why a stall outlasts the failover of about 330 ms was not traced. The third row failed five other
scenarios, among them a follower's read while its primary is unavailable. The second row is the commit
"Delay the commit notice of small entries until the pg is idle", which the next one reverts.
