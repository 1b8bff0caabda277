# Serving through partial partitions

## Problem

Three faults stopped release 0.1 for as long as they lasted. No test saw them, because liveness was
checked only after all faults had ended, and the simulator could not block a single port.

| Fault | Cause |
|---|---|
| The leader's port is unreachable, but its own connections work | Paxos uses only the leader's connections, so it kept its quorum. Heartbeats need connections to it, so it marked every node down. |
| The leader is cut off from one rack, and another node dies | Followers relayed heartbeats, but redirected pg record requests to the leader. |
| Packets from node 0 to node 1 are dropped | Only appends, seals and stages counted as evidence. A member that could not fetch request rows from a third node reported nothing. |

## Options for a broken link

| Option | Problem |
|---|---|
| Mark one end down, on evidence from every call | Cannot give P9. Up and down hold for the whole cluster, but the promise holds for each pg and client: two pgs may need opposite ends of one link, and a client may miss a primary that all servers reach. Reports from clients cannot be trusted. One link also costs a whole node. |
| A replica set for each pg that avoids broken links | The map would have state for each pg. It does nothing for clients. |
| Relay around the link, and mark down only where no relay helps (chosen) | One more hop. A relay must pass on the caller's key, and must never turn a lost reply into a refusal. |

The first two were rejected by these arguments and not built.

Monitors must be relays too. Two groups that each satisfy P9 may share no storage node, but their
majorities share a monitor. The same fact decides which node to mark down: if no relay joins two nodes,
one of them lacks links with a majority of the monitors, and the reporter knows whether it is itself.
The greedy vertex cover of [failure-detection.md](failure-detection.md) would remove the smaller side,
which may be the one that the client reaches.

**Busy or broken.** A search for a relay costs up to about 20 calls, so overload must not start one. The
kernel of a busy or paused process still acknowledges packets, so a search requires that TCP is
connecting or retransmitting. A full listen backlog looks the same as a broken link; nodes therefore
report how long their handshake queue has been non-empty, and the leader ignores the isolation of such a
node.

**No background probes.** Pinging all pairs would find a link before a request needs it, at a million
connections for 1,000 nodes. Instead a node's failed probe of a relay candidate starts a probe of that
link, up to 16. The links of a small cluster are then found in parallel.

## Options for the monitors

| Option | Problem |
|---|---|
| Followers send requests back over the leader's connection | A lagging follower's log fetch needs the same, and status would still show a full quorum. |
| A follower refuses a leader or candidate that it cannot ping (chosen) | Four pings a second. The link then fails in both directions, which the pre-vote already handles. |
| A node asks a follower to forward after the leader has timed out | Each unreachable monitor costs a timeout, up to 4 s with five. |
| A node always sends to the monitor that carries its heartbeats, which forwards (chosen) | One more hop for two thirds of the requests. Heartbeats try a monitor every 100 ms. |

## The leader's calls to nodes

A node is up as long as it can call any monitor. Only commit stamps had a second path, so one blocked link
from the leader made `pool delete` fail, and with all of them blocked quotas had no effect.

| Option | Problem |
|---|---|
| Carry each request in heartbeat replies | A new field for every kind of request, and 100 ms for each round |
| Give monitors a `LinkProber` | Its searches begin after 500 ms, the whole timeout of a confirmation |
| On a failed or stalled connection, repeat the call through all other monitors and three nodes (chosen) | Up to seven more calls, and the node may execute each. All these requests are idempotent. |

It keeps no state, so every call over a blocked link takes 50 ms longer. The probe that follows a closed heartbeat
connection stays direct: a refused connection is its answer, and a relay in the same dead rack would delay it.

**Witnesses.** `CommitConfirmer` chose one of its two rules from the number of required reporters that were
up, although they might be unreachable. `is_commit_witnessed()` now evaluates both. The leader still asks R
reporters first, and every node after a third of the timeout.

**Status.** With too few hosts, an unreachable node stays up and its pgs looked healthy. They now count as
blocked, from the link faults and stalled disks that their members report. A new pg state would have been
clearer, but the command of release 0.2 could not decode it.

**Readmission.** Append timeouts mark a node with a closed port down before the probes classify it, and
that reason held it down for 2 s after the repair. Once the probes show isolation, the hold-down is that of an
isolated node.

## Needless mark-downs cost witnesses

