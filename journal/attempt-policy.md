# A client's attempts as a pure function

## Problem

`Operation` had 1,220 lines in which timers, flags and transmissions were interleaved. Each miss of P9 had added a special case
([SVC-1](bugs/SVC-1.md)), none could be tested without a network, and 2 of 4,000 new seeds still missed the bound.

## Design

`decide_next_action()` takes the `AttemptHistory` and the `Observations`, and returns one action: wait, send, probe, poll or ping. It stores
no timer or back-off. Each time follows from the times of the attempts, so any event may cause a decision. `attempts/durations.h` derives the
durations from the bound of P9.

| Part | Lines | Job |
|---|---|---|
| `attempts/attempt_policy.cc` | 350 | The decisions, which had 704 lines. `attempt_policy_test.cc` has tables of them. |
| `attempt_observer.cc` | 175 | Ranks the targets, and passes results to the window, budget and node health |
| `relay_search.cc` | 90 | Pings, once for all operations that wait for a node |
| `operation.cc` | 390 | Carries out the actions, and ends the operation |

With the headers, the total is about a tenth **larger** than before, and includes probes and cancellation. The start of a read, with the
simulated network, takes 5,690 instructions instead of 5,830 (callgrind, `ReadTest.KeysAreSpread*`). Most of that is the transmission.

| Rule | Replaces |
|---|---|
| A path is a node's process and a relay. An operation that awaits no reply on a current path passes the window. | Separate code for a new primary, a new relay, the end of an outage and a datagram lost in congestion |
| A silence of 1 s in congestion justifies a ping over an existing connection, and its success selects the relay. | A timeout of 2 s, a shorter one for later primaries, and a ping that only checked |
| One ping of a node in 250 ms | Each operation's list of pinged relays, and a shorter back-off during a search |
| A large request is followed by a ping on its connection. | Its repetition after 2 s |

An extension has one place: a zone preference is a `TargetRank`, a connection beside the first datagram an action, a reported wait for
shards a term in `AttemptObserver::record_reply()`, and a streamed object an attempt that `is_transferring`.

## What failed

| Variant | Result |
|---|---|
| No datagram beside the monitors' polls in a cut-off | 8 to 932 of 48,000 calls failed after it in setup F. All clients learned of its end from the monitors, whose links collapsed. |
| An operation gives up its permit when it finds a relay | 64 puts over 21 broken links took 3.7 s instead of under 2.5, behind a window of 1. |
| Large reads prefer the member with the shortest reported queue | Goodput of 102 instead of at least 120 at twice the capacity |
| An attempt through a former relay counts as one on the direct link | 7 of about 760 seeds missed P9. In the one that was traced, the relay failed, and nothing repeated the request. `RelaySearchTest.PutLeaves*` |
| A read is hedged while a member of its blocked pg holds it | 5.6 refusals a second, against 4.2 in release 0.4 and 4.7 without such hedges |
| At most three unanswered transmissions, without a time | 20,000 logical clients on one thread left a dead monitor three at a time. |

## Hot objects

Viewers that read a segment once all chose the same member, and a hedge was transferred in full. A node now counts the reads of large
objects, and marks a hot one in the reply that has its manifest. Its chunks then come from random members. A read closes the connections of its
other attempts once one transfers or has finished, and the budget charges a read the size that it expects.

Independent clients read one object of 2 MB for 10 s, from three members with 300 Mbit/s each, which carry 56 reads a second. These are single
runs on a machine with a load average of 50 to 90, so only the bytes are reliable.

| Load | Version | Read p50 | Last read after | Bytes sent per byte read | Failed |
|---|---|---|---|---|---|
| 50% | Only the charge | 950 ms | 10.7 s | 1.02 | 0 |
| | All three | 82 ms | 10.2 s | 1.02 | 0 |
| 120% | Only the charge | 4.9 s | 19.6 s | 1.49 | 0 |
| | All three, two runs | 2.0, 2.7 s | 13.4, 13.8 s | 1.03, 1.04 | 0 |
| 200% | Only the charge | 20 s | 46.7 s | 2.39 | 1% |
| | All three, two runs | 15, 11 s | 30.2, 31.1 s | 1.47, 1.71 | 0, 16% |
| | Also no hedge for 2 s after a transfer pauses (not kept) | 18 s | 43.3 s | 3.22 | 33% |

At 200%, hundreds of connections share each link, and the clients make ten handshakes for each read. No client can prevent that: a node must
bound the replies that it sends at once, or [other nodes must serve the chunks](hot-objects.md).

## On an idle machine

Commits 5010d98e and 405c2df alternated three times on 32 vCPUs. Each run had two clusters of 60 nodes behind limited links at once.

| Measure | 405c2df | 5010d98e |
|---|---|---|
| Failures in 210,000 operations of 600 clients that are cut off for 5 s, 8 times | 0, 1, 1 | 0, 0, 0 |
| Gets a second in the first 5 s of 1,200 cold clients that offer 7,500 | 5,799, 5,968, 5,944 | **4,729, 4,854, 4,764** |
| The lowest 5 s from second 10 | 7,479, 7,465, 7,423 | 7,444, 7,492, 7,433 |
| CPU seconds of both clusters and their clients | 384, 390, 396 | **516, 465, 471** |

The slower start came mostly from [additional handshakes](client-start.md#cold-clients-behind-a-full-link). The 21% more CPU time is unexplained. It includes every
change since 0.4; the nodes' sampling of their loops every 10 ms is a candidate. The link carried the offered rate, so these runs did not test lasting congestion.

## A saturated client machine

At full size, calls failed in bursts on client machines that had lost most of their CPU time. Their tunnel drops packets from a short queue, so no reply shows a delay.
`ClientMachineWithAFullShortQueue*` gives ten clients a link that just carries their 5,000 requests. They got half of the replies. A client took each loss for a broken link and
opened connections to relays, which doubled the packets. It counted a loss as congestion only if the same node soon answered, but with 300 nodes it rarely asks one twice.

| Variant, two seeds each | Replies | Failed calls | Relayed calls |
|---|---|---|---|
| Before | 2,460, 2,500 | 1,729, 1,849 | 1,002, 1,091 |
| All losses count, once one has proved transient. In congestion, a link is broken only after three losses of one operation. | 3,900, 4,385 | 411, 26 | 267, 79 |
| That proof lasts 5 s instead of 3 (kept) | 4,397, 4,564 | 201, 28 | 66, 41 |
| Each loss also shrinks the window | 3,781, 4,040 | 394, 294 | 128, 79 |

In those runs an answered poll was a proof too. It was removed, because a failover then looked like packet loss; the test has 25 failed calls without it.

**A backlog at its deadline.** With a low queue delay, the window sent every waiter that had any time left. After an overload there is always one with almost none, and goodput
fell from 1,600 to 220 a second for two seconds (`TenTimesTheLoad`). During an overload, a waiter with under 500 ms is now shed. The lowest second then has 1,116, as the backlog ends.
