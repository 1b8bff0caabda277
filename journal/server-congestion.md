# Servers on congested links

## Problem

After the client was rewritten ([client-attempts.md](client-attempts.md)), the servers still sustained a
collapse by themselves. A queue of a few hundred milliseconds started three feedback loops:

- Appends timed out after 500 ms. A late reply commits nothing, so each timeout caused a probe that timed
  out too, and a stalled connection caused a relay search.
- Each 300 ms lease had expired when it arrived, so reads needed confirmation rounds.
- Healthy nodes were marked down, which added peering.

On 600 real nodes, one slow machine also stayed saturated for over four minutes with no load. It closed 800
stalled connections a second, opened 1,100, and finished almost no handshake.

## Design

**One signal.** A queue delays every packet, while loss delays some and a broken link gives no sample. A
node's link delay is therefore the minimum of its last eight heartbeat round trips, less twice its minimum
over one to two minutes. Monitors return the highest value that they receive, because the peers of a congested
machine see no queue of their own.

- **Timeouts.** Calls between nodes wait longer, by eight times the delay beyond 25 ms.
- **Late leases.** An expired lease still proves that no successor served before its expiry, so it covers the
  reads that had arrived by then. Reads wait for it and send nothing. A longer lease would instead lengthen
  the wait of each new monitor leader.
- **Detector.** A node's link delay extends its heartbeat timeout and excuses the reports about it.
- **Probes.** Without any heartbeat reply there is no signal. So the rounds of a link back off to 3 s, a node
  repeats 40 rounds a second, and a stalled connection is closed only just before the next round.

## Measured

All are single runs of `reckon_overload_simulator --setup A --overload 20`, with seed 1.

With clients on TCP and `--load 2`:

| Version | Goodput in the last 5 s of overload | Healthy nodes marked down | 10 to 15 s after the overload |
|---|---|---|---|
| Before | 884/s | 118 | Read p99 8.1 s |
| 200 pings a second, and probes that wait for eight heartbeat timeouts | 1,196/s | 72 | Failures |
| The same on the node's own link delay, also reported as its queue delay | 1,235/s | 9 | Goodput 120/s |
| Timeouts and late leases | 4,091/s | 1 | Read p99 281 ms |
| All four | 5,404/s | 0 | Read p99 17 ms |

The last two rows do not isolate their changes. The fourth also modelled the clients' TCP backoff, which the
simulator does not have, and the fifth has later client fixes. Goodput exceeds the nominal capacity of
3,000/s because connections are reused.

Each change's own gain, by removing it from the final code, with datagrams and `--load 6`:

| Removed | Goodput in the first, last 5 s | Failures after the overload |
|---|---|---|
| Nothing | 6,268, 9,228 | 0 |
| Timeouts | 3,159, 8,322 | About 90 in every 5 s, to the end of the run |
| Late leases | 2,611, 8,603 | 0 |
| Detector | 6,281, 9,023 | 0 |

No healthy node was marked down in these four, so the detector's change shows no gain. It is for one machine
that saturates before the others, and the simulated links are all equal. The probe limits have only a unit
test: 400 broken links cause 40 rounds a second.

## Two faults of the first version

**A short delay excused isolation.** A heartbeat's round trip includes the monitors' batch and their Paxos round. With
latencies up to 15 ms or slow cores, eight in a row sometimes exceed twice the minimum by 25 ms. Each such estimate
hid the node's isolation for 5 s, and returned a node that was down for it: 4 of 10,000 seeds missed P9. The
excuse now needs an extension above the 500 ms that a search for a relay waits. A shorter one only adds to the time
for which the isolation must last.

**A killed rack stayed up for 5 s.** The probe that follows a closed heartbeat connection had 300 ms, less than the
queue's round trip, and the heartbeat timeout was extended by several seconds. At three times the capacity of setup
A, 10 of the 20 kills of a node were noticed after more than 3 s or only at the restart, and the writes missed the SLO
until 13 s after the overload. The probe now has the extension too, and all 20 are marked down within 0.8 s. A connect
timeout has the error code of a refusal, so in congestion only two refusals in a row prove an exit.

## Wrong guesses

- **The pings were the load.** They were the most numerous messages, but limiting them restored nothing.
- **Fewer false failures would end the collapse.** With 9 instead of 118, goodput after the overload was lower.

## Costs

- One congested node lengthens the timeouts of all, and so the search for a relay around a broken link.
- A node whose link only gains latency stays up for one to two minutes.