A node that is marked down stops being a required reporter. With a monitor missing and R nodes left, its return
may never be witnessed. A stricter P9 checker found two causes.

- **Followers refused an unreachable leader after up to 750 ms,** and it marked nodes down after 600. They now ping
  at each tick, with a timeout of 400 ms.
- **Links that a monitor relays counted as peer reports,** and could select a node that P9 needs. They no longer
  do while a monitor is missing. If the monitor cannot carry the traffic, slow appends still cause reports. A node
  that was marked down before the monitor failed remains subject to the witness rule.

## Monitors as relays for clients

The budget bounded memory only. Heartbeats already precede clients in each loop iteration, which
`MonitorRelayLoad` confirms on cores that refusals alone saturate. Two things were missing:

- **A rate.** A monitor forwards 8,000 calls or 128 MiB a second. Five monitors therefore carry the 40,000 attempts
  of 20,000 clients, and a lower rate would save little, since a refusal costs half as much as a forwarded call.
- **Silent nodes.** 64 calls to them held a key's whole budget for 5 s. A call now fails once its link stalls or
  its node goes down, and calls over that link are refused until it works.

## Measured

The longest operation during each fault, on 6 nodes. Real processes had 64 pgs and 300 operations a
second on a machine busy with other work, two runs each. The simulator had 32 pgs and no CPU time.

| Fault | `test_lasting_faults.py`, s | `PartialPartition.*`, s | Nodes marked down in the simulator |
|---|---|---|---|
| The leader's port | 0.03, 0.08 | 0.005 | None |
| A rack cut off from the leader, then a kill | 0.31, 0.41 | 0.26 | The killed one |
| Packets from node 0 to node 1 | 0.62, 0.65 | 0.63 | None |
| A node's port | | 1.28 | That node, once |
| A client cut off from three nodes | | 0.66 | None |

Twelve random configurations on real processes with 512 pgs gave 0.7 to 2.1 s. Of 753 simulated ones, the
longest stall was under 1 s in 568, under 2 s in 133, under 3 s in 48 and under 4 s in 3; the last entry
below explains the one that failed.

## What failed

- **Clients probed like nodes at first:** one search for each blocked link in each round, and further
  links for failed probes. After a 5 s cut-off, 300 simulated clients made 18.7 sends for each success,
  and 20,000 real ones caused a connection storm in which healthy nodes were marked down. A client now
  sends no probe while no server answers it, runs one search at a time, asks connected nodes first, and
  probes only a node that it is calling.
- **Ignoring append timeouts on a blocked link,** since the probes report it. With 50% packet loss on one
  of 24 nodes, the link works often enough to end each probe. The longest write was 2.7, 2.9 and 3.0 s,
  against 1.2, 1.9 and 2.7 s in release 0.1, so the timeouts count again. That marks a node with a
  blocked port down before its probe ends, and the first version then forgot the link and readmitted the
  node. A probe now continues once its search has begun. The longest write is now 1.9, 2.1 and 2.2 s against
  1.2, 1.4 and 1.9 s. All these runs were on an overloaded machine; relayed replies, which withdraw a
  report, may explain the rest.
- **Probing a dead node for ever.** Heartbeat replies now name the down peers that send no heartbeats.
- **Forwarding clients' calls on the replication connection** gave any key replication's priority and
  unbounded replies. They now have their own channel, and each reserves 1 MiB of its key's budget.
- **Passing on a relay's `access_denied`.** A monitor with an empty disk has no keys, and failed
  operations that the node would have accepted. About one seed in 1,000 found it.
- **A starting client has no map, and so no relay.** With 2 reachable nodes among 24, its start took 3.9 s
  of the 5. The monitor that supplied the seeds now relays the request for the first map.
- **A call outlived its relay.** A repeated stage request, with its 5 s timeout, went to a relay whose own
  link had broken, 180 ms before the prober replaced that relay. A relayed call now checks its route every
  500 ms and fails if it has changed. Closing the connection to the old relay would also fail the calls to
  that healthy server.
- **A node left the monitor of its heartbeats after one reset connection,** and waited 1 s for a dead one. It now
  repeats the call there once.
- **Blocked pgs starved a client's other writes.** A failover shrank its send window to one. Retries to
  blocked pgs, each held for 250 ms and then refused, took turns in it and never enlarged it. Such a
  refusal now does.
