# Cache nodes for a hot object

## Problem

Independent clients read one fresh segment of 2 MB. With the reads [spread over the three members](attempt-policy.md#hot-objects), the members' links
were still the limit, and above it the goodput fell to half: hundreds of connections shared each link, and handshakes and hedges took the rest.
20,000 viewers need 20 GB/s, and three links of 25 Gbit/s carry 9.4.

## Options

| Option | Assessment |
|---|---|
| A member bounds its replies and refuses the rest | It stops the collapse, but not the limit. Not built. |
| More members for a hot pg | It takes an epoch and a copy of the pg's history, and slows its writes. Not built. |
| Other nodes serve whole reads under a lease | Each write would have to revoke the leases. Not built. |
| A member checks the version, and other nodes serve that version's data | Chosen. No entry is ever invalidated, so a cache node needs no protocol with the pg. |

The cache is keyed by stored key, so inline objects, gets and streams share one path. A chunk's key names its content. An inline object
also needs its version and modification time. Parts share the chunks' key space but change, and are excluded.

The member sends a count, not a list. Cache node i follows from the key and the map, so the members need not agree, and a rising count only adds nodes.

| Threshold | Reason |
|---|---|
| 8 reads for each cache node | Fills add at most an eighth to a burst. |
| 16 MiB a second | Below it, the extra round trip costs more than the link. |
| A quarter of the member's large reads | In a benchmark with 100 objects, each exceeds any fixed rate, and moving them all gains nothing. |
| Different clients | One client is limited by its own link. |

These follow from the arithmetic, and were not varied. The earlier detector counted votes without time, so on setup F every object became hot at its eighth
read, and lost the reply that has its manifest and content together.

## Results

Independent clients read the segment for 10 s, beside 1,000 other operations a second. Only the three members' links are limited. All runs shared a
machine with a load average of 20 to 45, so rates and bytes are more reliable than latencies. The members' bytes include the fills.

With 30 nodes, 1,000 clients and links of 300 Mbit/s, which together carry 56 reads a second; one run each:

| Load | Version | Reads a second | Read p50 / p99, ms | Members' bytes per byte read | Failed |
|---|---|---|---|---|---|
| 120% | Members only | 47 | 2,523 / 5,505 | 1.09 | 0 |
| | Cache nodes, members among them | 65 | 3 / 164 | 0.03 | 0 |
| 200% | Members only | 27 | 20,709 / 36,700 | 2.08 | 9 of 1,151 |
| | Cache nodes, members among them | 109 | 4 / 532 | 0.17 | 0 |

With 60 nodes, 2,000 clients and links of 1 Gbit/s, which carry 188; three runs each, and no failure:

| Load | Members can be cache nodes | Reads a second | Read p99, ms | Members' bytes per byte read | Write p99 of other keys, ms |
|---|---|---|---|---|---|
| 120% | Yes | 223, 223, 221 | 66, 108, 188 | 0.11, 0.10, 0.10 | 12, 14, 29 |
| | No (kept) | 226, 226, 221 | 25, 27, 32 | 0.03, 0.03, 0.03 | 3, 5, 5 |
| 200% | Yes | 377, **158**, 373 | 463, **9,830**, 203 | 0.11, **0.53**, 0.12 | 16, 188, 9 |
| | No (kept) | 380, 370, 375 | 39, 40, 37 | 0.02, 0.02, 0.02 | 3, 6, 4 |

A member that was also a cache node sent 9% of all data, and the version checks waited behind it. The rows with "Yes" also had fewer cores and more competing
load, so the exclusion is not their only difference.

**The collapse in one run was not traced.** It had 4,905 hedges. Probably clients that were short of CPU time fell back to the members, whose full links then delayed
the fills. Nothing limits such fallbacks but each client's window.

## What failed

The client first took only the data from the cache node. The random simulation, whose objects are hot from their first read in 40% of the seeds, returned
a wrong result in 7 of 400: a member that omits the data of a datagram or a pipelined read answers from its index, without the metadata. No scripted test had
metadata. After the fix, 1,500 seeds had 11,938 reads from cache nodes and 5,742 fallbacks to members, with no wrong result.
