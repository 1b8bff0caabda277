# The cost of a listing on many nodes

## Problem

A page of 300 keys cost 48 to 114 ms of node CPU on 300 nodes, and as much for an absent prefix. For each of its pgs, a node passed
a read barrier through a future and copied the pg record. The client placed every pg again for each page. One paused node stalled a page
for the list timeout of 500 ms.

## Design

- **A node remembers the pgs that need no visit** (`ListablePgs`): those in a writable activation whose whole history it has. The end of the
  activation removes a pg, and any drop or split in the store removes all. A request then checks the lease once, and the few pgs with pending
  entries. What remains for each pg is an integer in the request and the reply.
- **A pending write matters only if its key is in the range.** Otherwise a member need not ask its primary.
- **The client asks few nodes** (`plan_listing`), and computes that choice once for each epoch. It omits nodes while each of their pgs has another
  target, by whole zones and racks first. A pool over three zones then needs one, which is the client's own if it has one. With 15 racks, two
  racks and a few more nodes are omitted. Each client has its own order, so that the load spreads.
- **The last eighth of a round is hedged** (`ListRound`), after 60 ms or twice the time of the others. A fixed percentile would hedge nearly every
  page on 300 nodes, and one hedge is up to one request for each pg of the slow node. The first complete answer counts, and never parts of both.

## Measurement

`listing_cost --nodes 60 --pgs 8192`, which has as many pgs on a node as 41,000 would on 300. The machine was busy with builds, so the
figures are only indicative. Each version ran twice; the second runs were consecutive. No store had had a checkpoint, so no scan read RocksDB.
[On 300 nodes](results-density.md), the required fifth is met in one of four cases.

| | 405c2df | With these changes |
|---|---|---|
| Node CPU for one listing at a time, ms | 27.1, 24.7 | 8.8, 6.9 |
| With 32 at once | 9.8, 9.8 | 2.3, 2.0 |
| Client CPU for one at a time, ms | 4.7, 4.6 | 3.1, 2.9 |
| Longest listing while a node is paused, ms | 554, 563 | 67, 64 |
| `delete --prefix` of 15,000 keys, per second (second run only) | 18,900 | 32,000 |

With 1,024 pgs the node CPU only fell from 10.2 to 7.0 ms, and from 2.4 to 1.6 with 32 at once (one run each): a lone request then
costs a node about as much as a get.

## Not built

| Option | Why |
|---|---|
| Placement by a key prefix, such as the title | A title would load three nodes, and a pool could not adopt it later. |
| An index of keys by range | Each put and delete would commit in two pgs, or listings would miss acknowledged writes. |
| Filters of each node's prefixes, cached by clients | Each new prefix would have to revoke them before its put is acknowledged. |

So a page still wakes most nodes, and that wake-up is now most of its cost. The goal of a twentieth needs one of the first two.

## Costs

- A member that is still joining its pg expedites the peering, unless it is the primary. Before, a listing asked the primary first, which
  could refer it to a retained member.
- A listing of keys that are being written asks the primary from most members, where it used to be the primary that answered.
- On six nodes, two do the work of a page instead of six, and each passes as many rows as before.
