# Cheap first contact

## Problem

20,000 independent clients and 60 nodes are 1.2 million pairs, so at first nearly every request opens a
connection. With OpenSSL's X25519 handshake and 0.1's client policy, 40,000 operations a second never
converged: on the 10,848 clients whose results arrived, 89% failed, and 39 epochs passed with no fault.
[early-many-machines.md](early-many-machines.md#independent-clients-release-03) has the setup and today's results.

## Options

| Option | Assessment |
|---|---|
| TLS session tickets | They restore a session without a lookup of its access key, and GnuTLS derives its rotating keys from one master key. Not built. |
| Early data | It saves a round trip, but can be replayed, so mutations would need another path. Not built. |
| A relay through a connected node | It exists for broken links ([partial-partitions.md](partial-partitions.md)). It was not measured as the normal path, so the designs have not been compared. |
| Datagrams | Not built. |
| A ticket as an external pre-shared key, without a key exchange | Chosen. |

A ticket's secret is an HMAC of its identity and its access key's secret, under a ticket key. A server
keeps nothing per ticket and looks the access key up in each handshake, so revocation is unchanged.
Each monitor generates a ticket key every 30 minutes, valid for an hour, and sends the keys that it knows
on its control connections. No leader or disk is involved. Without monitors the keys expire and
handshakes are full again. A client whose ticket is refused reconnects with its access key, before it
has sent a frame.

GnuTLS took a handshake from 513 to 345 us for both ends, and the ticket to 87 to 94 us, in one series of
three runs ([tls-record-layer.md](tls-record-layer.md) has another). Three smaller changes came with them
and were not measured alone: delayed acknowledgements during the handshake, the first request in one write
with Finished, and a reset instead of an orderly close. Together, still with 0.1's client policy, no
operation failed and the steady SLO held from second 5.

From CPU time and connection rates at seconds 5 and 117 of one run, a connection adds about 350 us to a
client's 190 us per operation, and 110 us to the nodes' 220. The client misses the goal of twice the cost.

## Clients cut off for 5 s

Cheap handshakes were expected to solve this too. They did not. Each row is one run unless it lists more.

| Build | Failures | After the outage |
|---|---|---|
| Tickets, with unbounded link probes | 957,000 | No recovery; 5 million SYN cookies on one storage machine; 38 epochs |
| Also the sender policy, and no probes while no server answers | 788,000 | No recovery; 400,000 attempts a second, of which the nodes accepted about 10 |
| Also one relay search at a time, `ConnectBudget`, and stalls read from the kernel | 595,000 | 75% of the rate after 18 s; no epoch |
| That, with client probes removed | 0 | Steady SLO after 4 s |
| That, with exponential TCP backoff and a 15 s dead peer timeout | 0 | After 3 s, with a fifth of the retries. Not kept: a longer outage would end later. |
| Probes postponed by half the outage, at most 2.5 s (kept) | 1, 0, 13 | Full rate after 1 s, and no backlog after about 5 s |

While the backlog drains, working connections retransmit. Each client took that for a broken link,
searched for relays and closed the connection, which sustained the congestion. A saturated client also
counted a connection as stalled until its own loop had seen it connect. `ConnectBudget` was not measured
without the other changes of its row. The cause of the remaining failures is unknown.
