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

**Still open.** The goal of no miss in 4,000 seeds was not reached. In the remaining miss, a monitor that the majority needed fetched a long
log in batches of 128 bytes, one in each round trip; the default batch is 512 KiB. The expected failure is
`FailoverMeetsTheBoundIfTheMajorityNeedsALaggingMonitor`. The eight stalls above 4 s were not traced.

**Cost.** A client with a broken link sends more polls and pings, and its windows hold back less.
