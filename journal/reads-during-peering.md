# Reads continue while a pg peers

## Problem

The design has a sealed member refuse reads. When a rack of 40 among 600 nodes fails or returns, a
fifth of the pgs peer at once, and their reads waited for all of it: read p99 was 909 ms.

## Options

1. Make peering fast enough. It needs three durable writes in sequence and new TLS connections, for
   6,500 pgs. It cannot approach 100 ms; see rack-peering.md.
2. Seal later, when the stage arrives. Not built: reads would still wait for the swap and the syncs.
3. Keep reading on members that stay in the replica set. Chosen.

## Why it is safe

A seal protects readers from a successor that commits without them. But a successor's members are
the replica set of some epoch. A node that has been in that set at every epoch since it last served
is therefore a member of every successor, or is fenced by its lease as before. A successor commits
only its staged tail, which the node has stored, and new entries, which need the node to start it.
So the node may answer under its lease, for any key with no pending or staged entry.

The staged tail is easy to miss: it can hold an entry that this member never received, and another
member may already serve it. Spin finds a stale read without that check, and without the check for
continuous membership. A skipped epoch counts as having left the set.

A member that is new to the set now refuses a read at once instead of holding it for 250 ms, so the
client reaches a retained member without spending its hedge budget.

## Result

One run each of `benchmarks/scale/run.sh flap ... --damping off`, 600 nodes, on a quiet 32-core
machine. Before is commit 0c2ba56. After is bc79015, which also moved leader requests off the
heartbeat connection, so the two gains are not separated.

| Flap | Read p99 / p99.9 before | After |
|---|---|---|
| `kill --duration 16` | 909 / 1,786 ms | 130 / 557 ms |
| `pause --independent --duration 12` | 20 / 246 ms | 11 / 27 ms |
| `link --period 2 --duration 10` | 5,702 / 8,782 ms | 1,901 / 6,750 ms |

A key that was written between the failure and the seal still waits, and such keys are the hot ones.
Answering from the pending entry would be wrong even if both survivors have it: the primary may not
have synced it, and both survivors may lose their disks.

## A write in flight at a failed primary

Such a read misses the 0.1 s target, and cannot meet it. Suppose both survivors have the entry pending,
and the primary is cut off from them but not from clients. If their acknowledgements reached it, it has
confirmed the write, and only the new value is right. If not, it serves the old value under its lease,
and the new one would be wrong. The survivors cannot tell which, so they must wait for the lease.

The primary could instead hold its own reads of a pending key. Then the failure of any member would
stall them, not only that of the primary, every read of a hot key would wait for a sync, and the lost
disks above would still forbid an early answer. So the wait stays. It ends with the failover, because a
waiting read makes its pg peer at once.
