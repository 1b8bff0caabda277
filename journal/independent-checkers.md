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

A mutation that lets a removed monitor count toward the majority survived `MonitorMajority.*`, and was not kept.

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
