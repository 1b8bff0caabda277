# A sequential scrub

## Problem

The scrub read objects in key order, with one random read and two lookups each. It verified 1,390 objects a second
at 165 us of CPU each, so 40 million took 8 hours.

## Options

| Option | Why not |
|---|---|
| A higher rate | The CPU per object stays, and the random reads already equalled those of the clients. |
| Read the segments, and trust one that parses without a gap | Zeroed or truncated ranges look like padding. |
| Compare the intact bytes with the live bytes at the end, as compaction does | A delete of a record that was already counted hides a corrupt record of the same size. |
| **Count down the live bytes that lie ahead of the reader** | Chosen |

The location table tells which records are live, and reports each change ahead of the reader. A remainder means that a header
is corrupt. Only then are the rows that refer to that segment read one by one.

The old scrub also looked up the object row of each sequence row, which was a second random read. Each table is now scanned in its
own order and compared with the maintained digests, which proves that both list the same versions. That first
missed an object row that had become a tombstone, so the object table is compared with the digest of the existing objects too. The
tombstone flag of a sequence row is checked when a copy or a purge uses it.

## Result

One node with 400,000 objects of 16 bytes, one run each, on a machine that was compiling. Both rates are set by the pauses.

| | Objects per second | CPU per object, us |
|---|---|---|
| 405c2df | 1,340 | 178 |
| 71156a58 | 23,900 | 8.9 |

[Three later runs](results-density.md) with 60,000 objects agree. The limit on bytes rose from 64 to 128 MiB/s, because the scrub now reads garbage too. Larger objects were not timed.
A restart repeats the current segment, or the scan of the index.
