# A suspect loses its lease before it is marked down

## Problem

The starting design marks a node down "at once" when its connection closes and a probe is refused. But the
surviving members seal as soon as they apply that epoch, and the compare-and-swap that starts the
next activation waits for the dead node's lease. The last renewal was at most 100 ms before the
kill, so its pgs would serve no reads for 300 to 400 ms. The target for a read stall is 100 ms.

## Options

| Option | Reads | Writes |
|---|---|---|
| Publish "down" at once | Stall until the lease expires | Stall until the lease expires, plus the swap |
| Take a refused probe as proof of death, and skip the lease wait | Stall for one peering | Stall for one peering |
| Stop renewals, and publish "down" when the lease expires | Stall for one peering | Stall until the lease expires, plus one peering |

These are derived from the protocol; only the third was built. The second is unsafe: a firewall that
rejects the monitors' packets looks the same as a dead process, while the node still serves clients.

## Choice

The third. A node that is suspected for any reason gets no renewal, and the first tick after its
lease expires proposes "down". A new boot id seals activations too, so a registration waits in the
same way. If the suspicion ends first, renewals resume and no epoch is spent. Safety does not depend
on this order: the swap still checks the leases, for drains, reweights and returning nodes.

Eight or more suspects do not wait, and leases have since become 300 ms; see
[rack-failure.md](rack-failure.md). One node still waits: its peering is short, so the overlap would
save writes little, while reads of its keys with a pending write would stall for the whole lease.

A stopping node promises not to use its lease again, so it is marked down at once.

## Details that the first sketch lacked

- The lease table is per process, not per node. Otherwise the leases of a restarted node's new
  process would delay the swap that fences its old one whenever the epoch is climbing.
- The swap waits only for leases that name an earlier epoch. That needs just two expiry times for
  each node: that of the latest lease, and that of the latest one with an earlier epoch.
- All leader state is one object, destroyed when the leadership ends. A swap that finished its wait
  under one ballot can then never be proposed under a later one.

## Measured

The longest operation in `reckon bench --rate 1000 --duration 4s --objects 500` on a local cluster of
6 nodes, three runs each, on a machine busy with other work:

| Fault | Read, ms | Write, ms |
|---|---|---|
| SIGKILL of a node | 22, 394, 25 | 430, 419, 422 |
| SIGSTOP of a node | 31, 25, 26 | 688, 721, 696 |
| SIGKILL of a node and the monitor leader | 20, 16, 175 | 1,020, 1,043, 1,156 |

The 394 ms read was not traced. The likely cause is a key with a pending write whose primary had
died: its outcome is unknown until peering, under any of the safe options.
