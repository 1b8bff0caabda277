# SVC-1: P9 is missed when several faults coincide

Found by `reckon_simulator --lasting-faults 12`, and once by `MinorityPartition.*` after a change of its random draws. With `--log info`,
the checker now prints each stall above half the bound, since near misses have the same causes.

| Cause | Change | Test in `ServiceDelay` |
|---|---|---|
| A client's pings used up its budget, so it never polled, and stayed for good with a relay whose map was outdated. | A poll accompanies the pings every 500 ms, even without credit. | `ClientLeavesARelay*` |
| A relay led to a primary in a minority, which refused every attempt. The client asked nobody else. | After a relayed refusal it polls instead of pinging. | `ClientWithARelay*` |
| Delays from the fault looked like congestion: the window closed, and each broken link took 1 to 2 s. | A relayed answer within 75 ms restores the window, and bounds the reply timeout at 250 ms for 2 s. | `ClientFindsManyBrokenLinks*` |
| Each successive primary got another 2 s before a relay was tried. Back-offs added to that. | The 2 s count from the operation's first attempt. The search for a relay, and a retry after a seal, skip the back-off. | None of its own |
| Broken links between nodes were found one after another. | A relay checks a client's call after 250 ms. A search starts with a relay that is in use. A slow seal starts pings to the new members. | None of its own |
| A new member needed its own relay to fetch request rows. | A stage without a direct connection carries up to 8,192. | `StageThroughARelay*` |
| Each repeated stage fetched those rows again. | [SVC-6](SVC-6.md) | `SubstituteFetches*` |
| A node placed all its pgs again in each epoch, and fell several epochs behind. | After a failure it places only those with a changed member. | `AssignmentTracker.PlacesNoPgWhen*` |
| An election waited for a snapshot, one part in each round trip. | Four parts are in flight. | `MonitorFetchesSeveralParts*` |

| Version | Seeds | Misses | Stalls of 4 to 5 s | Of 3 to 4 s |
|---|---|---|---|---|
| 0.3 | 2,000 from 20000000 | 3 | 9 | 87 |
| Without the first change | 1,121 from 30000000 | 2 | 5 | 24 |
| All changes | 2,596 from 40000000 | 1 | 8 | 50 |

The last two rows have the stricter checker of [TEST-5](TEST-5.md).

**Failed attempt.** Four map slices in each loop iteration only evaded the simulator's model of their CPU time, and were removed.

## Further causes

Found by tracing the misses and the longest stalls of further campaigns. A seed replays only on the code of its campaign.

| Seed | Cause | Change | Test |
|---|---|---|---|
| | A monitor that the majority needed fetched its log one batch in each round trip. | Up to 64 batches or 2 MiB are in flight. | `FailoverMeetsTheBoundIfTheMajorityNeeds*` |
| 50001219 | The 2 s were meant to count from the first attempt, whose time was never recorded. | It is recorded. | `LateFailoverTest.SlowSuccessor*` |
| 50000706 | Back-offs and latency estimates from the fault made each step take 1 s. | From 1 to 5 s, both are at most 250 ms while servers answer promptly. | `LateFailoverTest.EarlierSlow*` |
| 51001498 | Interrupted heartbeats got a node listed as slow, so clients tried no relay for 3 s. | Round trips across an interruption are ignored unless there is a link delay. | `InterruptedHeartbeats*` |
| 51000931 | A client asked a node that was down to be its relay. | It prefers nodes that are up. | `ClientPrefersARelayThatIsUp` |
| 51000060 (miss) | Pgs behind a peering window of 1 found their broken links in turn. | An attempt leaves the window while a member's link is stalled. | `PgsBehindASmallPeeringWindow*` |
| 52000736 (miss) | A return needed a witness that was running but held down. | The leader asks such nodes too. | `ReturnWitnesses.*` |
| 53002290 (miss) | A client that assumed congestion pinged its unreachable primary only after 3 s. | One ping replaces the poll at 1 s. | `CongestedClientReports*` |
| 53003549 (miss) | Refusals after a failover counted as packet loss, and so as congestion. | They do not count. | `ClientDoesNotTakeAFailover*` |

| Code | Seeds | Misses | Other stalls above 4 s | Of 3 to 4 s |
|---|---|---|---|---|
| Before these changes | 2,073 from 50000000 | 0 | 5 | 41 |
| The first six | 4,000 from 53000000 | 2 | 2 | 63 |
| All | 3,374 from 55000000 | 1 | 2 | 47 |

`*DespiteAShortLinkDelay` stalled for 2.44 to 2.82 s with 60 seeds, against its limit of 3 s.

## A put that was never sent

In seed 55002024, ten nodes failed during an election, and the pgs served again after about 4.1 s. The client shed a put at 4.2 s.

| Cause | Change | Test in `ServiceDelay` |
|---|---|---|
| Two late commits had closed the window. Only refusals followed, which provide no latency, so it passed ten puts a second. | A refusal for peering restores the window, unless reads show a queue. | `PutsThatWaitedInTheWindow*`: 4.6 s without it |
| Those commits had also raised the expected latency to 1 s, and an operation with less time left was shed. | That needs a high queue delay within the last second, or a cut-off. | The same: puts fail without it |
| A write that started its pg's peering counted that time as a queue delay, so the pgs peered one by one. | A reply reports the wait in `peering_delay`, and the client subtracts it. Release 0.3 ignores the field. | `PeeringOnDemand*`: 0.7 s instead of 2.2 s |

Two builds together then ran 4,000 distinct seeds from 60000000 on.

