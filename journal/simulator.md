# The seeded simulator: what made it sensitive, and what it found

## Problem

A clean campaign proves little unless the same campaign fails when a safety rule is missing. The
windows are narrow: a stale lease lasts 0.4 s, and with small objects a recovery takes milliseconds.

## Sensitivity

The first version drew independent faults and let only the real clients read. Twelve rules were
removed, one at a time, for up to 800 seeds each. Six removals survived:

| Removed rule | Likely reason that it survived | Change to the simulator |
|---|---|---|
| A restarted member is no seal quorum alone | Rollbacks of all members also restarted the monitors, so every member was back before peering | `holder_rollback` |
| The request floor | Requests expire after 60 s, and most runs last 20 s | `monotonic_clock_step` |
| The lease wait before an activation | A node is marked down only after its lease, which hides this wait | `isolated_node_reweight`, and the probe |
| A returning store commits only its recorded activation | Few snapshots had entries that were later discarded | `divergent_rollback` |
| A lease is usable only at its epoch | The reply that carries a lease also carries its epoch | None; needs a scripted test |
| The purge floor check of a read through holders | The floor must rise during one lookup | None; needs a scripted test |

The real clients are poor witnesses of stale reads, because they soon avoid a node that is cut off:
reads with no lease check at all failed only 4 of 523 seeds. The probe, which has a frozen map and
ignores partitions, was added for that reason.

| Removed rule | Failed seeds before the changes | After |
|---|---|---|
| A restarted member is no seal quorum alone | 0 of 800 | 4 of 131 |
| The request floor | 0 of 800 | 4 of 184 |
| A returning store commits only its recorded activation | 0 of 800 | 3 of 800 |
| The lease check of a read | 4 of 523 | 4 of 25 |
| The lease wait before an activation | 0 of 800 | 0 of 800; the cause is unknown |

## Product defects found

| Defect | Rate | Fix |
|---|---|---|
| Two old disks and an absent third member lost acknowledged writes | 2 of 2,000 seeds | `seal-quorum-out-members.md` |
| `node lost` was refused for good if the lost member had reported more of the current activation than its peers, so the pg stayed blocked | 9 of 1,000 | Every member counts as holding the whole activation |
| A restarted monitor voted and answered before it had applied the epoch that it had published | 1 of 2,000 | Recovery also waits for the commit index |
| A delayed heartbeat marked a dead node up and undid `node lost` | 1 of 1,000 | Only a heartbeat from the epoch of the change counts |
| Corruption of the store's identity file stayed hidden until the next restart | 46 of 1,000 | Each scrub rewrites the file |
| A starting client got "access denied" from one monitor with an empty disk | 8 of 1,000 | Only a majority's denial is final |
| Monitors that were empty at different times added up to such a majority, and a node stopped | 1 of 20,000 | Any other outcome withdraws a monitor's denial |
| A denial by a monitor that had since recovered, but had not been asked again, still counted (seeds 37651 and 83101) | 2 seeds | A node stops only after the earlier denials are repeated |
| An idle store's index outgrew a capacity measured while the disk was nearly full. It refused puts, so no write started a new measurement (seed 16743) | 1 seed | Reporting a full store requests a measurement |
| A node that registered twice saw its new boot id in the map before the reply, and stopped as superseded | 1 of 20,000 | It forgets its boot id before it registers again |
| A follower's delayed fetch reached a leader that had restarted from an old disk with the same promise. The follower installed its older snapshot, lost commits and kept voting | Seed 72619 | A monitor refuses a fetch if its log ends before the requested position, or lacks the first entry of its own ballot |
| Lost requests kept a client's send window closed for 8 s | 5 of 90,000 | See [overload.md](overload.md) |
| A new activation refused a put because a member had been full 18 s earlier | Seed 48276 | It discards reports older than 2 s |
| The leader stopped on an assertion when it released a held-down node that had just been removed | Seeds 84551, 93826 | A queued edit applies only to a node that is in the map |

A registration that a node sent just before its destruction could undo `node lost`; see
[node-registration.md](node-registration.md).

## Checks that were wrong

Each of these first failed on correct behavior and was changed.

| First form | Why it was wrong | Current form |
|---|---|---|
| A node owns the pg when it replies to a read | A read may wait for a disk or a holder across an epoch | It owned the pg at some moment between delivery and reply; writes keep the first form |
| A monitor's epoch never decreases | A learner replays its log, and publishes nothing to nodes meanwhile | It applies while the monitor votes |
| A client with the current topology never gets a full map | A cold start skips a million epochs and must replace whatever they held | Such a jump is exempt |
| The final put succeeds at once | A primary learns after a delay that a member has space again | `NoSpace` is retried for 5 s |
| The committed log is read from request tables | A clock step empties them between two polls, which hid deletions | It is also read from the frames |
| A corrupt store is repaired once a replay recovers its claims | A corrupt unclaimed record hides entries written later | It also needs a later checkpoint or a restart |

A model that wrote none of these checked them against the product code. Each reason holds, but three
replacements allowed more than their reason required, and were tightened. Seeds 1 to 2,000 pass.

| Check | Outcome |
|---|---|
| Ownership for a read | Tightened. An epoch counted until its replacement was first seen, which could be at the delivery of the read itself. It now counts until it was last seen. |
| Monitor epoch | Tightened. Nothing checked that a learner publishes no map to nodes; each reply to a watch is now checked, and removing the rule fails 3 of 60 seeds. Without a quorum, admin commands may still show a learner's older map. |
| Epoch jump | Accepted. Only clients from before the jump are exempt. |
| Final put | Tightened. The retry lasted for the 10-minute liveness timeout. |
| Committed log | Accepted. It adds a source, and both must agree. |
| Repair of a store | Accepted. No assertion changed; the fault budget now counts latent damage that formats.md documents. |

## Cost

Each seed has its own process, so that an abort or a hang is attributed to it. System time is 8% of
the total. Opening R stores costs too much to do at every acknowledgement, so P1 is sampled; the
profile is otherwise flat.

Seeds 1 to 20,000 passed in 5 minutes with 8 jobs on a shared machine, at 0.12 s of CPU each. They
covered 129 virtual hours, 587,000 draws of 43 kinds of fault, and 17.6 million checked operations,
where a listing counts once for each key. They reached 77 of the 84 event counters in the simulated
modules. The others need malformed or conflicting maps, a duplicate process, overload, an oversized
segment, or corruption of both slots of a witness file.

## The large campaign

After 20,000 clean seeds, 105,750 gave five failures with four causes, two of them safety bugs: a
deleted object came back ([range-recovery.md](range-recovery.md)), and a monitor lost commits. Reading
the second fix showed a twin that no seed had reached: a candidate did not check that the log it
fetched was as recent as the one promised. With those fixed, seeds 1 to 100,200 pass. At that rate of
discovery, a million seeds would probably find more.

At commit 77e3505f, 4,000 new seeds with lasting faults had no miss of P9's 5 s.
