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

1,000 independent clients read the segment for 10 s from 30 nodes. Each member has a link of 300 Mbit/s, so the three carry 56 reads a second; the other
nodes' links are not limited. These are single runs on a machine with a load average of 40, in which only rates and bytes are reliable.

| Load | Version | Reads a second | Read p50 / p99, ms | Members' bytes per byte read | Failed | Write p99 of other keys, ms |
|---|---|---|---|---|---|---|
| 120% | Members only | 47 | 2,523 / 5,505 | 1.09 | 0 | 164 |
| | Cache nodes | 65 | 3 / 164 | 0.03 | 0 | 6 |
| 200% | Members only | 27 | 20,709 / 36,700 | 2.08 | 9 of 1,151 | 877 |
| | Cache nodes | 109 | 4 / 532 | 0.17 | 0 | 16 |

No read was hedged or repeated. In the last row, one member was also a cache node. The slowest reads are probably those before the detection, which share
one link.

## What failed

The client first took only the data from the cache node. The random simulation, whose objects are hot from their first read in 40% of the seeds, returned
a wrong result in 7 of 400: a member that omits the data of a datagram or a pipelined read answers from its index, without the metadata. No scripted test had
metadata. After the fix, 1,500 seeds had 11,938 reads from cache nodes and 5,742 fallbacks to members, with no wrong result.
