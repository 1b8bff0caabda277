# Adding and removing monitors

## The problem

The monitor count was fixed at creation. Raft's single-server change is the obvious design, but its
proof assumes that disks never go back, and here a minority may.

## The protocol

A change is a log entry with the new members, and takes effect on each monitor when it enters the log.
Majorities of two successive memberships intersect.

1. The leader sends its log to the new monitor, which is not yet a member, until it has caught up.
   Otherwise a wrong address would leave three voters of four, with no margin.
2. Every monitor that stays must vote and have the previous change on disk, and the storage nodes must
   have witnessed that change.
3. The entry commits. A removed monitor receives it only now. It never leads a cold start, so if it
   alone had the longest log, the others would wait for it for good.
4. The command succeeds once the conditions of step 2 hold for the new change.

An election or recovery that finds other members in the log that it adopts starts again. A leader
resigns before it is removed, which costs one election and spares every quorum a special case.

## What Spin showed

| Variant of `specs/monitor_membership.pml` | Result |
|---|---|
| Three to five in one step | Two disjoint majorities |
| A change on every monitor needs no witness, like other admin changes | Two old disks are a minority of five but a majority of the former three, and cold start without the commits since |
| Changes do not wait for every remaining monitor | No violation within five entries |

The last rule stays all the same. It keeps each intact disk within one change of the latest, which is
what the bounded search cannot show for longer runs, and it keeps a removal from leaving two damaged
disks among four. Its cost is that of two dead monitors, one must be replaced before the other can be
removed.

## Options rejected

| Option | Why not |
|---|---|
| A configuration number in each vote | A promise does not depend on the members, and the winner's log determines them |
| Never reuse an id | An id is an index into `monitors` in the configuration. A reused id is what `monitor replace` already creates, and incarnations already void the earlier process's votes. |
| Apply a change when it commits | The commit index is not durable, so a restart could return to earlier members |

A generation used to belong to a monitor by its rank among the members, so two memberships could have
given one generation to two monitors. It now belongs to the id.

## Remaining assumption

Two disks from before a growth are exposed by the storage nodes of the map on those disks. Every node
that is not lost therefore witnesses the growth to five ([MON-6](bugs/MON-6.md)).

## A coordinator that has removed itself

A cold start waits for the monitor with the most recent log. If that log alone shows that the monitor is no member,
it never leads, and the others waited for good (seed 46 of `PaxosRandomFaults`, once the followers' pings had changed).
Letting it lead from outside the members would need a second kind of leader. Instead, after 6 s any monitor with state
takes that log under a cold-start promise, and then plans again with the new members.
