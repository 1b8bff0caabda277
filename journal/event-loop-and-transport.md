# Event loop and transport

## Problem

A node has 7 us of CPU for a pipelined 4 KiB get. In production it instead has about 19,000
connections with one request each, and all of them may reconnect at once.

The figures come from `build/benchmarks/echo/echo_benchmark` (64-byte request, 4 KiB reply, through
`Messenger`, loopback) on a 32-core EPYC guest that was also compiling. They vary by up to 2x with
that load, so only alternated runs are comparable.

## Asio or epoll

Three alternated runs with 256 connections at depth 1, at load average 44. The Asio program was a
bare `ssl::stream` echo with the same cipher, and no framing, timers or dispatch.

| Server | CPU per request (us) | Memory per connection |
|---|---|---|
| Asio | 26.5, 28.4, 27.9 | 67 KiB |
| epoll, shared buffers, whole RPC layer | 21.9, 23.3, 25.8 | 25 KiB |

Memory decided it: 1.2 GiB against 0.45 GiB at 19,000 connections. `TlsSession` gives OpenSSL a BIO
over buffers that belong to the thread, so what remains is mostly OpenSSL's session state. Asio also
has no descriptor priorities. `strace -c` counts one `recv` and one `send` per request on each side.

## Costs at lower load

| Case | Server CPU, user + system |
|---|---|
| 16 connections at depth 16 | 3.8 + 2.0 us |
| 256 connections at depth 1 | 7.1 + 8.4 us |
| 19,000 connections at depth 1 | 16.6 + 17.3 us |
| 1 MiB replies | 820 + 610 us |
| Connection, X25519 handshake and first request | 244 + 76 us |

The work per request is the same at 19,000 connections as at 256, so the doubling is presumably
cache and TLB misses on socket and session state. Huge pages for the heap and mimalloc both stayed
within the noise, and need another trial on an idle machine.

The largest single cost is AES-GCM. Debian's OpenSSL 3.0 takes 2.25 us for a 4 KiB record on this
CPU, which has VAES; intel-ipsec-mb 1.3 takes 0.36 to 0.49 us. Using it would save about 1.8 us per
4 KiB on each side, but needs a TLS record layer of our own and works only on x86, so it was not
built. Kernel TLS would need no such code, but the test kernel lacks it.

It was built later; see `tls-record-layer.md`.

## Timers

Each call starts and cancels a timer. With 256 pending, the pair costs 66 ns in `absl::btree_map`
and 20 ns in a heap with lazy deletion. The loop sleeps on a timerfd that it rearms only for an
earlier deadline, so a cancelled timer costs no system call.

## Fairness

An iteration gives normal descriptors 2 ms and handshakes 1 ms. The rest of an epoll batch is kept
for the next iteration; polling again would return the same descriptors first and starve the others.
While 19,000 connections opened at once (10 s, no retry), an established connection had a median
latency of 0.4 ms and a maximum of 3.8 ms.

## What failed

- **Pacing only the handshakes.** Opening 19,000 connections from one process never finished. With
  few free local ports `connect()` is slow, so the batch outlasted the connect timeout, every timer
  fired before the events were read, and the retries repeated the batch. Checking the socket when
  the timer fires was not enough on its own. `connect()` is now the first step in the paced queue,
  and started handshakes go before new ones.
- **An edge-triggered wakeup in two epoll sets.** With 256 high-priority descriptors ready, as on a
  monitor, the edge could be consumed from one set and never reached in the other, and posted
  callbacks stopped running. The loop now checks for them in every iteration.