| Code of about | Seeds | Misses | Other stalls above 4 s | Of 3 to 4 s |
|---|---|---|---|---|
| 16d6382 | 1,498 | 0 | 1 | 21 |
| 159af71 | 3,234 | 0 | 3 | 40 |

They had no miss, but cannot exclude a rate like the earlier one, about 1 in 3,000 to 7,000 seeds. The longest stall took 4.6 s.
The other long stalls that were traced add up an election
(up to 1 s), a search for a relay (0.7 s) and the detection of an unreachable port (1.9 s), each of which can recur for a substitute.

## A commit at the end of the queue

Seed 91009575 missed the bound, as the only one of 3,000 from 91000000. A slow disk had shrunk a primary's peering window to 2. One attempt left
the window at a stalled link, was staged, and then waited 2.9 s for its commit behind the pgs that had arrived since. Such an attempt now goes to the
front of the queue. The test is `ServiceDelay.StagedAttemptCommitsBefore*`. With that change, 500 seeds from 91013000 had no miss.

## An idle client with many broken links

Seeds 9403492 and 9403582 missed the bound at 405c2df. In both, an idle client polled unreachable nodes for the cluster time, and asked a monitor after 2.1 to 2.6 s.

| Cause | Change | Test in `RelaySearchTest` |
|---|---|---|
| The first reply of a node ended that silence. The node had a mark of a lost packet that was 77 or 24 s old, so the client assumed the end of a cut-off, and congestion. | Only a loss during the silence counts. | `LossesOfAnEarlierFault*`: 6.9 s without both changes |
| In congestion a successful ping selected no relay, and a relay served only the operation that had found it. The others waited for the budget, which polls used up. | A relay is a new path for every operation ([attempt-policy.md](../attempt-policy.md)). | `RelayThatOneOperationFinds*`: 3.7 s without it |

**Isolated successors.** Of 4,000 seeds from 72000000, on the first version of that policy, two missed the bound. 56 stalls took 3 to 4 s, and 2 took 4 to 5 s. In 72003724, three of the pg's four members were cut off from
the core. After an election the leader marked the primary down at 3.0 s, and its successor only then began to search for paths to its peers. The client's requests
reached the pg, which refused them as peering. The servers find such nodes one after another. In 72003878, an election
preceded the marking down of a node without a path to its peers, at 4.7 s.

At 77e3505f, 4,000 seeds from 81000000 had no miss, so `IsolatedSuccessors` scripts the first case: of 14 nodes, two members and three substitutes reach
only two of five monitors, while the leader fails.

| The isolated nodes | Stall, six seeds | Why |
|---|---|---|
| Reach each other | 2.8 to 3.5 s | The primary asks them to relay, and their failed pings start their own searches. |
| Reach no node | 7.0 s; 10.5 s with R = 5 | Each is found only as the primary. The member in the core probes nothing until it is the primary itself. |

The election is not the cause of the second row: it overlaps the first search. A trigger that makes others probe the reporter would race with its marking down, and one in each
sealed member would add pings to every failure of a rack.

Instead, while the leader finds an isolated node that is up and sends heartbeats, its replies make every node ping two random others. The other isolated nodes then report themselves together.
That row now takes 3.2 to 3.3 s with eight seeds. With that change, 200 seeds from 111000000 had no miss; the required 4,000 have not been run.

**Cost.** A client with a broken link sends more polls and pings, and its windows hold back less.
The earlier relays also made more calls to hot keys fail, which has been corrected ([SVC-7](SVC-7.md)).

## A miss outside the promise

Seed 6324 missed the bound at 69ea2fce. It had drawn map slices of one pg every 20 ms, and its 32 pgs had split into 64. The interval models CPU time; the product
has none, and [places 32,768 pgs in 14 ms](../assignment-tracking.md). After an election, nodes took up to 1.1 s to apply the epoch that marked four nodes down.
At 3.4 s a restarted node was marked up, became the pg's primary, and placed all 64 pgs in 1.29 s. P9 does not cover such cores.

The same seed and faults, with the interval changed just before the lasting faults:

| Interval, ms | 0 (the product) | 0.001 | 0.1 | 1 | 2 | 4 | 5 | 6 | 10 | 20 |
|---|---|---|---|---|---|---|---|---|---|---|
| Longest stall, s | 3.4 | 3.4 | 3.0 | 4.0 | 3.3 | 4.2 | 3.2 | 3.2 | 4.4 | Miss |

The simulator now limits the slices of the first pool to 160 ms before its splits, which is what 8 pgs could already take. That changes only runs that draw 32 pgs and 20 ms, about one seed
in 200. The product and the checker are unchanged. `RestartedPrimary.*` measures the return with both settings.

## A shed put beside a slow disk

At ac5d380b, seed 41000429 of `--coded --splits --lasting-faults 12` misses the bound: one node's writes take about 700 ms, and the client sheds a put as overload.
It was not traced, and may share the closed write window of [SVC-35](SVC-35.md). At 30a01107 this seed and 7741479 pass, which is no evidence of a fix.

## A long run

Seed 7742493 exceeded the simulator's 120 s of CPU time in a campaign at ac5d380b. Repeated with the same build, it passed all 12 lasting faults in 64 s of CPU time;
the cause of that difference was not measured. It simulates 24 nodes for 2,992 s, because each fault is followed by over 200 s of sequential reads of all keys.
The seed treats even single reads as hot and delays bulk frames by 300 ms, so each read waits for two cache nodes and takes 1.7 s.
