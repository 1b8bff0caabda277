# Peering waits for a member that is out

## Problem

After a restart a member cannot tell whether its disk is current. When no member of an activation
has run continuously, peering therefore takes the longest log of all members that are not lost. The
starting design had one exemption: once a majority has replied with state, a member that is `out`
need not reply. Its purpose was unattended recovery from a power loss that also destroys a server.

The simulator lost acknowledged writes through it, in 2 of the first 2,000 seeds that had the
`cluster_rollback` fault (every server restarts, R - 1 of them from snapshots of one moment). About
3,500 earlier seeds, with independent rollbacks only, had not found it.

1. {A, B, C} acknowledges sequence numbers 57 to 59.
2. All three stop. A and B return with disks that end at 56. C is intact but slow to return.
3. C is marked out. A and B are a majority with state, so the next activation starts after 56.
4. C returns with 57 to 59 committed. New writes reuse those numbers, and the replicas diverge.

Only R - 1 disks were damaged, and C was merely absent, so this breaks P1 and P8. A drained member is
out at once, so step 3 does not always need the ten-minute timeout.

## Options

To A and B, this run looks exactly like one in which their disks are current and C is destroyed. No
rule can continue in one and wait in the other.

| Option | Two old disks, third member absent | Power loss that destroys one server |
|---|---|---|
| Keep the exemption | Silent loss | Recovers after `out_timeout` |
| Keep it, except for drained nodes | Silent loss, after `out_timeout` | Recovers after `out_timeout` |
| Compare with the ranges in the pg record | Silent loss of the writes since the last report | Recovers after `out_timeout` |
| Remove it | Waits for the third member | Waits for `reckon node lost` |

## Decision

The exemption is removed. The pg is blocked, `reckon status` names the node, and `reckon node lost`
continues. That command declares a loss, which then counts against the R - 1 of P1.

The cost is one operator command after a failure that restarts all members of a pg and destroys one
of them. The loss of one server in a running cluster needs none, because its peers have run
continuously. `SealQuorumTest.RestartedMajorityWaitsForAbsentMemberUntilItIsLost` covers the rule.
