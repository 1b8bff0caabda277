# Checkers that do not ask the product

## Problem

Three checkers of the simulator could agree with a bug.

| Checker | Weakness |
|---|---|
| P5 | Any monitor could be the one that had heard a majority, any monitor's frame counted, and the member count was the smallest that any monitor reported. |
| P9 | `assess_availability` decided which pgs must serve. It calls the `is_seal_quorum` that peering uses, so a bug that stopped peering also exempted the pg. |
| Final health | `list_placement_warnings` produced both the status and the expected status. |

## Decisions

**P5** takes the leader from the grant, and counts only replies from its members. A membership change applies
when it is appended, before any map shows it. Reading the leader's Paxos state would trust the code under
test, so the checker accepts the set before and after each change that it has seen requested and not yet
acknowledged.

**P9** evaluates the promise's conditions from the committed pg record. Whether a member has run
continuously comes from the simulated process that sent its boot id.

**Health** counts the racks of the nodes that are in.

| Checker | Mutation that it detects |
|---|---|
| P5 | `half-of-the-members-confirm-a-leader` |
| P9 | `continuous-member-is-no-seal-quorum` |
| Final health | `sufficient-racks-are-reported` |

A mutation that lets a removed monitor count toward the majority survived `MonitorMajority.*`. `PaxosRemovedProcess`
now detects it ([TEST-6](bugs/TEST-6.md)).

## Six configurations in each seed

With six lasting fault configurations in every seed, no warm-up request, and an exemption for witnesses only if
the test itself has restarted a node, 8 of seeds 1 to 800 failed P9 on commit 1a2d8c3.

| Seeds | Symptom |
|---|---|
| 153, 360 | Nodes that only the monitors can relay to the core report a core node, which is marked down. It returns while a monitor is down, and its pgs stay in peering. |
| 333 | The same report removes one of a pg's two core members, and the pg is still peering after 5 s. |
| 364, 565, 601, 755 | The client gets no reply within 5 s. |
| 473 | After a clock step, the client's request has a `creation_time` that the node refuses, and an earlier attempt is unanswered. |

With the TCP model in every seed as well, 5 of seeds 1 to 600 failed, all in P9 and none in another check.

## The exemption for witnesses

The P9 checker still asked the product's `count_required_witnesses` whether P1 took precedence, and sent a warm-up request.
It now decides from the injected faults and the committed maps, and sends none.

A miss had become too rare to study at 0.4 configurations a seed. `--lasting-faults 12` checks about twelve times as many
in the same CPU time. Of 17,800 configurations, the longest stall was under 1 s in 76%, under 3 s in 99.5% and above 3.7 s
in 16. Those near misses had the same causes as the misses, and were ten times as frequent.

| Cause | Change |
|---|---|
| The probes of its peers gave an isolated node a handshake backlog. That excused the isolation, and the node returned. | A backlog excuses only an isolation that is not yet confirmed. |
| Both ends of a link lacked a monitor majority. When the lower id reported too, it was selected instead, and the other returned. | The end that was selected first stays selected. |
| A stage that was repeated through a relay lacked its request rows, so the receiver had to find a relay too. | The repetition has them. |
| Pings through all responsive nodes were overdue, so the client polled only dead monitors, and missed the new map. | It also polls a responsive node, twice a second. |
| The client kept pinging through monitors that could not reach an idle primary, after a growing back-off. No node called that primary, so it stayed up. | A node is asked after each such failure, and the back-off applies only to silence. |
| An earlier fault had left an idle client with a window of 1 and a budget in debt. It found its broken links in turn, at 1 s each. | An idle window returns to its initial limit, and debt does not delay small writes. |
| A client waits 2 s before it relays to a node that is listed as slow, or while reads are slow. The relay and the primary may then each need a relay of their own. | None. That wait keeps clients from adding connections to congestion. |
| A lagging monitor that the majority needs fetches a snapshot in the 128-byte batches of some seeds, for 3 s. | None. The default batch is 512 KiB. |

The misses are too few to show a gain. The versions before the last change had 11 in about 80,000 configurations. The last
had 2 in 12,000, with 47 more above 3 s. Without its change to the monitors as relays, the same seeds had 3 and 40.
