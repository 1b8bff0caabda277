# Datagrams for small requests

## Problem

20,000 clients and 600 nodes make 12 million pairs. After a cold start nearly every operation opened a
connection, and with a client lifetime of 60 s a third still did. The test network limits packets for each
machine, and a connection costs several times the packets of the request that it carries.

## Options

| Option | Result |
|---|---|
| Fewer and cheaper connections | Kept, as the path for everything below. A write cannot choose a connected node. |
| A few connections, whose nodes forward | Not built: storage machines would handle three messages for one. |
| QUIC | Not built: it has a handshake and state for each pair. |
| Datagrams under one ticket for all nodes | Chosen: two packets for a request that fits the MTU. |

`reckon bench --datagrams off` repeats the comparison. The figures from real machines are in
docs/many-machines.md.

## Construction

docs/formats.md has the bytes. The structure is that of Network Time Security (RFC 8915): one TLS
handshake, then servers without state for a client. It differs in these points:

- A node derives the ticket's secret instead of decrypting a cookie. The access key's current secret and
  the source address are inputs, so revocation and the address check cannot be forgotten.
- Each message has its own AES-GCM key, derived from its header, instead of AES-SIV. The header's random id
  comes from `getentropy()` each time, so threads and `fork()` share no generator.
- A write must not execute after its refusal, so a request names a boot id and an expiry time, and the node
  records it before its handler runs.
- Only an encrypted reply proves anything. The 20-byte refusal leaves a write's outcome unknown.

## When a client uses them

| Rule | Reason |
|---|---|
| An open connection is used, and 32 requests a second to one node open one | It batches requests and has congestion control. A small cluster behaves as before. |
| A write is a datagram only after some datagram was answered | With UDP blocked, every error of a write would become "outcome unknown". |
| A get skips them once a quarter of recent reads were large | It would waste a round trip. |
| A node gets a connection after repeated losses while other servers answer promptly | A firewall or a path that drops large datagrams looks like that, and congestion does not. |

The cost: a write whose datagram is lost and whose repetition is refused or times out reports an unknown
outcome, where a failed connection attempt proved that it had no effect. A killed node is noticed by a
timeout, not by a reset.

## Wrong guesses

- **"An operation's third attempt can always use a connection, since the budget pays for it."** After a
  cut-off, all clients opened connections at once. One run each of `reckon_overload_simulator --setup A
  --overload 0 --warmup 6 --cut-off 5 --recovery 6`: in the first second after the cut-off, 0.30 connections
  for each success, and 0.11 with the present rule, those to monitors included. The second run also had
  changes to the attempt window, so the gain is not that of this rule alone.
- **"That connection will find a broken link soon enough."** With 100 waiting operations the budget never
  paid for it, so no node counted as unreachable, no relay was tried, and all 100 timed out. An unanswered
  datagram now counts as a stalled connection does.
- **"A client can always correct the creation time of a request."** It cannot after an unanswered datagram.
  A monitor that had had no heartbeat reported a cluster time that was 68 s behind, and five writes
  expired. A monitor's reply no longer lowers the client's estimate, and followers poll the leader's time.
- **"A refusal makes any mistake harmless."** Listings were sent as datagrams and refused. Each page is a new
  operation, so they got a connection only through an unrelated limit, and stopped when that changed.
