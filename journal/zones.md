# Zones: one selector, and what a failing zone does to it

## Problem

Placement knew racks and hosts. Destroying 5 of 15 racks left 168 of 8,192 pgs (2.05%) without any copy. Labelling each zone
as one rack avoided that, but lost the separation of racks whenever a zone was down. Shard slots needed a selector too, with a
limit that the replica selector lacks: it falls back from racks to hosts without bound.

## One selector

`NodeSelector` runs passes over a pg's ranking. A pass has a limit for each zone, a limit for each rack, and the size that the
selection has afterwards. That size is known from the map, so a pass can tell from a short prefix of the ranking that it is complete.

| Placement | Passes |
|---|---|
| Replicas | One in each zone; one in each rack; one on each host. A rack pool starts at the second, and a host pool at the third. |
| Slots of a rack pool | 1, 2, ... m in each rack |
| Slots of a zone pool | 1, 2, ... m in each zone, and within each of those 1, 2, ... in each rack |

A single pass with a limit of m would also survive a zone, but could put 7+5 into three zones as 5, 5 and 2, with no margin during
an outage. Raising the limit by one gives 4, 4 and 4. In exchange, slots ignore the weights of the zones, and of the racks if those
are fewer than the slots. Property tests compare both kinds with a definition that scores every node, and check that one node's
departure changes only its own position. The fixed vectors of rack pools are unchanged.

| `map simulate`, ns for one placement; median of 9 on an idle machine | 405c2df | 221fd3f9 |
|---|---|---|
| Rack pool, 600 nodes | 342 (299 to 467) | 310 (307 to 427) |
| Rack pool, 10,000 nodes | 1,904 (1,875 to 2,982) | 1,914 (1,894 to 2,895) |
| Zone pool, 600 nodes in 3 zones; median of 3 | | 443 |

## The last nodes of a zone

"Distinct zones first" is wrong while a zone fails or returns, since its nodes do not do so in one epoch. With three zones, the
nodes of a zone that are up share a third of *all* replicas, however few they are. The first node to return would join every pg.

| Nodes up, of the zone's 200 | 0 | 1 | 8 | 40 | 66 | 67 | 160 |
|---|---|---|---|---|---|---|---|
| Pgs on the busiest node, with distinct zones first | 292 | **32,768** | 4,230 | 882 | 556 | 548 | 235 |
| With depleted zones | 292 | 291 | 311 | 284 | 269 | 548 | 235 |

600 nodes and 32,768 pgs; the mean with every node up is 164. The options were:

| Option | Result |
|---|---|
| Hold the nodes down until most of the zone is back | Not built. A surviving rack would stay unused, and a failure is staggered too. |
| Consider only the best K nodes of each zone | Not built. With K = 3 and one of a zone's five racks down, 0.8% of the pgs already span only two zones. |
| Leave a mostly down zone out of the first pass | Not built. Its running nodes would lose pgs whose data they have. |
| **A zone with under a third of its weight up offers only its targets** | Chosen. No node gets much more than three times its share, and lesser failures keep distinct zones. |

The rule applies only while two other zones are up, so a write spans two zones whenever it can. It breaks the assumption of
`AssignmentTracker` that only a member's failure brings a node into a set: crossing the threshold does, and so does marking out a node that
is down. The tracker therefore places every pg of a zone pool again when the depleted zones change, or when nodes join or leave while
there is one. Its property test fails without that. The same threshold stops the monitors from marking a zone's nodes out.

## Balancer

With unequal zones every node of a small zone is overloaded, and no correction can change that. The balancer divides each load by its
zone's unavoidable load, so the corrections do not drift to their bounds. With zones of 2, 1 and 1 racks the fullest node has 1.343 times
the mean, against a limit of 1.333; with equal zones, 1.007.

## Clients of release 0.4

They refuse a map update whose first byte exceeds 2. Every update that crosses a change of the settings contains them, so the byte
follows from the update alone: it is 3 if those settings have a minimum client level of 5. Such a client treats the error as
no proof of a refusal, so a write in flight ends as `outcome_unknown`.

A new cluster could have excluded them from the start. It does so only with its first zone pool, which costs one field. Labels given
before `cluster finalize` cannot enter the map, because a monitor of 0.4 would drop them and keep the same map hash. The leader
therefore collects them when it finalizes, which saves a second rolling restart.

## Witnesses by host

A cold start without one monitor tolerated R - 1 absent *nodes*, so one dead server with three disks blocked it. The members of an
activation are on distinct hosts anyway, so it now tolerates R - 1 hosts. The model (`specs/witness_quorum.pml`) shows two conditions: a
commit that other nodes witness needs R hosts too, and a node that changes its host label must count as returned, which a registration already does.
The rule starts at feature level 5. Its cost: with a monitor down and fewer than R hosts up, a commit now needs half of the nodes.
