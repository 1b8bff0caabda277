# Round trips of an independent client

## Problem

A client that starts one operation a second on 600 nodes opens a connection for nearly each. At full size, `video-real` took 1.86 sends and
1.04 handshakes for an operation, and missed its SLO with more than half of the cores idle. Each serial step is a chance to wait for a stolen
core, so we counted those instead of sends.

`benchmarks.data_path.round_trips` delays each packet by 10 ms in a TUN device, and divides latencies by the round trip. It has 60 nodes on
tmpfs, and setup F's MTU of 60,000. Most connections, also those between nodes, are new.

**We expected the requests to be the cost, and most of it was TCP's receive window.** A get of 667 kB is one request, and took 9 round trips.

## Changes

| Change | Why |
|---|---|
| The reply with a manifest has the requested content, up to 4 MiB. | A get read the manifest from one member, then one chunk from a second, then the rest from a third. |
| A writer sends four chunks without waiting for its marker. | The marker, the first chunk, the others and the manifest were four serial commits, and the bulk connection opened only after the first. |
| A socket has a receive window of 1 MiB, an outgoing one only [after a fast handshake](#an-overloaded-client-link). | Linux starts with 64 KiB, which is one segment at this MTU. The congestion window starts at ten. |
| The share of large reads is a plain mean of a client's first reads, without stats and short ranges. | A new client sent three datagrams that could only be redirected, and now sends one. |

Each cell is the p50 in round trips. The first and last columns are medians (ranges) of three concurrent runs on a busy machine, and the others one run.

| Load | 405c2df | 77e3505f | The first two changes | The window too | All, fee25185 |
|---|---|---|---|---|---|
| Get of 667 kB | 9.0 (8.4-10.3) | 8.5 | 8.5 | 4.3 | 4.3 (4.3-4.4) |
| Get of 3 MiB | 15 (14-17) | 20 | 18 | 6.1 | 6.3 (6.2-6.3) |
| Put of 667 kB | 18 (18-18) | 21 | 21 | 8.6 | 8.6 (8.6-8.8) |
| Put of 3 MiB | 35 (33-38) | 47 | 37 | 14 | 11.5 (10.9-11.6) |
| `video-real`, read p99 | 28 (27-33) | 27 | 33 | 22 | 8.0 (6.8-8.4) |
| Its write p99 | 44 (44-49) | 46 | 51 | 13 | 13 (12-13) |
| Its sends | 1.58 (1.42-1.61) | 1.57 | 1.43 | 2.56 | 1.22 (1.12-1.28) |
| Its handshakes | 0.73 (0.70-0.75) | 0.79 | 0.72 | 0.72 | 0.61 (0.60-0.68) |
| Its client CPU, us | 1,130 (990-1,340) | 1,000 | 1,010 | 2,600 | 790 (770-960) |

A run has 250 objects, so one popular file of many chunks can dominate it, which probably happened in the fourth column. A second run of 77e3505f had 9.4, 13, 15 and 29 in the first four rows.
One reply alone gains little, because one connection then grows its window for all the bytes. With an MTU of 1,500, the congestion window is the limit: a get
of 667 kB took 9.7 round trips against 9.8, and one of 3 MiB 18 against 20, in one run that the delaying process may have slowed.

Long-lived clients at ten operations a second took 1.17 sends. About 0.06 of the excess is the puts of several chunks, and 0.04 the gets above 4 MiB.

## Sends by cause

A temporary trace of each request counted the sends of `video-real` at dd961bf7, on 30 nodes without a fault. Each run had about 4,000 operations in 20 s.
The short-lived clients were those of setup F: 200 that start cold, make one operation a second, and live for a mean of 60 s. Each cell has every run.

| Sends for each operation, beyond the first | Short-lived clients | 20 long-lived clients |
|---|---|---|
| A client's start: its map, its ticket and a ping | 0.108, 0.100, 0.112 | 0.006, 0.006 |
| The marker and the chunks of a put above 1 MiB | 0.061, 0.072, 0.085 | 0.053, 0.054 |
| The chunks of a get above 4 MiB | 0.067, 0.072, 0.046 | 0.011, 0.003 |
| A datagram whose data was too large, mostly a client's first read | 0.050, 0.044, 0.052 | 0.003, 0.005 |
| Hedges and retries | At most 0.001 | At most 0.001 |
| **All sends** | **1.29, 1.29, 1.29** | **1.07, 1.06** |

The third row depends on which of the few large files a run draws. A client makes only 15 operations in such a run, which makes its start the largest cause. A node could return the ticket with the map,
as a monitor does, but that changes a message and saves only 0.04. Without the first datagram too, 1.20 would remain, and each client of small objects would [pay a handshake](#not-built). Neither was built.
Setup F measured 1.43 with a flapping rack and 12 to 16% steal. Hedges, retries and map polls are the likely difference, but were not counted there.

## The receive window

Bare TCP through the same device, with an exchange in place of the TLS handshake. Cells are the round trips for 100 kB / 667 kB / 4 MiB, one run each.

| Buffer | Get, MTU 60,000 | Put, MTU 60,000 | Get, MTU 9,000 | Get, MTU 1,500 |
|---|---|---|---|---|
| Default | 4.1 / 7.5 / 18 | 4.1 / 10.4 / 28 | 4.2 / 7.5 / 11.8 | 6.2 / 8.9 / 11.8 |
| 4 MiB, after the connection | 4.1 / 5.3 / 7.6 | 4.1 / 5.3 / 7.5 | 4.2 / 6.5 / 9.3 | 6.2 / 9.1 / 11.8 |
| 4 MiB, before it | 3.1 / 4.1 / 6.2 | 3.1 / 4.1 / 6.2 | 4.1 / 6.2 / 9.1 | 6.2 / 9.0 / 11.6 |
| 1 MiB, before it (chosen for listeners) | 3.1 / 4.1 / 6.2 | 3.1 / 4.1 / 6.3 | | |

`SO_RCVBUF` would end the buffer's automatic growth, and is capped by `net.core.rmem_max`. Raising `SO_RCVLOWAT` and lowering it again enlarges the buffer with
neither effect. A connection that its server does not read can now hold 2 MiB of kernel memory from its start, within `net.ipv4.tcp_mem`. Older kernels also
derive the window scale from that value, which would limit a connection to about 2 MiB in flight. Only Linux 7.3 was measured.

## An overloaded client link

**The large window on every socket caused a congestion collapse.** At full size (476eca68), a machine with 200 clients that could receive 90 of the
100 MB/s needed completed 100 to 146 operations a second, and 183 to 197 with 405c2df. Each new connection put ten segments into the queue at once.
Our reading is that the delay then passed the longest hedge timeout of 1 s, and a loser's reply was in the queue before the client could close it.

Since c1d6dc4f, an outgoing socket gets the large window after its handshake, and only if that took at most 50 ms and no retransmission. A queue thus
restores Linux's default. So does a distant cluster, which loses the gain. Listeners keep the window, since a put's body is not hedged; a node with an
overloaded link was not measured.

`benchmarks.data_path.slow_client_link` has a queue of 1 s, and each client starts one operation a second. Cells are operations a second (errors),
one figure for each run of 25 to 45 s. The runs of a row were concurrent, on a busy machine, and their demand differs by about 10%.

| Clients, link | 405c2df | Window on every socket | Default window on the client | c1d6dc4f |
|---|---|---|---|---|
| 200, 85 MB/s | 186 (0) | 125 (753) | 176 (0) | |
| 100, 48 MB/s | 98 (0) | | | 99 (0) |
| 100, 43 MB/s | 93 (0) | 55 (743) | 95 (0) | 96 (0) |
| 100, 43 MB/s | 98 (0) | | | 93 (0) |
| 100, 40 MB/s | 77 (503), 61 (1,270), 92 (4) | | | 87 (145), 78 (534), 89 (180) |
| 100, 38 MB/s | 92 (0) | | | 89 (1) |

In the first row, 77e3505f had 183 (0), and a window of 256 KiB on every socket 85 (1,805). Two further runs with 200 clients, at a load average near 100 on 32 cores,
had 27 to 77 for every version, 405c2df too.

The later enlargement costs a new connection about one round trip. In one run of `round_trips`, c1d6dc4f took 5.4 and 7.8 for the gets of 667 kB and 3 MiB, and 8.5
and 12.2 for the puts. `video-real` had a p99 of 8.6 for reads and 12 for writes.

## One reply, not a stream of them

| Option | Assessment |
|---|---|
| The node pushes each chunk as a further reply | Not built. Hedges, relays and timeouts would need a second form for replies that have no request. A connection for each member is also faster for a long object. |
| One reply, with all of the range or none (chosen) | It is an ordinary attempt, and the client treats it as an inline object. The pieces are encoded as one string, so neither end copies them. Nodes of 0.4 ignore the field, and any failure leaves only the manifest. |
| A limit of 8 or 16 MiB | Not built. A small request can wait behind the reply, on the same connection. |

A timeout applies to each chunk, so it must restart during such a reply, but not during that of a smaller object. The size in the frame's header tells them apart.
The first test on a slow link showed three members sending 4 MiB each: losers were cancelled by the size that the client expected, and now also by that header.

## Chunks beside the marker

The primary evaluates a chunk's condition on the pending marker, so the order of arrival suffices. A chunk that arrives first fails its condition and is sent again.
That takes a lost datagram, or a marker that needs a handshake when the chunk does not. Otherwise a put's body is not repeated after a timeout: the client sends a
ping behind it, and a primary an empty append.

**The first version replicated whole streams on the connection for small appends.** A pg changes its channel only while no append is in flight, and the marker now was.
A stream's marker is therefore replicated on the bulk connection.

## Not built

| Option | Reason |
|---|---|
| A connection beside each datagram that may be redirected | It saves one round trip in a client's lifetime, and costs each client of small objects a handshake during start-up. |
| TCP Fast Open | It would save one of a get's four round trips, but a server needs `net.ipv4.tcp_fastopen` changed. |
| TLS early data | It would save another, but can be replayed ([resumed-connections.md](resumed-connections.md)). |
| One request for a put of up to 4 MiB | It would save the manifest's commit, about 3 of 11.5 round trips, and 0.06 sends. A mutation has at most three keys, two of them small. |
