# Slot tables in the monitors

Each erasure-coded pg has a table of k+m slots ([shard-protocol.md](shard-protocol.md)). With 262,144 pgs that is 2.9 million
holders. The monitors must create and change them without a stall near the election timeout of 350 ms, and every node that a change
concerns must learn of it.

## How nodes learn of a change

| Option | Problem |
|---|---|
| In the map | Every client would receive it, before it is confirmed |
| Each node polls its pgs | 3.7 million tables for each round, counting members and holders |
| A long poll for each node | A pending request and a cursor for each node, which a new leader lacks |
| **The leader notifies** | A notification can be lost with the leader |

The leader sends the pg and its version to the members and the released holders, at most 2,000 requests a second, and repeats each
until it is answered. A new leader tells every node to compare all its versions. The notification has no table, so that every table
reaches a node through a read, which is linearizable and carries a commit stamp.

One counter of changes decides whether a read must wait for a confirmation. A set of unconfirmed pgs would let other pgs be read while
confirmations fail. That needs a monitor to be absent and nearly all witnesses too, so it was not built.

## Cost

`monitor_benchmark --nodes N --pgs P` converts the pool to 8+3, until every member has read its table. Then each primary updates its
table once. The machine had a load of 25 to 45 on 32 cores, so these figures are upper bounds and do not rank the variants.

| Nodes, pgs | Snapshot format | Conversion | Slowest heartbeat | Updates a second | Slowest heartbeat | Slowest heartbeat while all pgs peer, without tables |
|---|---|---|---|---|---|---|
| 600, 32,768 | Store ids | 3.5 s | 68 ms | 21,800 | 192 ms | 116 ms |
| | Packed | 3.4 s | 56 ms | 17,800 | 129 ms | 173 ms |
| 1,000, 262,144 | Store ids | 28 s | 389 ms | 11,300 | 232 ms | 231 ms |
| | Packed, two runs | 33 s, 28 s | 291, 335 ms | 8,700, 13,500 | 270, 180 ms | 202, 422 ms |

The pause between batches of 256 tables sets the time of a conversion. A snapshot is encoded on the event loop, and is the probable cause of
the slowest heartbeats. A table with eleven random store ids has about 190 bytes, as many as the pg's record. With indexes into one list of
stores it has about 50. At 262,144 pgs the margin to the election timeout is small with or without tables. Encoding snapshots off the loop is the remedy.

Tables make the scan of `reckon status` two to three times as long: 0.12 to 0.2 s for 32,768 pgs. It yields every 512 pgs.

## Evidence for giving up a node

A table says what the holders had. `ok-to-stop`, `node lost` and the removal of a quarantine therefore ask each pg's primary which slots it has found intact.

That alone was a deadlock, in 4% of the simulator's coded seeds. With one member destroyed and another restarted, a pg cannot peer until
the first is declared lost, so it has no primary to ask. The leader then compares each holder's digest with the locators of the most complete replica.
Uncollected shards make those differ. A count of the shards then passed an old disk with enough garbage ([OPS-80](bugs/OPS-80.md)), so that replica now
compares each holder's listing with its locators. The first version counted only committed locators. A scenario then gave up a
needed shard, because a restart had left the last locator pending on both survivors.

A quarantine cannot wait only for the release of its store. If more than m stores are quarantined, placeholders replace their shards, the slots
are verified, and the last copies would be deleted. It waits for k intact slots in every pg.

## Rebuild

`monitor recover` makes every reported set a holder, marks every slot incomplete, and starts the versions at the rebuilt epoch. The protocol also provided for
a store that returns later. It cannot: a store with a shard set that missed the rebuild refuses to join.

A cold start with `monitor lost --accept-data-loss` can lose a confirmed table. The monitors cannot tell, so the older table may let a store drop
a set that it had taken over. Each such move costs the pg one slot until it is repaired.
