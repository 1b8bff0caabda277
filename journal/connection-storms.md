# Thousands of connections at once

## Problem

`benchmarks/scale/run.sh reconnect` did not finish in 115 s. It starts 19,000 clients with their own
connections to one node, each sending once a second, and then resets every connection. The guess was
a fault in the listener. Sampling the counters of the node and the monitors showed four causes.

| Cause | Change |
|---|---|
| Every client that waited 200 ms for a monitor asked the next one, and never cancelled. A client that waited for its only node went back to the monitors. On a busy machine the start alone took over 45 s, with two full maps for each connection. | The first reply closes the other monitor connections. The hedge delay for the node is at least the monitor's latency. After a reply, a client asks no monitor for 5 s unless a node answers, or fails it while it has no map. |
| A server spent a key exchange on each connection in its backlog, even if the client had left. The limit on accepting did not count connections that waited for their turn in epoll. | An accepted connection joins the handshake queue at once, and is dropped if its peer has closed it. |
| With one request for each system call, the node's loop is saturated at about 20,000 operations a second. A third of that is the virtual network, whose router and receiver run inside the node's `send()`. | None. |
| Handshakes had 1 ms in each iteration, so their rate fell from 1,400 to 200 a second as the clients returned. | They get as much time as the rest of the iteration, up to 8 ms. |

With the first two changes, 96% had reconnected after 32 s; they were not measured separately. With
the last, 99% had after 16.5 and 15.6 s. The cost is that connected clients have half of the node meanwhile.

## Reconnection without overload

A connected client had failures for 5 to 10 s of that scenario. But the scenario made each client send
every second only so that all would reconnect at once, and those 19,000 requests a second saturate the
node with no handshake at all. A production node gets about 700.

The scenario now pauses the clients until each has an operation due, so they reconnect at once at any
rate. The product did not change between these rows.

| Requests a second | 99% reconnected after | Failures | Connected client, worst second's read p99 |
|---|---|---|---|
| 4,000 (the new default) | 7.6, 11.5, 11.8, 9.2 s | none | 14, 9, 9, 8 ms |
| 8,000 | 7.9 s | none | 14 ms |
| 19,000 | 16.8 s | 8,879 | 10 s, the timeout |

## Full maps among running clients

Four runs on many machines counted 10 to 325 full maps. Those runs skipped the preload, so their
counters started as soon as each client had one map. A hedged start-up request could be answered
later, and was counted if the epoch had advanced. A test reproduces that. Such a reply is now
discarded, and the longer hedge delay makes it rare: 20,000 clients that started at once fetched
exactly 20,000 full maps.

## The cost of a handshake

Both sides together take 330 to 440 us in a loop on one quiet core, and about 2 ms between processes
whose caches are cold. With OpenSSL 3.0, X25519 is 33%, key derivation 22%, algorithm lookups by
name 10%, and `sprintf` in the key log callback, our only access to the secrets, 9%.

| Option | Result |
|---|---|
| P-256 instead of X25519 | About 60% slower (busy machine) |
| One signature algorithm and no TLS 1.2 ciphers | 0.4% fewer instructions |
| No legacy algorithm names | 0.5% fewer instructions |
| Resumption or a pre-shared key without key exchange | Not tried. It saves at most a third, and loses forward secrecy. |

None was kept. The saving came from fewer handshakes instead: a starting client now makes one with a
monitor and one with a node. The next step would be to run handshakes on another thread.
