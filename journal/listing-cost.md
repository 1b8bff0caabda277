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

## Waking a node

At ccaabbf4 a serial get on 300 nodes cost four times that of 0.4, which suggested that each request had gained a wake-up or a handshake. **That guess was wrong.** By `strace`, a listing takes a node one
`epoll_wait`, one `recvfrom` and one `sendto`. But any get switched the node's [stall sampler](slow-nodes.md#the-cost-of-the-samples) to 100 wake-ups a second for 5 s, which also covered the listings that followed.
These are single runs on one idle guest:

| Node CPU, ms, with 4,096 / 32,768 pgs | Get | One listing at a time | 32 at once |
|---|---|---|---|
| 405c2df | 0.04 / 0.07 | 33.9 / 83.0 | 24.1 / 75.9 |
| Before | 0.24 / 0.26 | 22.8 / 32.3 | 4.3 / 13.7 |
| **Frequent samples only in a busy or stalled loop** | 0.07 / 0.10 | 19.1 / 28.9 | 4.3 / 18.4 |
| That, without the scan for the file `commit-times`, as a trial | 0.07 / 0.10 | 20.6 / 27.7 | 5.2 / 15.9 |

**What remains is the wake-up.** `benchmarks/echo/fan_out_limit` sends one request to each of many processes, which only receive it and reply. It followed each of the [final runs](results-density.md):

| | 4,096 pgs | 32,768 pgs |
|---|---|---|
| The required fifth, ms | 6.5 | 17.1 |
| `fan_out_limit 210 2` and `255 2`, ms | 6.52, 6.45, 5.79 | 7.45, 7.38, 7.14 |
| One listing at a time: wake-ups | 219, 221, 218 | 249, 252, 252 |
| CPU time for each, us | 97, 91, 87 | 108, 95, 102 |
| 32 at once: wake-ups of a listing | 61, 25, 35 | 122, 110, 118 |
| CPU time for each, us | 125, 171, 139 | 134, 133, 122 |

- With 4,096 pgs, a node could spend nothing beyond those three system calls, which take 30 us. With 32,768 it could spend 40 us, and spends 70.
- A profile has no function above 5%. The first are `operator new` and `clock_gettime`, which suggests misses of the caches and the TLB. The guest has no hardware counters to confirm that.
- Eight times the pgs add 11 us to a node, and 30 nodes to a listing. With 32 at once, fewer requests share a wake-up in the larger pool. The likely cause is the client's window, which releases them singly once their latency passes its target.
- **Idle nodes have become dearer.** Each takes 3.0 ms a second with 4,096 pgs, and 4.4 ms with both pools, against 2.1 and 2.2 in 0.4, and wakes 51 times instead of 29.
  With both pools, about a third of a profile is the scan of every pg for `commit-times`, every 100 ms. Skipping it needs a count of the store's commits, which was not built.

## Not built

| Option | Why |
|---|---|
| Placement by a key prefix, such as the title | A title would load three nodes, and a pool could not adopt it later. |
| An index of keys by range | Each put and delete would commit in two pgs, or listings would miss acknowledged writes. |
| Filters of each node's prefixes, cached by clients | Each new prefix would have to revoke them before its put is acknowledged. |

So a page still wakes most nodes. Filters would not help 300 keys either, which lie on most of 300 nodes. The goal of a twentieth needs one of the first two.

## Costs

- A member that is still joining its pg expedites the peering, unless it is the primary. Before, a listing asked the primary first, which
  could refer it to a retained member.
- A listing of keys that are being written asks the primary from most members, where it used to be the primary that answered.
- On six nodes, two do the work of a page instead of six, and each passes as many rows as before.
